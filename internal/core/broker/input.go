package broker

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// heard is a filter whose retained messages an input has been offered. With it, no edit makes one count twice.
type heard struct {
	Filter string `json:"filter"`
	// From is the id at which the input took the filter, if it has so far had only the messages since then.
	From uint64 `json:"from,omitempty"`
	// Through is the id up to which it has meanwhile had the earlier ones.
	Through uint64 `json:"through,omitempty"`
	// Until is the id at which the input gave the filter up, or 0 if it has not.
	Until uint64 `json:"until,omitempty"`
	// Copies is set if the input has read the filter at another broker, and so has had what was copied from there.
	Copies bool `json:"copies,omitempty"`
}

// keptFormerFilters is how many filters that an input has given up are remembered.
const keptFormerFilters = 256

// listen makes these the filters of an input. One that is moving comes with them from another broker.
func (b *Broker) listen(s *session, filters []string, retained, moving bool) {
	for _, text := range slices.Sorted(maps.Keys(s.subscriptions)) {
		if slices.Contains(filters, text) {
			continue
		}
		b.unsubscribe(s, brokerlink.Filter{Text: text})
		s.Port.recital = nil
		for i := range s.Port.Heard {
			if h := &s.Port.Heard[i]; h.Filter == text && h.Until == 0 {
				h.Until = b.newID()
			}
		}
		b.touchTerms(s)
	}
	for _, text := range filters {
		switch {
		case s.subscriptions[text] != nil:
		case b.subscribe(s, brokerlink.Filter{Text: text, RetainHandling: retainHandling(retained)}) >= brokerlink.FirstFailure:
			b.reports = append(b.reports, s.describe()+": hears nothing on "+text+", because the broker has too many subscriptions")
			b.hurry()
		case retained:
			b.noteHeard(s, heard{Filter: text, From: b.newID(), Copies: moving})
		default:
			b.noteHeard(s, heard{Filter: text})
		}
	}
}

func retainHandling(retained bool) byte {
	if retained {
		return brokerlink.RetainedAlways
	}
	return brokerlink.RetainedNever
}

func (b *Broker) noteHeard(s *session, h heard) {
	list := append(slices.DeleteFunc(s.Port.Heard, func(old heard) bool { return old.Filter == h.Filter && h.From == 0 }), h)
	if oldest := slices.IndexFunc(list, func(old heard) bool { return old.Until != 0 }); oldest >= 0 && len(list) > len(s.subscriptions)+keptFormerFilters {
		list = slices.Delete(list, oldest, oldest+1)
	}
	s.Port.Heard, s.Port.recital = list, nil
	b.touchTerms(s)
}

// hasHeard reports whether a session is an input's, and has already been offered a retained message.
func (s *session) hasHeard(topic string, id uint64, marks []byte) bool {
	copied, passedOver := hasMark(marks, copyMark), hasMark(marks, s.passedOverMark())
	return s.Port != nil && slices.ContainsFunc(s.Port.Heard, func(h heard) bool {
		return (id >= h.From || id <= h.Through || copied && h.Copies) && (h.Until == 0 || id < h.Until) && mqtttopic.Overlap(h.Filter, topic) &&
			(!passedOver || !mqtttopic.Shared(h.Filter))
	})
}

func (s *session) passedOverMark() uint64 { return copyMark + s.id }

func hasMark(marks []byte, mark uint64) bool {
	for r := wire.NewReader(marks); r.More(); {
		if r.Uint() == mark {
			return true
		}
	}
	return false
}

// notePassedOver marks the retained message in hand for each input of its groups that it does not reach.
// See journal/bugs/broker-group-hides-retained.md.
func (b *Broker) notePassedOver(groups []*group, topic string, id uint64) {
	var marks []byte
	for _, g := range groups {
		for _, sub := range g.members {
			if s := sub.session; s.Port != nil && s.match.id != id {
				marks = wire.AppendUints(marks, s.passedOverMark())
			}
		}
	}
	if marks == nil {
		return
	}
	if stored := b.store.get(retainedTable, topic); len(stored) > 0 {
		if it, _ := b.store.readItem(stored); it.id == id {
			b.store.replace(retainedTable, topic, slices.Concat(stored, marks))
		}
	}
}
