package preview

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Facts is what the leader knows beyond its ledger.
type Facts struct {
	// Offers has those of each member in reach.
	Offers [][]string
	Queued Queued
	// Frontier is what the deploy's last try gave, or nil at its first.
	Frontier *record.Frontier
}

// CheckDeploy refuses a deploy that would upset waiting values, or leave a component without a present value, unless that is confirmed.
func CheckDeploy(t *ledger.Speculative, deploy *record.Deploy, facts Facts) (record.Result, *record.Rejection) {
	k := carryToCheck(t, deploy, facts.Queued)
	if k == nil {
		return record.Result{}, nil
	}
	result := noteUpsets(t, t.NoteTooLarge(t.Changes(k, judge.SomeState), k, nil), k, facts)
	return result, judge.Unconfirmed(result.Changes, deploy)
}

// CheckPreview adds to a program's changes what CheckDeploy would ask about.
func CheckPreview(t *ledger.Speculative, program *shape.Program, changes []record.Change, facts Facts) record.Result {
	if k := carryToCheck(t, &record.Deploy{Program: program}, facts.Queued); k != nil {
		return noteUpsets(t, changes, k, facts)
	}
	return record.Result{Changes: changes}
}

// carryToCheck spares the loop the work for a deploy that can upset nothing. Nobody can have made an Edit from a program that is not saved.
func carryToCheck(t *ledger.Speculative, deploy *record.Deploy, queued Queued) *judge.Carry {
	if deploy.Program == nil || t.Graph.Hash != t.Saved().Graph.Hash ||
		len(queued) == 0 && !slices.Contains(t.Behind(), true) && !anyIsOverdue(&t.Metadata) &&
			!deploy.Program.TellsByKind() && !anyHoldsUncaused(&t.Metadata) && !anyHoldsActions(&t.Metadata) &&
			!slices.ContainsFunc(t.Graph.Components, hasPresentValue) &&
			!slices.ContainsFunc(t.Graph.Components, isHistory) && !widensState(deploy.Program) && !mayLeaveBehind(&t.Metadata, deploy.Program) {
		return nil
	}
	return carryFor(&t.Metadata, deploy)
}

// carryFor returns nil for a deploy that its verdict will refuse or pass over.
func carryFor(b *judge.Metadata, deploy *record.Deploy) *judge.Carry {
	if deploy.Program == nil || b.EditOf(deploy.Program).From != b.View.Program {
		return nil
	}
	g, err := graph.Decode(deploy.StoredProgram())
	if err != nil || g.Hash == b.View.Program {
		return nil
	}
	return b.CarryTo(g, b.EditOf(deploy.Program))
}

func noteUpsets(t *ledger.Speculative, changes []record.Change, k *judge.Carry, facts Facts) record.Result {
	unprimed := t.Saved().Unprimed()
	maps.DeleteFunc(unprimed, func(c int, _ *handover.Part) bool { return !unprimed.Due(c, t.Accounts[c].Version) })
	plan, unserved := t.ChangeFor(k, nil).Preview()
	listed, e := changeList{changes: changes}, findEarlier(&t.Metadata, k, t.Saved().Unprimed(), facts)
	upset, needs := unfinished(t, k, plan, unprimed, e), plan.Needs(k.Graph.Components, func(c int) bool { return t.Accounts[k.States[c]].Bytes > 0 })
	for c := range k.Graph.Components {
		if len(upset[c]) > 0 {
			noteUnfinished(listed.of(k.Graph.Components[c].Name), upset[c]...)
		}
		all := slices.Concat(needs[c], k.Graph.Components[c].Needs)
		if len(needs[c]) > 0 && !AnyOffers(facts.Offers, all) {
			change := listed.of(k.Graph.Components[c].Name)
			change.Discards = append(change.Discards, "a present value, since no member in reach offers "+strings.Join(all, " and "))
		}
	}
	changed := overtaken(e, k)
	for _, old := range slices.Sorted(maps.Keys(changed)) {
		if change := listed.ofOld(t.Graph.Components[old].Name); !change.Unfinished {
			noteUnfinished(change, changed[old])
		}
	}
	noteUnserved(&listed, k, unserved)
	noteOldActions(&t.Metadata, &listed, k)
	noteTightQuotas(&t.Metadata, &listed, k)
	noteWideStates(t.Saved(), &listed, k)
	noteLeftovers(&t.Metadata, &listed, k)
	noteReplays(&listed, k)
	noteTokens(&t.Metadata, &listed, k)
	return record.Result{Changes: facts.Queued.note(&t.Metadata, listed.changes, k), Frontier: &e.Frontier}
}

func noteUnfinished(change *record.Change, upset ...string) {
	change.Discards, change.Unfinished = append(change.Discards, upset...), true
	change.Notes = append(change.Notes, "to avoid that, deploy once those have passed")
}

// AnyOffers reports whether one of these members' offers meets all the needs.
func AnyOffers(offers [][]string, needs []string) bool {
	return slices.ContainsFunc(offers, func(offered []string) bool {
		return !slices.ContainsFunc(needs, func(need string) bool { return !slices.Contains(offered, need) })
	})
}

// changeList adds to the changes of components that the new program has.
type changeList struct {
	changes []record.Change
	byName  map[string]int
}

// of returns a component's change, by its new name, until the next call. One that is not listed yet is kept.
func (l *changeList) of(name string) *record.Change {
	if l.byName == nil {
		l.byName = map[string]int{}
		for i, change := range l.changes {
			if change.Action != "removed" {
				l.byName[change.Name()] = i
			}
		}
	}
	if _, listed := l.byName[name]; !listed {
		l.byName[name], l.changes = len(l.changes), append(l.changes, record.Change{Component: name, Action: "kept"})
	}
	return &l.changes[l.byName[name]]
}

// CheckWidening says why a deploy might lose a value that waits, whether it is saved, unsaved or in doubt.
func CheckWidening(t *ledger.Speculative, deploy *record.Deploy) error {
	k := carryFor(&t.Metadata, deploy)
	if k == nil {
		return nil
	}
	g := k.Graph
	for stream, old := range k.Streams {
		if old == graph.None || t.Graph.Streams[old].Type == g.Streams[stream].Type {
			continue
		}
		written, largest := t.LargestWaiting(old)
		types, err := record.ParseWidening(record.Stage{Type: written}, record.Stage{Type: t.Graph.Streams[old].Type}, record.Stage{Type: g.Streams[stream].Type})
		if largest == 0 || err != nil {
			continue
		}
		from, to := types[0].Type, types[2].Type
		if was := k.Regrouped(t.Graph, g.Owner(stream)); was != nil {
			from = record.Regrouped(types[1].Type, to, was)
		}
		if to.MostWidened(from, largest) > record.MaxEncodedBytes {
			return fmt.Errorf("values that wait at %s might pass %d MiB in their new type, and be lost; deploy once they have been read or settled",
				t.Graph.Components[t.Graph.Streams[old].Owner].Name, record.MaxEncodedBytes>>20)
		}
	}
	return nil
}
