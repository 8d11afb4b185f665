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

// misreading lists the effects whose new expressions would get waiting values that may have meant something else.
func misreading(b *judge.Metadata, k *judge.Carry) (effects []int) {
	shifts := shiftsOf(b.Graph, k)
	for c, old := range k.Components {
		if old == graph.None || !reworded(b.Graph, k, c) {
			continue
		}
		for edge := range k.Graph.Nodes[c].Edges {
			if b.WaitsOn(k, edge) && (shifts[b.Graph.Owner(b.Graph.Edges[k.Edges[edge]].Stream)].emits || shifts[old].variables) {
				effects = append(effects, c)
				break
			}
		}
	}
	return effects
}

// reset lists the effects that get another mode, retain or qos while values wait for them, as they do while the device is away.
func reset(b *judge.Metadata, k *judge.Carry) (effects []int) {
	for c := range k.Graph.Components {
		remaking := k.Edit.Of(k.Graph.Components[c].Name).Remaking
		if remaking == nil || remaking.Is.Whole.Borrows == 0 || !remaking.Is.Alter(remaking.Was) {
			continue
		}
		for edge := range k.Graph.Nodes[c].Edges {
			if b.WaitsOn(k, edge) {
				effects = append(effects, c)
				break
			}
		}
	}
	return effects
}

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

// shift says what a deploy may give another meaning: the values or the variables that a component reads, and what it emits.
type shift struct{ values, variables, emits bool }

// shiftsOf goes by old position.
func shiftsOf(g *graph.Graph, k *judge.Carry) []shift {
	shifts := make([]shift, len(g.Nodes))
	heirs, edges := judge.Heirs(k.Components, len(g.Nodes)), judge.Heirs(k.Edges, len(g.Edges))
	for c := range shifts {
		before, s := &g.Components[c], &shifts[c]
		pairer, paired := shape.Pairer(g.Components, c)
		pairs := len(before.Variables()) > 0
		for input, link := range before.From {
			shifted := edges[g.Nodes[c].In+input] == graph.None || shifts[link.Component].emits
			switch {
			case paired && input == 0:
				s.values, s.variables = shifts[pairer].values, shifts[pairer].variables
			case pairs && before.Slot(input) != "":
				s.variables = s.variables || shifted
			case before.Slot(input) == "" || before.Presents: // Any other only steers.
				s.values = s.values || shifted
			}
		}
		if s.emits = s.values; heirs[c] != graph.None && !pairs {
			after := &k.Graph.Components[heirs[c]]
			s.emits = s.values || s.variables || k.Edit.Of(after.Name).Recast || before.Edge != shape.Input && handover.Differs(before, after, k.Edit)
		}
	}
	return shifts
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
