package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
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

// unnoted lists the effects that a deploy edits while they hold an action which has waited through a deploy before version 7.
// That may have been an edit too, and the two together may refuse it. See journal/bugs/deploy-and-effect-disagree.md.
func unnoted(t *ledger.Speculative, k *judge.Carry) (effects []int) {
	for c, old := range k.Components {
		if !keepsActions(&t.Metadata, k, c) || !changesMaker(t.Graph, k, c) {
			continue
		}
		if slices.ContainsFunc(t.HeldMakers(old, shape.Maker{}), func(m record.Made) bool { return m.Unnoted != 0 && oldestAction(t, old) <= m.Unnoted }) {
			effects = append(effects, c)
		}
	}
	return effects
}

// changesMaker reports whether a kept effect may get other fingerprints. Before version 7 an Edit does not tell, so any edit counts.
func changesMaker(from *graph.Graph, k *judge.Carry, c int) bool {
	after := &k.Graph.Components[c]
	if !k.Edit.Follows {
		return after.KindNeed() == "" && after.Broker == nil && handover.Edited(&from.Components[k.Components[c]], after, k.Edit)
	}
	r := k.Edit.Of(after.Name).Remaking
	return r != nil && (r.Was.Says != 0 && !r.Is.Say(r.Was) || r.Was.Goes != r.Is.Whole.Goes && r.Was.Goes != r.Is.Former.Goes)
}

// oldestAction returns the epoch in which the first action that an effect holds was made, or 0 if that is not known.
func oldestAction(t *ledger.Speculative, c int) uint64 {
	outbox := t.Graph.Nodes[c].Outbox
	first := t.Gone(outbox) + 1
	if hasDoubts(&t.Metadata, c) {
		return 0
	} else if first > t.Saved().Flows[outbox].Head {
		return t.View.Plan.Epoch
	}
	found := t.Saved().ReadAsWritten(outbox, first, 1, nil)
	if len(found) == 0 || found[0].Retry != nil {
		return 0
	}
	return found[0].Epoch
}
