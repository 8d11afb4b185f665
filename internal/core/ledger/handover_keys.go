package ledger

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The queued values that one deploy reads, to tell which keys they are of. Behind more it hands over no key, so it waits, or asks.
const maxQueuedValues, maxQueuedBytes = 1 << 15, 4 << 20

// keyedInput is one that keyed present values come through. Its edge is that of the old program.
type keyedInput struct{ component, input, edge int }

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

// noteQueuedKeys tells the parts that keyed present values come through which values were queued for them.
func (l *Ledger) noteQueuedKeys(k *judge.Carry, plan handover.Plan) {
	queues := queueReader{&l.Metadata, l.Read, maxQueuedValues, maxQueuedBytes}
	for _, in := range keyedInputs(k, plan) {
		part := plan[in.component]
		if !part.Busy {
			continue
		}
		var queued []uint64
		widen := l.widenerTo(k, k.Graph.Edges[k.Graph.Nodes[in.component].In+in.input].Stream)
		all := queues.each(in.edge, func(data []byte) { queued = append(queued, handover.Fingerprint(widen(data))) })
		if !all && k.Edit.InTurn {
			part.Unread = append(part.Unread, in.input)
			continue
		}
		if part.Queued == nil {
			part.Queued = map[int][]uint64{}
		}
		part.Queued[in.input] = queued
	}
}

// Overqueued lists the components, by new position, for which more keyed values are queued than a deploy would read.
func (t *Speculative) Overqueued(k *judge.Carry, plan handover.Plan) (components []int) {
	queues := queueReader{&t.Metadata, t.Read, maxQueuedValues, maxQueuedBytes}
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
