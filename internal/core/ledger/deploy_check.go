package ledger

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// The leader asks about more than a verdict does. No record is written if it refuses, so these rules can change.

// CheckDeploy refuses a deploy that would upset waiting values, or leave a component without a present value, unless that is confirmed.
// offers has those of each member in reach.
func (t *Speculative) CheckDeploy(deploy *Deploy, offers [][]string) (Result, *Rejection) {
	k := t.carryToCheck(deploy)
	if k == nil {
		return Result{}, nil
	}
	changes := t.noteUpsets(t.noteTooLarge(t.changes(k, someState), k, nil), k, offers)
	return Result{Changes: changes}, unconfirmed(changes, deploy)
}

// CheckPreview adds to a program's changes what CheckDeploy would ask about.
func (t *Speculative) CheckPreview(program *shape.Program, changes []Change, offers [][]string) []Change {
	if k := t.carryToCheck(&Deploy{Program: program}); k != nil {
		return t.noteUpsets(changes, k, offers)
	}
	return changes
}

// carryToCheck spares the loop the work for a deploy that can upset nothing. Nobody can have made an Edit from a program that is not saved.
func (t *Speculative) carryToCheck(deploy *Deploy) *carry {
	if deploy.Program == nil || t.Graph.Hash != t.saved.Graph.Hash || !slices.Contains(t.Behind(), true) && !deploy.Program.TellsByKind() && !t.anyPredatesCauses() {
		return nil
	}
	return t.carryFor(deploy)
}

// carryFor returns nil for a deploy that its verdict will refuse or pass over.
func (b *Metadata) carryFor(deploy *Deploy) *carry {
	if deploy.Program == nil || b.editOf(deploy.Program).From != b.View.Program {
		return nil
	}
	g, err := DecodeGraph(deploy.storedProgram())
	if err != nil || g.Hash == b.View.Program {
		return nil
	}
	return b.carryTo(g, b.editOf(deploy.Program))
}

func (t *Speculative) noteUpsets(changes []Change, k *carry, offers [][]string) []Change {
	unprimed := t.saved.unprimed()
	maps.DeleteFunc(unprimed, func(c int, _ *handover.Part) bool { return !unprimed.Due(c, t.Accounts[c].Version) })
	plan, listed := t.planFor(k, nil), changeList{changes: changes}
	upset, needs := t.unfinished(k, plan, unprimed), plan.Needs(k.graph.Components, func(c int) bool { return t.Accounts[k.states[c]].Bytes > 0 })
	for c := range k.graph.Components {
		if len(upset[c]) > 0 {
			change := listed.of(k.graph.Components[c].Name)
			change.Discards, change.Unfinished = append(change.Discards, upset[c]...), true
			change.Notes = append(change.Notes, "to avoid that, deploy once those have passed")
		}
		all := slices.Concat(needs[c], k.graph.Components[c].Needs)
		if len(needs[c]) > 0 && !AnyOffers(offers, all) {
			change := listed.of(k.graph.Components[c].Name)
			change.Discards = append(change.Discards, "a present value, since no member in reach offers "+strings.Join(all, " and "))
		}
	}
	return listed.changes
}

// AnyOffers reports whether one of these members' offers meets all the needs.
func AnyOffers(offers [][]string, needs []string) bool {
	return slices.ContainsFunc(offers, func(offered []string) bool {
		return !slices.ContainsFunc(needs, func(need string) bool { return !slices.Contains(offered, need) })
	})
}

// PrimingNeeds returns, by component, the custom kinds that its host needs to work out the present values that are due to it.
// That is known once the program is saved.
func (t *Speculative) PrimingNeeds() map[int][]string {
	if t.Graph.Hash != t.saved.Graph.Hash || !t.Graph.TellsByKind() {
		return nil
	}
	plan := t.saved.Handover()
	needs := plan.Needs(t.Graph.Components, func(c int) bool { return len(plan[c].Keys) > 0 })
	maps.DeleteFunc(needs, func(c int, _ []string) bool { return !plan.Due(c, t.Accounts[c].Version) })
	return needs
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
		var command Command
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
