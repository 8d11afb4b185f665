package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// carry maps a new Graph onto the deployed one. Each entry is an old position, or None.
type carry struct {
	graph *Graph
	// components have the same name, and states also the same kind and layout.
	components, states []int
	// numbering has the same name, so sequence numbers go on; streams also keep their values.
	numbering, streams []int
	edges              []int
}

func (b *Books) carryTo(g *Graph) *carry {
	unmatched := func(n int) []int { return slices.Repeat([]int{None}, n) }
	k := &carry{
		graph: g, components: unmatched(len(g.Nodes)), states: unmatched(len(g.Nodes)),
		numbering: unmatched(len(g.Streams)), streams: unmatched(len(g.Streams)), edges: unmatched(len(g.Edges)),
	}
	k.numbering[ErrorStream], k.streams[ErrorStream] = ErrorStream, ErrorStream
	for c := range g.Components {
		if old, ok := b.Graph.Index(g.Components[c].Name); ok {
			k.matchComponent(b.Graph, old, c)
		}
	}
	for c, old := range k.components {
		if old != None {
			k.matchEdges(b.Graph, old, c)
		}
	}
	return k
}

func (k *carry) matchComponent(from *Graph, old, c int) {
	before, after := &from.Components[old], &k.graph.Components[c]
	k.components[c] = old
	if before.Kind == after.Kind && before.State == after.State {
		k.states[c] = old
	}
	match := func(oldStream, stream int, alike bool) {
		if oldStream == None || stream == None {
			return
		}
		k.numbering[stream] = oldStream
		if alike && from.Streams[oldStream].Type == k.graph.Streams[stream].Type {
			k.streams[stream] = oldStream
		}
	}
	for p, port := range after.Ports {
		match(from.Port(before.Name, port.Name), k.graph.Nodes[c].Out+p, true)
	}
	match(from.Nodes[old].Inbox, k.graph.Nodes[c].Inbox, before.Kind == after.Kind)
	match(from.Nodes[old].Outbox, k.graph.Nodes[c].Outbox, before.Kind == after.Kind)
}

func (k *carry) matchEdges(from *Graph, old, c int) {
	byStream := map[int][]int{}
	for edge := range from.Nodes[old].edges {
		byStream[from.Edges[edge].Stream] = append(byStream[from.Edges[edge].Stream], edge)
	}
	for edge := range k.graph.Nodes[c].edges {
		stream := k.streams[k.graph.Edges[edge].Stream]
		if candidates := byStream[stream]; len(candidates) > 0 {
			k.edges[edge], byStream[stream] = candidates[0], candidates[1:]
		}
	}
}

func (n Node) edges(yield func(edge int) bool) {
	for edge := n.In; edge < n.In+n.Ins && yield(edge); edge++ {
	}
}

// taken says, for each old position, whether anything carries it on.
func taken(positions []int, count int) []bool {
	kept := make([]bool, count)
	for _, old := range positions {
		if old != None {
			kept[old] = true
		}
	}
	return kept
}

// Preview says what deploying a program would change.
func (b *Books) Preview(program *shape.Program) ([]Change, error) {
	g, err := DecodeGraph(EncodeProgram(program))
	if err != nil {
		return nil, err
	}
	return b.changes(b.carryTo(g)), nil
}

