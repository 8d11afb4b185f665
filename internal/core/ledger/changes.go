package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// changes lists what a deploy does. state describes the saved state of a component that loses it.
func (b *Metadata) changes(k *carry, state func(c int, of string) string) []Change {
	states, streams, edges := heirs(k.states, len(b.Accounts)), heirs(k.streams, len(b.Flows)), heirs(k.edges, len(b.Cursors))
	var changes []Change
	for old, c := range heirs(k.components, len(b.Accounts)) {
		before := &b.Graph.Components[old]
		change, after := Change{Component: before.Name, Action: "edited"}, before
		if c == None {
			change.Action = "removed"
		} else if after = &k.graph.Components[c]; after.Name != before.Name {
			change.Action, change.To = "renamed", after.Name
		}
		edit := k.edit.Of(after.Name)
		if account := b.Accounts[old]; states[old] == None && account.Bytes > 0 {
			change.Discards = []string{state(old, edit.Type)}
		}
		if states[old] == None {
			change.note(uint64(b.Accounts[old].Timers), "timers")
		}
		b.noteQueued(&change, old, edges)
		b.noteOutbox(&change, k, old, streams)
		if edit.Note != "" && b.Accounts[old].Bytes > 0 {
			change.Notes = []string{edit.Note}
		}
		if change.Action != "edited" || len(change.Discards)+len(change.Notes) > 0 || handover.Edited(before, after) {
			changes = append(changes, change)
		}
	}
	for c, old := range k.components {
		if old == None {
			changes = append(changes, Change{Component: k.graph.Components[c].Name, Action: "added"})
		}
	}
	return changes
}

// Name is the component's name after the deploy.
func (c *Change) Name() string { return cmp.Or(c.To, c.Component) }

func (c *Change) note(count uint64, what string) {
	if count > 0 {
		c.Discards = append(c.Discards, fmt.Sprintf("%d %s", count, what))
	}
}

func (b *Metadata) noteQueued(change *Change, c int, edges []int) {
	for edge := range b.Graph.Nodes[c].edges {
		if stream := b.Graph.Edges[edge].Stream; edges[edge] == None {
			change.note(b.Flows[stream].Head-b.Cursors[edge], "values queued from "+b.Graph.Components[b.Graph.Streams[stream].Owner].Name)
		}
	}
}

func (b *Metadata) noteOutbox(change *Change, k *carry, c int, streams []int) {
	before, outbox := &b.Graph.Components[c], b.Graph.Nodes[c].Outbox
	if outbox == None {
		return
	}
	unread := b.Flows[outbox].Head - b.floor(outbox)
	if streams[outbox] == None {
		var doubts uint64
		for _, doubt := range b.Doubts {
			if doubt.Component == before.Name {
				doubts++
			}
		}
		change.note(unread, "values not yet acknowledged")
		change.note(doubts, "values in doubt")
		return
	}
	if k.edit == nil || before.Edge == shape.Effect {
		return
	}
	after := &k.graph.Components[k.graph.Streams[streams[outbox]].Owner]
	if keep := after.KeepCount; keep > 0 {
		change.note(unread-min(unread, keep), fmt.Sprintf("values not yet acknowledged, to keep %d", keep))
	}
	if age := after.KeepFor; age > 0 && (before.KeepFor == 0 || age < before.KeepFor) {
		change.note(unread, fmt.Sprintf("values not yet acknowledged, or those of them that are older than %v", age))
	}
}

func someState(int, string) string { return "its saved state" }

// Preview says what deploying a program would change. Unlike a verdict, it can look at saved state.
func (l *Ledger) Preview(program *shape.Program) ([]Change, error) {
	g, err := DecodeGraph(EncodeProgram(program))
	if err != nil {
		return nil, err
	}
	edit := l.editOf(program)
	if edit.From != l.View.Program {
		return nil, ErrOvertaken
	}
	k, budget := l.carryTo(g, edit), int64(previewBytes)
	changes := l.Metadata.changes(k, func(c int, of string) string {
		if budget -= l.Accounts[c].Bytes; budget < 0 {
			return fmt.Sprintf("%d KiB of saved state", l.Accounts[c].Bytes>>10+1)
		}
		return l.describeState(c, of)
	})
	unprimed := l.unprimed()
	changes = l.noteTooLarge(changes, k, unprimed)
	plan := l.planFor(k, unprimed)
	for i := range changes {
		change := &changes[i]
		c, stays := g.Index(change.Name())
		if !stays || change.Action == "removed" {
			continue
		}
		if plan[c] != nil {
			change.Notes = append(change.Notes, describePrimes(g, c, plan[c].Primes)...)
		}
		change.Notes = append(change.Notes, l.describeSilence(k, c)...)
	}
	return changes, nil
}

// previewBytes bounds the state that one preview reads.
const previewBytes = 4 << 20

// describeState shows what a component has saved, which has the type of, if that is known.
func (l *Ledger) describeState(c int, of string) string {
	pairs := l.AllState(c)
	t, err := value.ParseType(of)
	if err != nil || len(pairs) == 0 || l.NamesState(c) {
		return someState(c, of)
	}
	first := pairs[0]
	v, err := handover.ReadState(l.Layouts(c), t, first.Value)
	switch {
	case err != nil:
		return someState(c, of)
	case len(pairs) == 1 && len(first.Key) == 0:
		return fmt.Sprintf("its state, %.200s", t.AppendJSON(nil, v))
	case len(pairs) == 1:
		return fmt.Sprintf("its state for %.100q, %.200s", first.Key, t.AppendJSON(nil, v))
	}
	return fmt.Sprintf("its state for %d keys, such as %.200s for %.100q", len(pairs), t.AppendJSON(nil, v), first.Key)
}

// describePrimes warns that an effect may act as soon as it is deployed.
func describePrimes(g *Graph, c int, primes []handover.Prime) []string {
	var names []string
	for _, prime := range primes {
		if prime.Acts {
			names = append(names, g.Components[g.Components[c].From[prime.Input].Component].Name)
		}
	}
	if len(names) == 0 || g.Components[c].Edge != shape.Effect {
		return nil
	}
	return []string{"it acts once on any present value of " + strings.Join(slices.Compact(names), ", ")}
}

// describeSilence warns of new connections to kept components whose state does not tell their present value.
func (l *Ledger) describeSilence(k *carry, c int) []string {
	var names []string
	for input, link := range k.graph.Components[c].From {
		if k.edges[k.graph.Nodes[c].In+input] != None {
			continue
		}
		from := link.Component
		for k.states[from] != None && k.graph.Components[from].Relays() && k.graph.Components[from].From[0].Component < from {
			from = k.graph.Components[from].From[0].Component
		}
		if source, old := &k.graph.Components[from], k.states[from]; old != None && l.Accounts[old].Bytes > 0 && !source.Presents && source.Edge == shape.Inner {
			names = append(names, source.Name)
		}
	}
	if slices.Sort(names); len(names) == 0 {
		return nil
	}
	return []string{"it gets no present value from " + strings.Join(slices.Compact(names), ", ") + ", and waits for the next"}
}
