package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// MaxHandedBytes bounds the keyed state that one deploy hands over. Every holder copies it as it
// applies the deploy, and each new reader takes it in one call.
const MaxHandedBytes = 1 << 20

// keyedBytes is the size of the state that c keeps, if it has a present value for each key.
func (b *Metadata) keyedBytes(k *Carry, c int) int64 {
	if k.Graph.Components[c].Keyed && k.States[c] != graph.None {
		return b.Accounts[k.States[c]].Bytes
	}
	return 0
}

// TooLarge returns the components in a plan whose keys do not fit. The smallest go in first.
func (b *Metadata) TooLarge(k *Carry, plan handover.Plan) []int {
	bySize := slices.Sorted(maps.Keys(plan))
	slices.SortStableFunc(bySize, func(c, d int) int { return cmp.Compare(b.keyedBytes(k, c), b.keyedBytes(k, d)) })
	room := int64(MaxHandedBytes)
	for i, c := range bySize {
		if room -= b.keyedBytes(k, c); room < 0 {
			return bySize[i:]
		}
	}
	return nil
}

// NoteTooLarge makes a deploy ask before it leaves new connections without present values.
func (b *Metadata) NoteTooLarge(changes []record.Change, k *Carry, unprimed handover.Plan) []record.Change {
	var total int64
	for c := range k.States {
		total += b.keyedBytes(k, c)
	}
	if k.Edit == nil || total <= MaxHandedBytes {
		return changes
	}
	for _, c := range b.TooLarge(k, b.PlanFor(k, unprimed)) {
		name := b.Graph.Components[k.States[c]].Name
		i := slices.IndexFunc(changes, func(change record.Change) bool { return change.Component == name && change.Action != "added" })
		if i < 0 {
			i, changes = len(changes), append(changes, record.Change{Component: name, Action: "edited"})
		}
		changes[i].Discards = append(changes[i].Discards, fmt.Sprintf(
			"the present values that new connections would get (its %d KiB of state stay, but a deploy hands over at most %d KiB)", b.keyedBytes(k, c)>>10, MaxHandedBytes>>10))
	}
	return changes
}

func (b *Metadata) PlanFor(k *Carry, unprimed handover.Plan) handover.Plan {
	return b.ChangeFor(k, unprimed).Plan()
}

func (b *Metadata) ChangeFor(k *Carry, unprimed handover.Plan) handover.Change {
	unstarted := map[int]bool{}
	for c := range b.Graph.Components {
		if b.Graph.Components[c].Kind == "variable" && b.Accounts[c].Version == 0 {
			unstarted[c] = true
		}
	}
	return handover.Change{Before: b.Graph.Components, After: k.Graph.Components, Was: k.Components, Edit: k.Edit, Unprimed: unprimed, Unstarted: unstarted}
}

// Stirred marks, by new position, the components that something from before a deploy may yet reach.
func (b *Metadata) Stirred(k *Carry, unprimed handover.Plan) []bool {
	stirred := make([]bool, len(k.Graph.Nodes))
	for c, old := range handover.WithTwins(k.Graph.Components, k.Components) {
		for edge := range k.Graph.Nodes[c].Edges {
			stirred[c] = stirred[c] || b.WaitsOn(k, edge)
		}
		if old != graph.None {
			stirred[c] = stirred[c] || unprimed[old] != nil || b.Accounts[old].Version == 0 && k.Graph.Components[c].Presents || b.IsOverdue(old)
		}
	}
	k.Graph.Spread(stirred)
	return stirred
}

// WaitsOn reports whether values are queued on an edge of the new Graph.
func (b *Metadata) WaitsOn(k *Carry, edge int) bool {
	return k.Edges[edge] != graph.None && b.HasWaiting(k.Edges[edge])
}
