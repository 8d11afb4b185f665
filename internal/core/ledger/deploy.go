package ledger

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// carry maps a new Graph onto the deployed one. Each entry is an old position, or None.
type carry struct {
	graph *Graph
	// edit is nil in a record of format 1, which widens nothing and hands over no present values.
	edit *shape.Edit
	// components continue the same one, and states also keep its state.
	components, states []int
	// numbering has the same name, so sequence numbers go on; streams also keep their values.
	numbering, streams []int
	edges              []int
}

func (b *Metadata) carryTo(g *Graph, edit *shape.Edit) *carry {
	unmatched := func(n int) []int { return slices.Repeat([]int{None}, n) }
	k := &carry{
		graph: g, edit: edit, components: handover.Match(b.Graph.Components, g.Components, edit), states: unmatched(len(g.Nodes)),
		numbering: unmatched(len(g.Streams)), streams: unmatched(len(g.Streams)), edges: unmatched(len(g.Edges)),
	}
	k.numbering[ErrorStream], k.streams[ErrorStream] = ErrorStream, ErrorStream
	for c, old := range k.components {
		if old != None {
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
	if handover.KeepsState(before, after, k.edit) {
		k.states[c] = old
	}
	match := func(oldStream, stream int, alike bool) {
		if oldStream == None || stream == None {
			return
		}
		k.numbering[stream] = oldStream
		was, is := from.Streams[oldStream].Type, k.graph.Streams[stream].Type
		gainsCause := stream == k.graph.Nodes[c].Outbox && was == "string" && after.HandsLines()
		if alike && (was == is || k.edit != nil && (gainsCause || handover.Wider(was, is))) {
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

// heirs gives, for each old position, the new one that carries it on, or None.
func heirs(positions []int, count int) []int {
	next := slices.Repeat([]int{None}, count)
	for position, old := range positions {
		if old != None {
			next[old] = position
		}
	}
	return next
}

// ErrOvertaken rejects a deploy whose Edit is for a program that is no longer deployed.
var ErrOvertaken = reject(Invalid, "another deploy came first; try again")

// editOf returns a program's Edit. One that comes without converts no state.
func (b *Metadata) editOf(program *shape.Program) *shape.Edit {
	return cmp.Or(program.Edit, &shape.Edit{From: b.View.Program})
}

func (b *Metadata) deploy(next *View, deploy *Deploy, program []byte) ([]Change, *Rejection) {
	g, err := DecodeGraph(program)
	if err != nil || g.Hash != deploy.Hash {
		return nil, reject(Invalid, "the program cannot be deployed: %v", cmp.Or[error](err, errMalformed))
	}
	if g.Hash == next.Program {
		return nil, nil
	}
	if deploy.Edit != nil && deploy.Edit.From != next.Program {
		return nil, ErrOvertaken
	}
	k := b.carryTo(g, deploy.Edit)
	changes := b.noteTooLarge(b.changes(k, someState), k, nil)
	if rejection := unconfirmed(changes, deploy); rejection != nil {
		return changes, rejection
	}
	next.Tenures = maps.Clone(next.Tenures)
	for _, change := range changes {
		if _, held := next.Tenures[change.Component]; held {
			old, _ := b.Graph.Index(change.Component)
			b.relieve(next, old)
		}
	}
	b.relieveRetyped(next, k)
	b.reshape(k, program)
	b.HandedOver = deploy.Edit != nil
	next.Program, b.Void = g.Hash, true
	next.Held = next.Held || next.Recovery != nil && g.touchesWorld()
	return changes, nil
}

// unconfirmed rejects a deploy whose Discard lacks a component that would lose something.
func unconfirmed(changes []Change, deploy *Deploy) *Rejection {
	var names []string
	for _, change := range changes {
		if len(change.Discards) > 0 && !slices.Contains(deploy.Discard, change.Component) {
			names = append(names, change.Component)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return reject(Invalid, "the deploy would discard saved data of %s", strings.Join(names, ", "))
}

// reshape moves the Metadata onto the new Graph.
func (b *Metadata) reshape(k *carry, program []byte) {
	b.shelf.leave(k)
	dropped := b.droppedFolders(k)
	accounts, held := make([]Account, len(k.states)), make([]int64, len(k.states))
	for c, old := range k.states {
		if old == None {
			accounts[c].ID = b.newID()
			continue
		}
		accounts[c] = b.Accounts[old]
		accounts[c].Added = b.added(old)
		held[c] = b.unpassed(old) - accounts[c].Unmet
		accounts[c].Begun = accounts[c].Begun && !handover.Edited(&b.Graph.Components[old], &k.graph.Components[c], k.edit)
		accounts[c].Converted = accounts[c].Converted || k.edit.Of(k.graph.Components[c].Name).Converted
	}
	flows := make([]Flow, len(k.streams))
	for stream, old := range k.streams {
		if old != None {
			flows[stream] = b.Flows[old]
			// What an earlier keep setting let go stays gone under a more generous one.
			switch {
			case !b.Graph.IsOutbox(old):
			case b.View.Mended():
				flows[stream].Dropped = b.floor(old)
			default:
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
	b.renumber(k, flows)
	cursors := make([]uint64, len(k.edges))
	for edge, old := range k.edges {
		cursors[edge] = flows[k.graph.Edges[edge].Stream].Head
		if old != None {
			cursors[edge] = b.Cursors[old]
		}
	}
	if b.rename(k); b.View.Mended() {
		b.retypeDigests(k)
		b.Deployed, b.FormerBranches = b.noteTime(), b.carryBranches(k)
	}
	b.Doubts = slices.DeleteFunc(b.Doubts, func(d Doubt) bool {
		outbox := k.graph.Outbox(d.Component)
		return outbox == None || k.streams[outbox] == None
	})
	b.Graph, b.Accounts, b.Flows, b.Cursors = k.graph, accounts, flows, cursors
	if b.View.Mended() {
		for c := range accounts {
			accounts[c].Unmet = b.unpassed(c) - held[c]
		}
	}
	b.shelf.reshape(program, k.streams, dropped)
}

// rename moves what is listed under a component's name to its new one.
func (b *Metadata) rename(k *carry) {
	names := b.newNames(k)
	if b.View.Mended() {
		b.Doubts = slices.DeleteFunc(b.Doubts, func(d Doubt) bool { return names[d.Component] == "" }) // another may get its name
		b.moveSpentNames(names)
		b.moveTroubles(names)
	}
	for i := range b.Doubts {
		b.Doubts[i].Component = cmp.Or(names[b.Doubts[i].Component], b.Doubts[i].Component)
	}
	// A sender that was left over from an earlier input of the new name would have a twin.
	renamed := map[string]bool{}
	for old, name := range names {
		renamed[name] = name != old
	}
	for _, id := range slices.Sorted(maps.Keys(b.Senders)) {
		if sender := b.Senders[id]; renamed[sender.Input] && names[sender.Input] == "" {
			if k.edit != nil && k.edit.Spends && b.poolOf(sender.Name) == lastingPool { // a rollback may bring its input back
				b.SpentNames = append(b.SpentNames, nameHash(sender.Input, sender.Name)...)
			}
			delete(b.Senders, id)
		}
	}
	for _, sender := range b.Senders {
		sender.Input = cmp.Or(names[sender.Input], sender.Input)
	}
}

func (b *Metadata) droppedFolders(k *carry) []folder {
	var dropped []folder
	for c, heir := range heirs(k.states, len(b.Accounts)) {
		if heir == None && (b.Graph.Components[c].State != "" || b.Accounts[c].Timers > 0) {
			dropped = append(dropped, b.stateFolder(c, false), b.stateFolder(c, true), folder{layoutKeys, b.Accounts[c].ID})
		}
	}
	for stream, heir := range heirs(k.streams, len(b.Flows)) {
		if flow := b.Flows[stream]; heir == None && flow.Head > 0 {
			dropped = append(dropped, folder{chunkKeys, flow.ID}, folder{doubtKeys, flow.ID})
		}
	}
	return dropped
}
