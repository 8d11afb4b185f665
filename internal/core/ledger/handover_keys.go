package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The queued values that one deploy reads, to tell which keys they are of. Behind more it hands over no key, so it waits, or asks.
const maxQueuedValues, maxQueuedBytes = 1 << 15, 4 << 20

// keyedInput is one that keyed present values come through. Its edge is that of the old program.
type keyedInput struct{ component, input, edge int }

func (in keyedInput) inlet() handover.Inlet {
	return handover.Inlet{Component: in.component, Input: in.input}
}

func keyedInputs(k *judge.Carry, plan handover.Plan) (inputs []keyedInput) {
	keyed := map[int]bool{}
	for _, c := range slices.Sorted(maps.Keys(plan)) {
		component := &k.Graph.Components[c]
		keyed[c] = component.Keyed
		for input, link := range component.From {
			keyed[c] = keyed[c] || keyed[link.Component]
			if edge := k.Edges[k.Graph.Nodes[c].In+input]; edge != graph.None && keyed[link.Component] && (!component.Presents || plan[c].New) {
				inputs = append(inputs, keyedInput{c, input, edge})
			}
		}
	}
	return inputs
}

// queueReader reads queued values for one deploy, until it has no values or bytes left.
type queueReader struct {
	*judge.Metadata
	read   func(stream int, seq uint64, maxBytes int, into []record.Chunk) []record.Chunk
	values uint64
	bytes  int
}

// each reports whether it has visited all that are queued on an edge.
func (q *queueReader) each(edge int, visit func(data []byte)) (all bool) {
	stream, before := q.Graph.Edges[edge].Stream, q.values
	head := q.Flows[stream].Head
	for next := max(q.Cursors[edge], head-min(head, q.values)) + 1; next <= head && q.bytes > 0; {
		found := q.read(stream, next, q.bytes, nil)
		if len(found) == 0 {
			break // the Ledger has failed
		}
		for _, chunk := range found {
			q.values -= min(q.values, max(next, chunk.First)-next) // Those are given up.
			for data := range wire.Each(chunk.From(max(next, chunk.First)).Values) {
				if q.bytes > 0 && q.values > 0 {
					visit(data)
					q.values, q.bytes = q.values-1, q.bytes-len(data)
				}
			}
			next = chunk.Last() + 1
		}
	}
	return before-q.values == head-q.Cursors[edge]
}

// QueuedSince is the first version in which a deploy's record says which keys the queued values are of.
const QueuedSince version.Number = 7

// queuedKeys is the fingerprints of the values that are queued for an input, or of some if they are too many.
type queuedKeys struct {
	all          bool
	fingerprints []uint64
}

// readQueuedKeys reads the values that wait at the inputs which keyed present values come through.
func (l *Ledger) readQueuedKeys(queues *queueReader, k *judge.Carry, plan handover.Plan) map[handover.Inlet]queuedKeys {
	found := map[handover.Inlet]queuedKeys{}
	for _, in := range keyedInputs(k, plan) {
		if !queues.HasWaiting(in.edge) {
			continue
		}
		var keys queuedKeys
		widen := l.widenerTo(k, k.Graph.Edges[k.Graph.Nodes[in.component].In+in.input].Stream)
		keys.all = queues.each(in.edge, func(data []byte) { keys.fingerprints = append(keys.fingerprints, handover.Fingerprint(widen(data))) })
		found[in.inlet()] = keys
	}
	return found
}

// Encode makes the record of a command. It reads the queued values for a deploy, since a replica may be without those.
func (t *Speculative) Encode(command record.Command) []byte {
	if command.Deploy != nil && command.Deploy.Program != nil && t.View.Version >= QueuedSince {
		deploy := *command.Deploy
		deploy.Queued, command.Deploy = appendQueuedKeys(nil, t.queuedKeysFor(&deploy)), &deploy
		deploy.SamePaths = t.keepsPaths(&deploy)
	}
	return t.Metadata.Encode(command)
}

// queuedKeysFor finds none for a deploy that hands over no key, or that follows one which is not saved.
func (t *Speculative) queuedKeysFor(deploy *record.Deploy) map[handover.Inlet]queuedKeys {
	edit := t.EditOf(deploy.Program)
	if !edit.Exact || edit.From != t.View.Program || t.Graph.Hash != t.saved.Graph.Hash || !slices.Contains(t.Behind(), true) {
		return nil
	}
	g, err := graph.Decode(deploy.StoredProgram())
	if err != nil || g.Hash == t.View.Program || !slices.ContainsFunc(g.Components, func(c shape.Component) bool { return c.Keyed }) {
		return nil
	}
	k := t.CarryTo(g, edit)
	return t.saved.readQueuedKeys(t.queues(), k, t.ChangeFor(k, t.saved.unprimedAt(&t.Metadata)).Plan())
}