func (b *Books) changes(k *carry) []Change {
	states, streams, edges := taken(k.states, len(b.Accounts)), taken(k.streams, len(b.Flows)), taken(k.edges, len(b.Cursors))
	var changes []Change
	for old := range b.Graph.Components {
		before := &b.Graph.Components[old]
		change := Change{Component: before.Name, Action: "edited", Discards: b.discards(old, states, streams, edges)}
		c, stays := k.graph.Index(before.Name)
		if !stays {
			change.Action = "removed"
		}
		if !stays || len(change.Discards) > 0 || edited(before, &k.graph.Components[c]) {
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

func edited(before, after *shape.Component) bool {
	return before.Kind != after.Kind || before.Config != after.Config || before.State != after.State ||
		before.Inbox != after.Inbox || before.Outbox != after.Outbox || before.Edge != after.Edge
}

// discards describes the saved data of one deployed component that nothing carries on.
func (b *Books) discards(c int, states, streams, edges []bool) []string {
	var list []string
	note := func(count int64, what string) {
		if count > 0 {
			list = append(list, fmt.Sprintf("%d %s", count, what))
		}
	}
	if !states[c] {
		note(b.Accounts[c].Bytes, "bytes of state")
		note(b.Accounts[c].Timers, "timers")
	}
	node := b.Graph.Nodes[c]
	for edge := range node.edges {
		if stream := b.Graph.Edges[edge].Stream; !edges[edge] {
			from := b.Graph.Components[b.Graph.Streams[stream].Owner].Name
			note(int64(b.Flows[stream].Head-b.Cursors[edge]), "values queued from "+from)
		}
	}
	if node.Outbox != None && !streams[node.Outbox] {
		note(int64(b.Flows[node.Outbox].Head-b.floor(node.Outbox)), "values not yet acknowledged")
		var doubts int64
		for _, doubt := range b.Doubts {
			if doubt.Component == b.Graph.Components[c].Name {
				doubts++
			}
		}
		note(doubts, "values in doubt")
	}
	return list
}

func (b *Books) deploy(next *View, deploy *Deploy, program []byte) ([]Change, *Rejection) {
	g, err := DecodeGraph(program)
	if err != nil || g.Hash != deploy.Hash {
		return nil, reject(Invalid, "the program cannot be deployed: %v", cmp.Or[error](err, errMalformed))
	}
	if g.Hash == next.Program {
		return nil, nil
	}
	k := b.carryTo(g)
	changes := b.changes(k)
	var unconfirmed []string
	for _, change := range changes {
		if len(change.Discards) > 0 && !slices.Contains(deploy.Discard, change.Component) {
			unconfirmed = append(unconfirmed, change.Component)
		}
	}
	if len(unconfirmed) > 0 {
		return changes, reject(Invalid, "the deploy would discard saved data of %s", strings.Join(unconfirmed, ", "))
	}
	next.Tenures = maps.Clone(next.Tenures)
	for _, change := range changes {
		if _, held := next.Tenures[change.Component]; held {
			old, _ := b.Graph.Index(change.Component)
			b.endTenure(next, old)
		}
	}
	b.reshape(k, program)
	next.Program, b.Void = g.Hash, true
	return changes, nil
}

// reshape moves the Books onto the new Graph.
func (b *Books) reshape(k *carry, program []byte) {
	dropped := b.droppedFolders(k)
	accounts := make([]Account, len(k.states))
	for c, old := range k.states {
		if old == None {
			accounts[c].ID = b.newID()
			continue
		}
		accounts[c] = b.Accounts[old]
		accounts[c].Begun = accounts[c].Begun && !edited(&b.Graph.Components[old], &k.graph.Components[c])
	}
	flows := make([]Flow, len(k.streams))
	for stream, old := range k.streams {
		if old != None {
			flows[stream] = b.Flows[old]
			// What an earlier keep setting let go stays gone under a more generous one.
			if b.Graph.IsOutbox(old) {
				flows[stream].Acked = b.floor(old)
			}
			continue
		}
		flows[stream].ID = b.newID()
		if named := k.numbering[stream]; named != None {
			head := b.Flows[named].Head
			flows[stream].Head, flows[stream].Acked, flows[stream].Claimed = head, head, head
		}
	}
	cursors := make([]uint64, len(k.edges))
	for edge, old := range k.edges {
		cursors[edge] = flows[k.graph.Edges[edge].Stream].Head
		if old != None {
			cursors[edge] = b.Cursors[old]
		}
	}
	b.Doubts = slices.DeleteFunc(b.Doubts, func(d Doubt) bool {
		outbox := k.graph.Outbox(d.Component)
		return outbox == None || k.streams[outbox] == None
	})
	b.Graph, b.Accounts, b.Flows, b.Cursors = k.graph, accounts, flows, cursors
	b.shelf.reshape(program, k.streams, dropped)
}

func (b *Books) droppedFolders(k *carry) []folder {
	var dropped []folder
	for c, kept := range taken(k.states, len(b.Accounts)) {
		if !kept && (b.Graph.Components[c].State != "" || b.Accounts[c].Timers > 0) {
			dropped = append(dropped, b.stateFolder(c, false), b.stateFolder(c, true))
		}
	}
	for stream, kept := range taken(k.streams, len(b.Flows)) {
		if flow := b.Flows[stream]; !kept && flow.Head > 0 {
			dropped = append(dropped, folder{chunkKeys, flow.ID}, folder{doubtKeys, flow.ID})
		}
	}
	return dropped
}
