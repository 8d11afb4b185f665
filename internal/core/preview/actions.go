package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// An action is final once it is made, and an edit changes only where it goes. See journal/bugs/waiting-action-mixes-programs.md.

// fate is what a deploy does to the actions that an effect holds.
type fate int

const (
	// outdated actions go out as they were made, which is not as the new block would make them.
	outdated fate = iota
	// altered ones get other headers or settings, and refused ones go to errors.
	altered
	refused
)

// holding lists the effects that hold actions with a fate.
func holding(b *judge.Metadata, k *judge.Carry, wanted fate) (effects []int) {
	for c := range k.Components {
		if keepsActions(b, k, c) && slices.Contains(fates(b, k, c), wanted) {
			effects = append(effects, c)
		}
	}
	return effects
}

// fates goes by the blocks that made a kept effect's actions, however many deploys ago.
func fates(b *judge.Metadata, k *judge.Carry, c int) (all []fate) {
	edit := k.Edit.Of(k.Graph.Components[c].Name)
	switch {
	case edit.Readdressed:
		return []fate{refused}
	case edit.Remaking == nil && reworded(b.Graph, k, c):
		return []fate{outdated}
	case edit.Remaking == nil:
		return nil
	}
	for _, made := range b.HeldMakers(k.Components[c], edit.Remaking.Was) {
		switch block := edit.Remaking.Is; {
		case block.Refuse(made.By):
			all = append(all, refused)
		case block.Alter(made.By):
			all = append(all, altered)
		case made.By.Says != 0 && !block.Say(made.By) || made.By.Says == 0 && edit.Reworded:
			all = append(all, outdated)
		}
	}
	return all
}

// reworded reports whether a kept component is an effect that keeps its actions, and gets other expressions for them.
func reworded(from *graph.Graph, k *judge.Carry, c int) bool {
	before, after := &from.Components[k.Components[c]], &k.Graph.Components[c]
	switch outbox := k.Graph.Nodes[c].Outbox; {
	case after.Edge != shape.Effect || outbox == graph.None || k.Streams[outbox] == graph.None:
		return false
	case k.Edit.InTurn:
		return k.Edit.Of(after.Name).Reworded
	}
	// Before version 5 an Edit does not tell, so any edit counts. An action that is only text has no value to be made from.
	return after.KindNeed() == "" && after.Broker == nil && after.Outbox != "string" && handover.Edited(before, after, k.Edit)
}

// holdsActions reports whether a component is an effect with actions that wait, or that the owner may yet retry.
func holdsActions(b *judge.Metadata, c int) bool {
	outbox := b.Graph.Nodes[c].Outbox
	return b.Graph.Components[c].Edge == shape.Effect && outbox != graph.None && (b.Gone(outbox) < b.Flows[outbox].Head || hasDoubts(b, c))
}

func hasDoubts(b *judge.Metadata, c int) bool {
	return slices.ContainsFunc(b.Doubts, func(d record.Doubt) bool { return d.Component == b.Graph.Components[c].Name })
}

// keepsActions is holdsActions by new position, for the actions that outlast a deploy.
func keepsActions(b *judge.Metadata, k *judge.Carry, c int) bool {
	old, outbox := k.Components[c], k.Graph.Nodes[c].Outbox
	return old != graph.None && outbox != graph.None && k.Streams[outbox] != graph.None && holdsActions(b, old)
}

func anyHoldsActions(b *judge.Metadata) bool {
	for c := range b.Graph.Components {
		if holdsActions(b, c) {
			return true
		}
	}
	return false
}

func noteOldActions(b *judge.Metadata, listed *changeList, k *judge.Carry) {
	for _, c := range holding(b, k, outdated) {
		change := listed.of(k.Graph.Components[c].Name)
		change.Notes = append(change.Notes, "its actions that wait or are in doubt keep what the old expressions gave")
	}
}
