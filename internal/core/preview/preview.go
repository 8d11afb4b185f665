package preview

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Changes says what deploying a program would change. Unlike a verdict, it can look at saved state.
func Changes(l *ledger.Ledger, program *shape.Program) ([]record.Change, error) {
	g, err := graph.Decode(graph.EncodeProgram(program))
	if err != nil {
		return nil, err
	}
	edit := l.EditOf(program)
	if edit.From != l.View.Program {
		return nil, record.ErrOvertaken
	}
	k, budget := l.CarryTo(g, edit), int64(previewBytes)
	changes := l.Changes(k, func(c int, of string) string {
		if budget -= l.Accounts[c].Bytes; budget < 0 {
			return fmt.Sprintf("%d KiB of saved state", l.Accounts[c].Bytes>>10+1)
		}
		return describeState(l, c, of)
	})
	unprimed := l.Unprimed()
	listed := changeList{changes: l.NoteTooLarge(changes, k, unprimed)}
	actions, silences := describeActions(l, k, l.PlanFor(k, unprimed)), describeSilences(l, k)
	for c, old := range k.Components {
		if old != graph.None && l.Graph.Components[old].Name != g.Components[c].Name && handover.Edited(&l.Graph.Components[old], &g.Components[c], edit) {
			actions[c] = slices.Insert(actions[c], 0, "it is edited too")
		}
		if notes := slices.Concat(actions[c], silences[c]); len(notes) > 0 {
			change := listed.of(g.Components[c].Name)
			change.Notes = append(change.Notes, notes...)
		}
	}
	return listed.changes, nil
}

// previewBytes bounds the state that one preview reads.
const previewBytes = 4 << 20

// describeState shows what a component has saved, which has the type of, if that is known.
func describeState(l *ledger.Ledger, c int, of string) string {
	pairs := l.AllState(c)
	t, err := value.ParseType(of)
	if err != nil || len(pairs) == 0 || l.NamesState(c) || l.Graph.Components[c].Kind == "worker" { // whose state may hold a secret
		return judge.SomeState(c, of)
	}
	first := pairs[0]
	v, err := handover.ReadState(l.Layouts(c), t, first.Value)
	switch {
	case err != nil:
		return judge.SomeState(c, of)
	case len(pairs) == 1 && len(first.Key) == 0:
		return fmt.Sprintf("its state, %.200s", t.AppendJSON(nil, v))
	case len(pairs) == 1:
		return fmt.Sprintf("its state for %.100q, %.200s", first.Key, t.AppendJSON(nil, v))
	}
	return fmt.Sprintf("its state for %d keys, such as %.200s for %.100q", len(pairs), t.AppendJSON(nil, v), first.Key)
}

// namesShown bounds the components that one note names.
const namesShown = 8

func someOf(names []string) []string {
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(len(names), namesShown)]
}

// describeActions warns, by component, of the effects that may act as soon as the program is deployed.
func describeActions(l *ledger.Ledger, k *judge.Carry, plan handover.Plan) map[int][]string {
	// emits has the components whose present values each may pass on for real.
	g, f, emits, notes := k.Graph, flowOf(k.Graph), make([][]string, len(k.States)), map[int][]string{}
	acts := make([]bool, len(emits))
	for more := true; more; { // until nothing more comes round a loop, or through the broker
		more = false
		for c := range g.Components {
			names := slices.Concat(emits[c], ownPresents(l, k, c, plan[c]))
			for edge := range g.Nodes[c].Edges {
				if !onlyFills(g, edge) {
					names = append(names, emits[g.Owner(g.Edges[edge].Stream)]...)
				}
			}
			for _, from := range f.feeders(filtersOf(&g.Components[c]), acts) {
				names = append(names, emits[from]...)
			}
			if names = someOf(names); !slices.Equal(names, emits[c]) {
				emits[c], acts[c], more = names, true, true
			}
		}
	}
	for c := range g.Components {
		if acts[c] && g.Components[c].Edge == shape.Effect {
			notes[c] = []string{"it acts once on any present value of " + strings.Join(emits[c], ", ")}
		}
	}
	return notes
}

