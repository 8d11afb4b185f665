package broker

import (
	"math"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A held Body's inputs keep their messages until the release, so that these lead to no doubts. But nothing later may pass them.
// So they enter sooner if a component behind them has something later to do. See journal/bugs/broker-queues-have-no-time.md.

// HeldThrough is a time up to which all messages have entered the inputs that lead to a component.
func (b *Broker) HeldThrough(c int) int64 {
	return b.enteredThrough(c, func(*session) bool { return true })
}

// Admit lets the messages that came up to a time enter a held Body.
func (b *Broker) Admit(through int64) { b.admitted = max(b.admitted, through) }

func (b *Broker) isAdmitted(it *item) bool {
	return it.arrived != (view.Noted{}) && b.program.Metadata().Corrected(it.arrived) <= b.admitted
}

// enteredThrough is a time before the arrival of all that waits for the chosen inputs among those that lead to a component.
func (b *Broker) enteredThrough(c int, chosen func(*session) bool) (through int64) {
	if through = math.MaxInt64; !b.inputsWait() {
		return through
	}
	meta, seen, inboxes := b.program.Metadata(), map[int]bool{}, map[uint64]bool{}
	meta.Graph.Upstream(c, func(up int) bool {
		if inbox := meta.Graph.Nodes[up].Inbox; inbox != graph.None {
			inboxes[meta.Flows[inbox].ID] = true
		}
		first := !seen[up]
		seen[up] = true
		return first
	})
	for _, s := range b.ports {
		if s.waiting.count == 0 || !inboxes[s.Port.Flow] || !chosen(s) {
			continue
		}
		if it, _ := s.waiting.front(); it.arrived != (view.Noted{}) {
			through = min(through, meta.Corrected(it.arrived)-1)
		}
	}
	return through
}
