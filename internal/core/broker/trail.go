package broker

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The pages of a trail have as many messages as a client may leave unanswered.
const (
	trailPage  = 16
	trailPages = brokerlink.MaxUnreleased / trailPage
)

// carried is a message above QoS 0 that a client has sent, and the date that it counted from.
type carried struct {
	receipt
	from view.Noted
}

// trail is the last messages of a lasting session. MQTT never shows that a client has heard an answer, so any of them may come again.
type trail struct {
	// pages counts those that were stored, each in place of the oldest. tail is newer, and is part of the session's progress.
	pages uint64
	tail  []carried
}

func (t *trail) isEmpty() bool { return t.pages == 0 && len(t.tail) == 0 }

// appendCarried keeps whole seconds, which makes a message older if anything.
func appendCarried(data []byte, list []carried) []byte {
	data = wire.AppendUints(data, uint64(len(list)))
	for _, c := range list {
		seconds := c.from.At / int64(time.Second)
		if c.from.At%int64(time.Second) < 0 {
			seconds--
		}
		data = wire.AppendInt(wire.AppendUints(data, uint64(c.packet), uint64(c.digest), c.from.Epoch), seconds)
	}
	return data
}

func readCarried(r *wire.Reader) (list []carried) {
	for range r.Count() {
		list = append(list, carried{receipt{uint16(r.Uint()), uint32(r.Uint())}, view.Noted{Epoch: r.Uint(), At: r.Int() * int64(time.Second)}})
	}
	return list
}

// extendTrail keeps it only in memory before RepeatsSince.
func (b *Broker) extendTrail(s *session, c carried) {
	t := &s.trail
	if s.Expiry == 0 {
		return
	}
	if t.tail = append(t.tail, c); !b.datesRepeats() {
		t.tail = t.tail[max(len(t.tail)-brokerlink.MaxUnreleased, 0):]
		return
	}
	for ; len(t.tail) >= trailPage; t.pages++ {
		b.store.replace(trailTable, pairKey(s.id, t.pages%trailPages), appendCarried(nil, t.tail[:trailPage]))
		t.tail = slices.Delete(t.tail, 0, trailPage)
	}
	b.touch(s)
}

// searchTrail returns the last message that had this identifier, and how many have followed it.
func (b *Broker) searchTrail(s *session, packet uint16) (last carried, later int, found bool) {
	list := s.trail.tail
	for page := s.trail.pages; ; page-- {
		for _, c := range slices.Backward(list) {
			if c.packet == packet {
				return c, later, true
			}
			later++
		}
		if page == 0 || s.trail.pages-page == trailPages {
			return carried{}, 0, false
		}
		r := wire.NewReader(b.store.need(trailTable, pairKey(s.id, (page-1)%trailPages)))
		list = readCarried(&r)
		b.store.check(r.Err())
	}
}

func (b *Broker) dropTrail(s *session) {
	for page := range min(s.trail.pages, trailPages) {
		b.store.replace(trailTable, pairKey(s.id, page), nil)
	}
	s.trail = trail{}
}
