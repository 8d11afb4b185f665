package judge

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Carry maps a new Graph onto the deployed one. Each entry is an old position, or None.
type Carry struct {
	Graph *graph.Graph
	// Edit is nil in a record of format 1, which widens nothing and hands over no present values.
	Edit *shape.Edit
	// Components continue the same one, and States also keep its state.
	Components, States []int
	// Numbering has the same name, so sequence numbers go on; Streams also keep their values.
	Numbering, Streams []int
	// Edges go on from the same cursor. A new twin's start from those of its join.
	Edges []int
	// Queued and SamePaths are those of the deploy's record.
	Queued    []byte
	SamePaths bool
}

func (b *Metadata) CarryTo(g *graph.Graph, edit *shape.Edit) *Carry {
	unmatched := func(n int) []int { return slices.Repeat([]int{graph.None}, n) }
	k := &Carry{
		Graph: g, Edit: edit, Components: handover.Match(b.Graph.Components, g.Components, edit), States: unmatched(len(g.Nodes)),
		Numbering: unmatched(len(g.Streams)), Streams: unmatched(len(g.Streams)),
	}
	k.Numbering[graph.ErrorStream], k.Streams[graph.ErrorStream] = graph.ErrorStream, graph.ErrorStream
	for c, old := range k.Components {
		if old != graph.None {
			k.matchComponent(b, old, c)
		}
	}
	k.matchAllEdges(b.Graph)
	k.crossTwins(b)
	return k
}

func (k *Carry) matchAllEdges(from *graph.Graph) {
	k.Edges = slices.Repeat([]int{graph.None}, len(k.Graph.Edges))
	for c, old := range handover.WithTwins(k.Graph.Components, k.Components) {
		if old != graph.None {
			k.matchEdges(from, old, c)
		}
	}
}

func (k *Carry) matchComponent(b *Metadata, old, c int) {
	from := b.Graph
	before, after := &from.Components[old], &k.Graph.Components[c]
	if handover.KeepsState(before, after, k.Edit) {
		k.States[c] = old
	}
	match := func(oldStream, stream int, alike bool) {
		if oldStream == graph.None || stream == graph.None {
			return
		}
		k.Numbering[stream] = oldStream
		was, is := from.Streams[oldStream].Type, k.Graph.Streams[stream].Type
		gainsCause := stream == k.Graph.Nodes[c].Outbox && was == "string" && after.LineField != ""
		if positions := k.Regrouped(from, c); positions != nil {
			if b.canRegroup(k, c, positions) {
				k.Streams[stream] = oldStream
			}
		} else if alike && (was == is || k.Edit != nil && (gainsCause || handover.Wider(was, is))) {
			k.Streams[stream] = oldStream
		}
	}
	for p, port := range after.Ports {
		match(from.Port(before.Name, port.Name), k.Graph.Nodes[c].Out+p, true)
	}
	match(from.Nodes[old].Inbox, k.Graph.Nodes[c].Inbox, before.Kind == after.Kind)
	match(from.Nodes[old].Outbox, k.Graph.Nodes[c].Outbox, before.Kind == after.Kind)
}

func (k *Carry) matchEdges(from *graph.Graph, old, c int) {
	// A block that gains or loses its pairer hands its connections to that, or takes them back.
	moves := isPaired(from, old) != isPaired(k.Graph, c)
	if before, after := from.Nodes[old], k.Graph.Nodes[c]; !moves && before.Ins == 1 && after.Ins == 1 { // as most have
		if k.Streams[k.Graph.Edges[after.In].Stream] == from.Edges[before.In].Stream {
			k.Edges[after.In] = before.In
		}
		return
	}
	byStream := map[int][]int{}
	for _, edge := range edgesOf(from, old, moves) {
		byStream[from.Edges[edge].Stream] = append(byStream[from.Edges[edge].Stream], edge)
	}
	for _, edge := range edgesOf(k.Graph, c, moves) {
		stream := k.Streams[k.Graph.Edges[edge].Stream]
		if candidates := byStream[stream]; len(candidates) > 0 {
			k.Edges[edge], byStream[stream] = candidates[0], candidates[1:]
		}
	}
}

