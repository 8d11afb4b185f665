package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/handover"
)

// maxHandedBytes bounds the keyed state that one deploy hands over. Every holder copies it as it
// applies the deploy, and each new reader takes it in one call.
const maxHandedBytes = 1 << 20

// keyedBytes is the size of the state that c keeps, if it has a present value for each key.
func (b *Metadata) keyedBytes(k *carry, c int) int64 {
	if k.graph.Components[c].Keyed && k.states[c] != None {
		return b.Accounts[k.states[c]].Bytes
	}
	return 0
}

// tooLarge returns the components in a plan whose keys do not fit. The smallest go in first.
func (b *Metadata) tooLarge(k *carry, plan handover.Plan) []int {
	bySize := slices.Sorted(maps.Keys(plan))
	slices.SortStableFunc(bySize, func(c, d int) int { return cmp.Compare(b.keyedBytes(k, c), b.keyedBytes(k, d)) })
	room := int64(maxHandedBytes)
	for i, c := range bySize {
		if room -= b.keyedBytes(k, c); room < 0 {
			return bySize[i:]
		}
	}
	return nil
}

// noteTooLarge makes a deploy ask before it leaves new connections without present values.
func (b *Metadata) noteTooLarge(changes []Change, k *carry, unprimed handover.Plan) []Change {
	var total int64
	for c := range k.states {
		total += b.keyedBytes(k, c)
	}
	if k.edit == nil || total <= maxHandedBytes {
		return changes
	}
	for _, c := range b.tooLarge(k, b.planFor(k, unprimed)) {
		name := b.Graph.Components[k.states[c]].Name
		i := slices.IndexFunc(changes, func(change Change) bool { return change.Component == name && change.Action != "added" })
		if i < 0 {
			i, changes = len(changes), append(changes, Change{Component: name, Action: "edited"})
		}
		changes[i].Discards = append(changes[i].Discards, fmt.Sprintf(
			"the present values that new connections would get (its %d KiB of state stay, but a deploy hands over at most %d KiB)", b.keyedBytes(k, c)>>10, maxHandedBytes>>10))
	}
	return changes
}

func (b *Metadata) planFor(k *carry, unprimed handover.Plan) handover.Plan {
	return handover.Change{Before: b.Graph.Components, After: k.graph.Components, Was: k.components, Edit: k.edit, Unprimed: unprimed}.Plan()
}