func (t *Speculative) queues() *queueReader {
	return &queueReader{&t.Metadata, t.Read, maxQueuedValues, maxQueuedBytes}
}

// appendQueuedKeys is never empty.
func appendQueuedKeys(dst []byte, found map[handover.Inlet]queuedKeys) []byte {
	dst = wire.AppendUints(dst, uint64(len(found)))
	byPlace := func(a, b handover.Inlet) int { return cmp.Or(a.Component-b.Component, a.Input-b.Input) }
	for _, in := range slices.SortedFunc(maps.Keys(found), byPlace) {
		keys := found[in]
		dst = wire.AppendBool(wire.AppendUints(dst, uint64(in.Component), uint64(in.Input)), keys.all)
		dst = wire.AppendUints(wire.AppendUints(dst, uint64(len(keys.fingerprints))), keys.fingerprints...)
	}
	return dst
}

func decodeQueuedKeys(encoded []byte) map[handover.Inlet]queuedKeys {
	r, found := wire.NewReader(encoded), map[handover.Inlet]queuedKeys{}
	for n := r.Uint(); n > 0 && r.More(); n-- {
		in, keys := handover.Inlet{Component: r.Small(), Input: r.Small()}, queuedKeys{all: r.Bool()}
		for count := r.Uint(); count > 0 && r.More(); count-- {
			keys.fingerprints = append(keys.fingerprints, r.Uint())
		}
		found[in] = keys
	}
	return found
}

// noteQueuedKeys tells the parts that keyed present values come through which values were queued for them.
func (l *Ledger) noteQueuedKeys(k *judge.Carry, plan handover.Plan) {
	found := decodeQueuedKeys(k.Queued)
	if len(k.Queued) == 0 {
		found = l.readQueuedKeys(&queueReader{&l.Metadata, l.readQueued, maxQueuedValues, maxQueuedBytes}, k, plan)
	}
	for _, in := range keyedInputs(k, plan) {
		part, keys := plan[in.component], found[in.inlet()]
		if !part.Busy {
			continue
		}
		if !keys.all && l.HasWaiting(in.edge) && k.Edit.InTurn {
			part.Unread = append(part.Unread, in.input)
			continue
		}
		if part.Queued == nil {
			part.Queued = map[int][]uint64{}
		}
		part.Queued[in.input] = keys.fingerprints
	}
}

// readQueued is Read for a deploy from before QueuedSince. Only an earlier release can have left its replica without segments.
// If no replica applies it, the disk is being salvaged and they will be given up, so it goes on with the values after them.
func (l *Ledger) readQueued(stream int, seq uint64, maxBytes int, into []record.Chunk) []record.Chunk {
	for _, s := range l.segments {
		if l.ReplicaID == 0 && s.folder() == l.streamFolder(stream) {
			seq = max(seq, s.Through+1)
		}
	}
	return l.Read(stream, seq, maxBytes, into)
}

// Overqueued lists the components, by new position, for which more keyed values are queued than a deploy would read.
func (t *Speculative) Overqueued(k *judge.Carry, plan handover.Plan) (components []int) {
	queues := t.queues()
	for _, in := range keyedInputs(k, plan) {
		if !queues.each(in.edge, func([]byte) {}) {
			components = append(components, in.component)
		}
	}
	return slices.Compact(components)
}

// widenerTo converts the values that Read gives into those of a stream that a deploy keeps.
func (l *Ledger) widenerTo(k *judge.Carry, stream int) func([]byte) []byte {
	from, to := l.regroupedStage(k, stream), k.Graph.Streams[stream].Type
	if from == (record.Stage{Type: to}) {
		return func(data []byte) []byte { return data }
	}
	widen := l.widener([]narrower{{Stage: from}}, to)
	return func(data []byte) []byte { return widen(nil, 0, data) }
}

// noteUntimed notes the components whose keys may lack a timer, after this deploy or one that the component has yet to run under.
func (l *Ledger) noteUntimed(k *judge.Carry, plan, unprimed handover.Plan) {
	room := judge.MaxHandedBytes
	for c, old := range k.States {
		holding := k.Edit.Of(k.Graph.Components[c].Name).Holding
		if holding == nil && unprimed[old] != nil {
			holding = unprimed[old].Holding
		}
		if old == graph.None || !holding.Waits() || room <= 0 && !holding.Unlisted {
			continue
		}
		if plan[c] == nil {
			plan[c] = &handover.Part{Version: l.Accounts[old].Version}
		}
		if plan[c].Holding = holding; holding.Unlisted {
			continue
		}
		pairs, _ := l.page(l.stateFolder(old, false), []byte(holding.Prefix), room, room)
		for _, pair := range pairs {
			plan[c].Hold(string(pair.Key))
			room -= len(pair.Key) + len(pair.Value)
		}
	}
}
