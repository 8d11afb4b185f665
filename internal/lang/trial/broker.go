package trial

import (
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// What a program publishes at the Body's broker comes back to its inputs there, each time in a turn of its own.
// See journal/bugs/test-skips-the-broker.md.

// arrival is a message on its way to an input.
type arrival struct {
	input   int
	message component.Value
}

// retained is the last such message of a topic, with the inputs that have had their chance of it.
type retained struct {
	topic   string
	message component.Value
	offered set
}

// publish takes a value of shape.BrokerOutbox, and makes one of shape.BrokerInbox.
func (m *machine) publish(publication component.Value) {
	binary, payload, retain, topic := publication.Index(0), publication.Index(1), publication.Index(3).Bool(), publication.Index(4)
	size := len(payload.Bytes())
	if !binary.IsNull() {
		size = len(binary.Bytes())
	}
	r := retained{topic.Text(), value.Record(binary, value.Null(), payload, topic), set{}}
	if size > shape.MaxPayloadBytes {
		r.message = value.Record(value.Null(), value.Bool(true), value.String(""), topic)
	}
	m.offer(r, true)
	if retain {
		m.retained = slices.DeleteFunc(m.retained, func(old retained) bool { return old.topic == r.topic })
	}
	if retain && size > 0 {
		m.retained = append(m.retained, r)
	}
}

// offer gives a message to the inputs that read its topic and have not had their chance. Of a shared group, the first gets it.
func (m *machine) offer(r retained, live bool) {
	served := map[string]bool{}
	for c := range m.program.Components {
		use := m.program.Components[c].Broker
		if use == nil || r.offered[c] {
			continue
		}
		for _, filter := range use.Filters {
			if served[filter] || !mqtttopic.Overlap(filter, r.topic) {
				continue
			}
			if r.offered[c], served[filter] = true, mqtttopic.Shared(filter); live || use.Retained && !served[filter] {
				m.arrivals = append(m.arrivals, arrival{c, r.message})
				break
			}
		}
	}
}

// inheritRetained takes over the retained messages, and gives each to the inputs that have come to read it.
func (m *machine) inheritRetained(old *machine, was []int) {
	for _, r := range old.retained {
		offered := set{}
		for c := range was {
			offered[c] = r.offered[was[c]]
		}
		r.offered = offered
		m.offer(r, false)
		m.retained = append(m.retained, r)
	}
}
