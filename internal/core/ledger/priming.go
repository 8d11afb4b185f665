package ledger

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// PrimingNeeds returns, by component, the custom kinds that its host needs to work out the present values that are due to it.
// That is known once the program is saved.
func (t *Speculative) PrimingNeeds() map[int][]string {
	if t.Graph.Hash != t.Saved().Graph.Hash || !t.Graph.TellsByKind() {
		return nil
	}
	plan := t.Saved().Handover()
	needs := plan.Needs(t.Graph.Components, func(c int) bool { return len(plan[c].Keys) > 0 })
	maps.DeleteFunc(needs, func(c int, _ []string) bool { return !plan.Due(c, t.Accounts[c].Version) })
	return needs
}

// acts returns, by edge, the present values of the last handover that act. They are known once the program is saved.
func (t *Speculative) acts() map[int]handover.Act {
	l := t.saved
	if t.Graph.Hash != l.Graph.Hash {
		return nil
	}
	if t.handed.to != l.Graph {
		t.handed = handed{l.Graph, map[int]handover.Act{}}
		for _, act := range l.Handover().Acts(l.Graph.Components) {
			t.handed.acts[l.Graph.Nodes[act.Component].In+act.Input] = act
		}
	}
	return t.handed.acts
}

// handed spares the leader the reading of a whole handover for each question.
type handed struct {
	to   *graph.Graph
	acts map[int]handover.Act
}

// owedOn returns the last origin before the present value that an edge's reader has yet to take, if there is one.
func (t *Speculative) owedOn(edge int) (origin record.Origin, owed bool) {
	act, found := t.acts()[edge]
	if !found || t.Accounts[act.Component].Version > act.Version {
		return origin, false
	}
	return record.Through(t.View.Clock.Corrected(act.At, act.Epoch) - 1), true
}

// WithheldOn is owedOn for a present value that the components in front of the edge have withheld.
func (t *Speculative) WithheldOn(edge int) (origin record.Origin, owed bool) {
	origin, owed = t.owedOn(edge)
	return origin, owed && t.acts()[edge].Withheld
}

// LastEntered is LastSent, but counts present values too.
func (t *Speculative) LastEntered() int64 {
	last := t.LastSent()
	if last < t.Corrected(t.Deployed) {
		for _, act := range t.acts() {
			last = max(last, t.View.Clock.Corrected(act.At, act.Epoch))
		}
	}
	return last
}

// Waived marks the components that are owed present values by a deploy in which the owner confirmed a loss of theirs.
func (l *Ledger) Waived() map[int]bool {
	plan, owed, waived := l.Handover(), map[int64][]int{}, map[int]bool{}
	for c := range l.Accounts {
		if plan.Due(c, l.Accounts[c].Version) && plan.OwedSince(c) != 0 {
			owed[plan.OwedSince(c)] = append(owed[plan.OwedSince(c)], c)
		}
	}
	for height := l.View.Height; len(owed) > 0; height-- {
		stored := l.get(folder{kind: historyKeys}, numberKey(height))
		if stored == nil {
			break
		}
		var command record.Command
		if link := l.decodeLink(stored); owed[link.Time] != nil && json.Unmarshal(link.Record, &command) == nil && command.Deploy != nil {
			for _, c := range owed[link.Time] {
				component := &l.Graph.Components[c]
				waived[c] = slices.Contains(command.Deploy.Discard, component.Name) || slices.Contains(command.Deploy.Discard, component.RenamedFrom)
			}
			delete(owed, link.Time)
		}
	}
	return waived
}
