package broker

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/graph"
)

// withdrawAnnounced deletes what outputs have retained for announcements that the program no longer has.
// It takes the ports from before a deploy. See journal/bugs/announced-value-absent-after-rename.md.
func (b *Broker) withdrawAnnounced(before []*session) {
	g := b.program.Metadata().Graph
	kept := map[string]bool{}
	for _, s := range b.ports {
		for _, topic := range retainedBy(g, s.Port) {
			kept[topic] = true
		}
	}
	for _, s := range slices.Concat(before, b.ports) {
		topics := retainedBy(g, s.Port)
		if slices.Equal(topics, s.Port.Retains) {
			continue
		}
		for _, topic := range s.Port.Retains {
			switch message := (brokerlink.Message{Topic: topic, QoS: 1, Retain: true}); {
			case kept[topic]:
			case b.facts.View.Held: // It tells devices nothing.
				b.retain(&message, nil)
			default:
				b.publish(s, &message, message.Encode())
			}
		}
		if s.Port.component != graph.None {
			s.Port.Retains = topics
			b.touchTerms(s)
		}
	}
}

func retainedBy(g *graph.Graph, p *port) []string {
	if p.component == graph.None || len(g.Components[p.component].From) == 0 {
		return nil
	}
	return g.Components[g.Components[p.component].From[0].Component].Retains
}
