package history

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/prefetch"
)

// waveGap is the least time between deliveries of different waves.
const waveGap = time.Millisecond

// Expect brings into the cache what these senders need for their next values.
func (c *Checker) Expect(senders []*Sender) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range senders {
		prefetch.Of(s)
	}
	for _, s := range senders {
		s.fetchNotes()
	}
}

func (s *Sender) fetchNotes() {
	if len(s.notes) > 0 {
		prefetch.Of(&s.notes[len(s.notes)-1])
	}
}

// expectWave does the same for the outputs of the last wave, when another begins.
func (c *Checker) expectWave(o *output, now time.Duration) {
	if now-c.waveAt > waveGap {
		for _, o := range c.wave {
			prefetch.Of(o)
		}
		for _, o := range c.wave {
			prefetch.Of(o.latest.sender)
			prefetch.Of(&o.latest.route.Stages[0])
		}
		for _, o := range c.wave {
			o.latest.sender.fetchNotes()
			for _, stage := range o.latest.route.Stages {
				prefetch.Of(stage)
			}
		}
		c.wave, c.waveAt = c.wave[:0], now
	}
	if o.latest != nil {
		c.wave = append(c.wave, o)
	}
}
