package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
)

// An action of format 2 does not say what it was made from, so an edited block could misread it.
// See journal/bugs/upgrade-misreads-waiting-action.md.

// uncaused lists the effects that a deploy edits or retypes while they hold such actions, or their answers.
func uncaused(t *ledger.Speculative, k *judge.Carry) (components []int) {
	for c, old := range k.Components {
		if old == graph.None || !t.HoldsUncaused(old) || k.Graph.Components[c].Kind != t.Graph.Components[old].Kind {
			continue
		}
		edited := handover.Edited(&t.Graph.Components[old], &k.Graph.Components[c], k.Edit) || !slices.Equal(t.Graph.TypesRead(old), k.Graph.TypesRead(c))
		if edited {
			components = append(components, c)
		}
	}
	return components
}

func anyHoldsUncaused(b *judge.Metadata) bool {
	for c := range b.Graph.Components {
		if b.HoldsUncaused(c) {
			return true
		}
	}
	return false
}