// ownPresents names the components for whose present values one may emit in its first call.
func ownPresents(l *ledger.Ledger, k *judge.Carry, c int, part *handover.Part) (names []string) {
	component := &k.Graph.Components[c]
	if part != nil && (!part.New || !component.Plain) { // or else its readers are primed themselves
		for _, prime := range part.Primes {
			if prime.Acts && !onlyFills(k.Graph, k.Graph.Nodes[c].In+prime.Input) {
				names = append(names, k.Graph.Components[component.From[prime.Input].Component].Name)
			}
		}
	}
	if old := k.States[c]; component.Begins && (old == graph.None || l.Accounts[old].Version == 0) && !l.View.Program.IsZero() {
		names = append(names, component.Name)
	}
	return names
}

func hasEmitted(l *ledger.Ledger, c int) bool {
	node := l.Graph.Nodes[c]
	return slices.ContainsFunc(l.Flows[node.Out:][:node.Outs], func(flow judge.StreamProgress) bool { return flow.Head > 0 })
}

// describeSilences warns, by component, of new connections to kept components whose present value may not be known.
func describeSilences(l *ledger.Ledger, k *judge.Carry) map[int][]string {
	// By kept component: those that keep a present value from it, and those that give one only if their sources agree.
	g, notes := k.Graph, map[int][]string{}
	silent, torn, keyed := make([][]string, len(k.States)), make([][]string, len(k.States)), make([]bool, len(k.States))
	// An input's last value is only for slots, so only they miss one that was too large to keep, or is from another address.
	unheard := make([][]string, len(k.States))
	for c, old := range k.States {
		component := &g.Components[c]
		if keyed[c] = component.Keyed; old == graph.None {
			continue
		}
		if !component.Relays() && !component.Merges() {
			if (l.Accounts[old].Bytes > 0 || hasEmitted(l, old)) && !component.Presents && component.Edge == shape.Inner {
				silent[c] = []string{component.Name}
			}
			if inbox := l.Graph.Nodes[old].Inbox; inbox != graph.None && !component.Presents && component.Edge != shape.Effect && l.Flows[inbox].Head > 0 && len(l.LastValue(inbox, k.Edit)) == 0 ||
				component.Edge == shape.Source && !component.Presents && handover.Differs(&l.Graph.Components[old], component, k.Edit) {
				unheard[c] = []string{component.Name}
			}
			continue
		}
		for _, link := range component.From {
			from := link.Component
			unheard[c] = someOf(slices.Concat(unheard[c], unheard[from]))
			silent[c], torn[c], keyed[c] = someOf(slices.Concat(silent[c], silent[from])), someOf(slices.Concat(torn[c], torn[from])), keyed[c] || keyed[from]
		}
		switch {
		case keyed[c] && (component.Merges() || l.Accounts[old].Timers > 0):
			silent[c] = append(silent[c], component.Name)
		case component.Merges():
			torn[c] = append(torn[c], component.Name)
		}
	}
	for c := range g.Components {
		var none, some []string
		for input, link := range g.Components[c].From {
			if k.Edges[g.Nodes[c].In+input] == graph.None {
				none, some = append(none, silent[link.Component]...), append(some, torn[link.Component]...)
				if g.Components[c].Slot(input) != "" {
					none = append(none, unheard[link.Component]...)
				}
			}
		}
		if len(none) > 0 {
			notes[c] = append(notes[c], "it gets no present value from "+strings.Join(someOf(none), ", ")+", and waits for the next")
		}
		if len(some) > 0 {
			notes[c] = append(notes[c], "it gets no present value from "+strings.Join(someOf(some), ", ")+" unless all the sources of that give the same")
		}
	}
	return notes
}
