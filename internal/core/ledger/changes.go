package ledger

import (
	"cmp"
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// changes lists what a deploy does. state describes the saved state of a component that loses it.
func (b *Metadata) changes(k *carry, state func(c int, of string) string) []Change {
	states, streams, edges := heirs(k.states, len(b.Accounts)), heirs(k.streams, len(b.Flows)), heirs(k.edges, len(b.Cursors))
	var changes []Change
	coming := b.coming(k)
	for old, c := range heirs(k.components, len(b.Accounts)) {
		before := &b.Graph.Components[old]
		change, after := Change{Component: before.Name, Action: "edited"}, before
		if c == None {
			change.Action = "removed"
		} else if after = &k.graph.Components[c]; after.Name != before.Name {
			change.Action, change.To = "renamed", after.Name
		}
		edit := k.edit.Of(after.Name)
		if account := b.Accounts[old]; states[old] == None && account.Bytes > 0 && (c == None || !edit.Void) {
			change.Discards = []string{state(old, edit.Type)}
		}
		if states[old] == None {
			// A standard source's bookmark goes with its state, or only serves to report gaps.
			if b.Accounts[old].Bookmark != "" && before.KindNeed() != "" && b.View.Mended() {
				change.Discards = append(change.Discards, "its bookmark")
			}
			change.note(uint64(b.Accounts[old].Timers), "timers")
		}
		b.noteQueued(&change, old, edges)
		b.noteOutbox(&change, k, old, streams, coming)
		if edit.Note != "" && b.Accounts[old].Bytes > 0 {
			change.Notes = []string{edit.Note}
		}
		if change.Action != "edited" || len(change.Discards)+len(change.Notes) > 0 || handover.Edited(before, after, k.edit) {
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

// changeList adds to the changes of components that the new program has.
type changeList struct {
	changes []Change
	byName  map[string]int
}

// of returns a component's change, by its new name, until the next call. One that is not listed yet is kept.
func (l *changeList) of(name string) *Change {
	if l.byName == nil {
		l.byName = map[string]int{}
		for i, change := range l.changes {
			if change.Action != "removed" {
				l.byName[change.Name()] = i
			}
		}
	}
	if _, listed := l.byName[name]; !listed {
		l.byName[name], l.changes = len(l.changes), append(l.changes, Change{Component: name, Action: "kept"})
	}
	return &l.changes[l.byName[name]]
}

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

// coming counts, by new position, the values that are queued for a component or for any before it.
func (b *Metadata) coming(k *carry) []uint64 {
	const many = 1 << 53 // paths that meet again multiply the count
	counts := make([]uint64, len(k.graph.Nodes))
	if !b.View.Mended() {
		return counts
	}
	for c, node := range k.graph.Nodes {
		for edge := range node.edges {
			if from := k.graph.Streams[k.graph.Edges[edge].Stream].Owner; from < c {
				counts[c] = min(counts[c]+counts[from], many)
			}
			if old := k.edges[edge]; old != None {
				counts[c] += b.Flows[b.Graph.Edges[old].Stream].Head - b.Cursors[old]
			}
		}
	}
	return counts
}

func (b *Metadata) noteOutbox(change *Change, k *carry, c int, streams []int, coming []uint64) {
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
	heir := k.graph.Streams[streams[outbox]].Owner
	after := &k.graph.Components[heir]
	unread += coming[heir]
	if keep := after.KeepCount; keep > 0 && (before.KeepCount == 0 || keep < before.KeepCount) {
		change.note(unread-min(unread, keep), fmt.Sprintf("values not yet acknowledged, to keep %d", keep))
	}
	if age := after.KeepFor; age > 0 && (before.KeepFor == 0 || age < before.KeepFor) {
		change.note(unread, fmt.Sprintf("values not yet acknowledged, or those of them that are older than %v", age))
	}
}

func someState(int, string) string { return "its saved state" }
