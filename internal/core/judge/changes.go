package judge

import (
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Changes lists what a deploy does. state describes the saved state of a component that loses it.
func (b *Metadata) Changes(k *Carry, state func(c int, of string) string) []record.Change {
	states, streams, edges := Heirs(k.States, len(b.Accounts)), Heirs(k.Streams, len(b.Flows)), Heirs(k.NeededEdges(), len(b.Cursors))
	var changes []record.Change
	coming := b.coming(k)
	for old, c := range Heirs(k.Components, len(b.Accounts)) {
		before := &b.Graph.Components[old]
		change, after := record.Change{Component: before.Name, Action: "edited"}, before
		if c == graph.None {
			change.Action = "removed"
		} else if after = &k.Graph.Components[c]; after.Name != before.Name {
			change.Action, change.To = "renamed", after.Name
		}
		edit := k.Edit.Of(after.Name)
		if account := b.Accounts[old]; states[old] == graph.None && account.Bytes > 0 && (c == graph.None || !edit.Void) && !before.Copies && !edit.Spent {
			change.Discards = []string{state(old, edit.Type)}
		}
		if states[old] == graph.None {
			// A standard source's bookmark goes with its state, or only serves to report gaps.
			if b.Accounts[old].Bookmark != "" && before.KindNeed() != "" && b.View.HasFormat3Rules() {
				change.Discards = append(change.Discards, "its bookmark")
			}
			noteDiscard(&change, uint64(b.Accounts[old].Timers), "timers")
		}
		if bytes := b.Accounts[old].Bytes; before.History && bytes > 0 && states[old] == graph.None {
			change.Discards = historyDiscards(before, nil, bytes)
		} else if before.History && bytes > 0 {
			change.Discards = historyDiscards(before, after, bytes)
		}
		b.noteQueued(&change, old, edges)
		b.noteOutbox(&change, k, old, streams, coming)
		if before.Shown {
			change.Discards = nil
		}
		if edit.Note != "" && b.Accounts[old].Bytes > 0 {
			change.Notes = []string{edit.Note}
		}
		if change.Action != "edited" || len(change.Discards)+len(change.Notes) > 0 || handover.Edited(before, after, k.Edit) {
			changes = append(changes, change)
		}
	}
	for c, old := range k.Components {
		if old == graph.None {
			changes = append(changes, record.Change{Component: k.Graph.Components[c].Name, Action: "added"})
		}
	}
	return changes
}

func noteDiscard(c *record.Change, count uint64, what string) {
	if count > 0 {
		c.Discards = append(c.Discards, fmt.Sprintf("%d %s", count, what))
	}
}

func (b *Metadata) noteQueued(change *record.Change, c int, edges []int) {
	node := b.Graph.Nodes[c]
	variables := node.In + node.Ins - len(b.Graph.Components[c].Variables()) // The changes of one that is no longer read are no loss.
	for edge := range node.Edges {
		if stream := b.Graph.Edges[edge].Stream; edges[edge] == graph.None && edge < variables {
			noteDiscard(change, b.Flows[stream].Head-b.Cursors[edge], "values queued from "+b.Graph.Components[b.Graph.Streams[stream].Owner].Name)
		}
	}
}

// coming counts, by new position, the values that are queued for a component or for any before it.
func (b *Metadata) coming(k *Carry) []uint64 {
	const many = 1 << 53 // paths that meet again multiply the count
	counts := make([]uint64, len(k.Graph.Nodes))
	if !b.View.HasFormat3Rules() {
		return counts
	}
	for c, node := range k.Graph.Nodes {
		for edge := range node.Edges {
			if from := k.Graph.Streams[k.Graph.Edges[edge].Stream].Owner; from < c {
				counts[c] = min(counts[c]+counts[from], many)
			}
			if old := k.Edges[edge]; old != graph.None {
				counts[c] += b.Flows[b.Graph.Edges[old].Stream].Head - b.Cursors[old]
			}
		}
	}
	return counts
}

func (b *Metadata) noteOutbox(change *record.Change, k *Carry, c int, streams []int, coming []uint64) {
	before, outbox := &b.Graph.Components[c], b.Graph.Nodes[c].Outbox
	if outbox == graph.None {
		return
	}
	unread := b.Flows[outbox].Head - b.Gone(outbox)
	if streams[outbox] == graph.None {
		var doubts uint64
		for _, doubt := range b.Doubts {
			if doubt.Component == before.Name {
				doubts++
			}
		}
		noteDiscard(change, unread, "values not yet acknowledged")
		noteDiscard(change, doubts, "values in doubt")
		return
	}
	if k.Edit == nil || before.Edge == shape.Effect {
		return
	}
	heir := k.Graph.Streams[streams[outbox]].Owner
	after := &k.Graph.Components[heir]
	unread += coming[heir]
	if keep := after.KeepCount; keep > 0 && (before.KeepCount == 0 || keep < before.KeepCount) {
		noteDiscard(change, unread-min(unread, keep), fmt.Sprintf("values not yet acknowledged, to keep %d", keep))
	}
	if age := after.KeepFor; age > 0 && (before.KeepFor == 0 || age < before.KeepFor) {
		noteDiscard(change, unread, fmt.Sprintf("values not yet acknowledged, or those of them that are older than %v", age))
	}
}

func SomeState(int, string) string { return "its saved state" }
