package preview

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/resident"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

func widensState(program *shape.Program) bool {
	if program.Edit != nil {
		for _, edit := range program.Edit.States {
			if edit.To != "" {
				return true
			}
		}
	}
	return false
}

// noteWideStates asks about each state that may widen past the limits on a value. It is converted only when it is next read,
// too late to ask, and the leader cannot read it here. So this goes by its types and its size.
func noteWideStates(saved *ledger.Ledger, listed *changeList, k *judge.Carry) {
	for c, old := range k.States {
		after := &k.Graph.Components[c]
		edit := k.Edit.Of(after.Name)
		if old == graph.None || edit.To == "" || saved.Accounts[old].Bytes == 0 {
			continue
		}
		largest := saved.LargestState(old)
		if slices.ContainsFunc(append(saved.Layouts(old), handover.Layout{Type: edit.Type}), func(stored handover.Layout) bool {
			return mayOutgrow(stored.Type, edit.To, largest)
		}) {
			change := listed.of(after.Name)
			change.Discards = append(change.Discards, fmt.Sprintf("perhaps a state of %d KiB, which goes to errors if it passes %d items or %d MiB in its new type",
				largest>>10, value.MaxItems, shape.MaxValueBytes>>20))
		}
	}
}

func mayOutgrow(stored, wanted string, bytes int64) bool {
	from, fromErr := value.ParseType(stored)
	to, toErr := value.ParseType(wanted)
	if fromErr != nil || toErr != nil {
		return false
	}
	if from, to = resident.Unguarded(from), resident.Unguarded(to); !handover.Wider(from.String(), to.String()) {
		return false
	}
	return to.MayPassItems(from, bytes) || to.MostWidened(from, bytes) > shape.MaxValueBytes
}