// Heirs gives, for each old position, the new one that carries it on, or None.
func Heirs(positions []int, count int) []int {
	next := slices.Repeat([]int{graph.None}, count)
	for position, old := range positions {
		if old != graph.None {
			next[old] = position
		}
	}
	return next
}

// StageBefore returns the stage from which a deploy widens the values of a stream that it keeps.
func (b *Metadata) StageBefore(k *Carry, stream int) record.Stage {
	stage := record.Stage{Type: b.Graph.Streams[k.Streams[stream]].Type}
	if k.Graph.IsInbox(stream) {
		stage.Fill = k.Edit.Of(k.Graph.Components[k.Graph.Owner(stream)].Name).Fill
	}
	return stage
}

// EditOf returns a program's Edit. One that comes without converts no state.
func (b *Metadata) EditOf(program *shape.Program) *shape.Edit {
	return cmp.Or(program.Edit, &shape.Edit{From: b.View.Program})
}

func (b *Metadata) deploy(next *view.View, deploy *record.Deploy, program []byte) ([]record.Change, *record.Rejection) {
	g, err := graph.Decode(program)
	if err != nil || g.Hash != deploy.Hash {
		return nil, record.Reject(record.Invalid, "the program cannot be deployed: %v", cmp.Or[error](err, record.ErrMalformed))
	}
	if rejection := b.requireVersion(g.Language); rejection != nil {
		return nil, rejection
	}
	if g.Hash == next.Program {
		return nil, nil
	}
	if deploy.Edit != nil && deploy.Edit.From != next.Program {
		return nil, record.ErrOvertaken
	}
	k := b.CarryTo(g, deploy.Edit)
	changes := b.NoteTooLarge(b.Changes(k, SomeState), k, nil)
	if rejection := Unconfirmed(changes, deploy); rejection != nil {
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
	next.FirstNames, next.Tokens = b.firstNamesAfter(k), b.tokensAfter(k)
	k.Queued, k.SamePaths = deploy.Queued, deploy.SamePaths
	b.reshape(k, program)
	if g.HearsTroubles == nil {
		b.Told = nil
	}
	b.HandedOver = deploy.Edit != nil
	next.Program, b.Void = g.Hash, true
	next.Held = next.Held || next.Recovery != nil && g.TouchesWorld()
	return changes, nil
}

// Unconfirmed rejects a deploy whose Discard lacks a component that would lose something.
func Unconfirmed(changes []record.Change, deploy *record.Deploy) *record.Rejection {
	var names []string
	for _, change := range changes {
		if len(change.Discards) > 0 && !slices.Contains(deploy.Discard, change.Component) {
			names = append(names, change.Component)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return record.Reject(record.Invalid, "the deploy would discard saved data of %s", strings.Join(names, ", "))
}

// reshape moves the Metadata onto the new Graph.
func (b *Metadata) reshape(k *Carry, program []byte) {
	b.shelf.Leave(k)
	accounts, held := make([]ComponentProgress, len(k.States)), make([]int64, len(k.States))
	for c, old := range k.States {
		if old == graph.None {
			accounts[c].ID = b.newID()
			continue
		}
		accounts[c] = b.Accounts[old]
		accounts[c].Added = b.added(old)
		held[c] = b.Unpassed(old) - accounts[c].Unmet
		accounts[c].Begun = accounts[c].Begun && !handover.Edited(&b.Graph.Components[old], &k.Graph.Components[c], k.Edit)
		accounts[c].Converted = accounts[c].Converted || k.Edit.Of(k.Graph.Components[c].Name).Converted
	}
	flows := make([]StreamProgress, len(k.Streams))
	for stream, old := range k.Streams {
		if old != graph.None {
			flows[stream] = b.Flows[old]
			// What an earlier keep setting let go stays gone under a more generous one.
			switch {
			case !b.Graph.IsOutbox(old):
			case b.View.HasFormat3Rules():
				flows[stream].Dropped = b.Gone(old)
			default:
				flows[stream].Acked = b.Gone(old)
			}
			continue
		}
		flows[stream].ID = b.newID()
		if named := k.Numbering[stream]; named != graph.None {
			head := b.Flows[named].Head
			flows[stream].Head, flows[stream].Acked, flows[stream].Claimed = head, head, head
			flows[stream].FromOutside = k.Graph.IsInbox(stream) && k.Graph.IsBrokers(stream) && !b.Graph.IsBrokers(named) &&
				k.Graph.Components[k.Graph.Owner(stream)].Kind == b.Graph.Components[b.Graph.Owner(named)].Kind
		}
	}
	b.renumber(k, flows)
	b.expectNarrowAnswers(k, flows)
	b.noteMakers(k, flows)
	cursors := make([]uint64, len(k.Edges))
	for edge, old := range k.Edges {
		cursors[edge] = flows[k.Graph.Edges[edge].Stream].Head
		if old != graph.None {
			cursors[edge] = b.Cursors[old]
		}
	}
	if b.rename(k); b.View.HasFormat3Rules() {
		b.retypeDigests(k)
		b.PathsFrom, b.Deployed, b.FormerBranches = b.carryPaths(k), b.Now(), b.carryBranches(k)
	}
	b.Doubts = slices.DeleteFunc(b.Doubts, func(d record.Doubt) bool {
		outbox := k.Graph.Outbox(d.Component)
		return outbox == graph.None || k.Streams[outbox] == graph.None
	})
	b.Graph, b.Accounts, b.Flows, b.Cursors, b.Skimmed = k.Graph, accounts, flows, cursors, b.carrySkims(k)
	if b.View.HasFormat3Rules() {
		for c := range accounts {
			accounts[c].Unmet = b.Unpassed(c) - held[c]
		}
	}
	b.shelf.Reshape(program, k.Streams)
}

// rename moves what is listed under a component's name to its new one.
func (b *Metadata) rename(k *Carry) {
	names := b.NewNames(k)
	if b.View.HasFormat3Rules() {
		b.Doubts = slices.DeleteFunc(b.Doubts, func(d record.Doubt) bool { return names[d.Component] == "" }) // another may get its name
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
			if k.Edit != nil && k.Edit.Spends && b.poolOf(sender.Name) == LastingPool { // a rollback may bring its input back
				b.SpentNames = append(b.SpentNames, NameHash(sender.Input, sender.Name)...)
			}
			delete(b.Senders, id)
		}
	}
	b.renameRegisters(names, renamed)
	for _, sender := range b.Senders {
		sender.Input = cmp.Or(names[sender.Input], sender.Input)
	}
}

// NewNames maps the name of each component that a deploy keeps to the one that it gets.
func (b *Metadata) NewNames(k *Carry) map[string]string {
	names := map[string]string{}
	for c, old := range k.Components {
		if old != graph.None {
			names[b.Graph.Components[old].Name] = k.Graph.Components[c].Name
		}
	}
	return names
}

// moveTroubles keeps what the owner has yet to see with the components that get these names.
func (b *Metadata) moveTroubles(names map[string]string) {
	b.Stalls = slices.DeleteFunc(b.Stalls, func(stall record.Trouble) bool { return names[stall.Component] == "" })
	for i := range b.Stalls {
		b.Stalls[i].Component = names[b.Stalls[i].Component]
	}
	for i := range b.Losses {
		b.Losses[i].Component = cmp.Or(names[b.Losses[i].Component], b.Losses[i].Component)
	}
	b.Failing, b.SummedLosses, b.Unread = renamed(b.Failing, names), renamed(b.SummedLosses, names), UnreadFailures{}
}

func renamed(troubles record.Troubles, names map[string]string) (list record.Troubles) {
	for _, t := range troubles {
		t.Component = cmp.Or(names[t.Component], t.Component)
		list = list.Add(t)
	}
	return list
}
