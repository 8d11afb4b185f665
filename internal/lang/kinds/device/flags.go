package device

import (
	"fmt"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt"
)

// flagsPause is the least time between two notices for a topic, so that a burst makes few.
const flagsPause = 100 * time.Millisecond

// flags follows which live messages are retained. The session is not told, since they would then look like replays.
type flags struct {
	mu sync.Mutex
	// retained has each topic's retained message, and untold the notices that are due.
	retained map[string]keptMessage
	untold   map[string]message
	news     chan struct{}
}

type keptMessage struct {
	print     int64
	overtaken bool
}

// watchFlags has a guest hear the input's topics too, until the run ends. The channel is closed once
// it does, or has failed. Only Mosquitto is known to take a second client with the same login.
func (l *listening) watchFlags() <-chan struct{} {
	tried := make(chan struct{})
	markTried := sync.OnceFunc(func() { close(tried) })
	if !l.numbered || l.retained != "changed" {
		markTried()
		return tried
	}
	f := &flags{retained: map[string]keptMessage{}, untold: map[string]message{}, news: make(chan struct{}, 1)}
	options := guest()
	options.Receive, options.MaxPayload, options.AsPublished = f.hear, maxPayload, true
	go func() {
		defer markTried()
		_ = repeat(l.ctx, guestRetry, func() error {
			defer markTried()
			if client, err := l.connect(l.ctx, l.site, options); err == nil {
				defer client.Close()
				if !client.Old && client.Subscribe(l.ctx, 0, l.filters...) == nil {
					markTried()
					l.tellFlags(f, client)
				}
			}
			return nil
		})
	}()
	return tried
}

func (f *flags) hear(m *mqtt.Message, _ func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	before, known := f.retained[m.Topic]
	now, what := keptMessage{print: before.print, overtaken: true}, retainedOvertaken
	if m.Retain {
		now, what = keptMessage{print: fingerprint("", newMessage(m.Payload))}, retainedChanged
	}
	switch {
	case !known && m.Retain: // most likely the replay, which is no change
		f.retained[m.Topic] = now
	case known && (now.print != before.print || now.overtaken && !before.overtaken):
		news := noticeOf(what, fmt.Sprint(now.print))
		news.Topic = new(m.Topic)
		f.retained[m.Topic], f.untold[m.Topic] = now, news
		select {
		case f.news <- struct{}{}:
		default:
		}
	}
}

// tellFlags offers the notices that fall due, until the run or the guest's connection ends.
func (l *listening) tellFlags(f *flags, client *mqtt.Client) {
	for ; ; time.Sleep(flagsPause) {
		select {
		case <-f.news:
		case <-client.Done():
			return
		case <-l.ctx.Done():
			return
		}
		f.mu.Lock()
		untold := f.untold
		f.untold = map[string]message{}
		f.mu.Unlock()
		for _, news := range untold {
			l.offer(news.value(), nil)
		}
	}
}
