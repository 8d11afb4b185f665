package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// maxHandedBytes bounds the keyed state that one deploy hands over. Every holder copies it as it
// applies the deploy, and each new reader takes it in one call.
const maxHandedBytes = 1 << 20

// keyedBytes is the size of the state that c keeps, if it has a present value for each key.
func (b *Metadata) keyedBytes(k *carry, c int) int64 {
	if k.graph.Components[c].Keyed && k.states[c] != None {
		return b.Accounts[k.states[c]].Bytes
	}
	return 0
}

// tooLarge returns the components in a plan whose keys do not fit. The smallest go in first.
func (b *Metadata) tooLarge(k *carry, plan handover.Plan) []int {
	bySize := slices.Sorted(maps.Keys(plan))
	slices.SortStableFunc(bySize, func(c, d int) int { return cmp.Compare(b.keyedBytes(k, c), b.keyedBytes(k, d)) })
	room := int64(maxHandedBytes)
	for i, c := range bySize {
		if room -= b.keyedBytes(k, c); room < 0 {
			return bySize[i:]
		}
	}
	return nil
}

// noteTooLarge makes a deploy ask before it leaves new connections without present values.
func (b *Metadata) noteTooLarge(changes []Change, k *carry, unprimed handover.Plan) []Change {
	var total int64
	for c := range k.states {
		total += b.keyedBytes(k, c)
	}
	if k.edit == nil || total <= maxHandedBytes {
		return changes
	}
	for _, c := range b.tooLarge(k, b.planFor(k, unprimed)) {
		name := b.Graph.Components[k.states[c]].Name
		i := slices.IndexFunc(changes, func(change Change) bool { return change.Component == name && change.Action != "added" })
		if i < 0 {
			i, changes = len(changes), append(changes, Change{Component: name, Action: "edited"})
		}
		changes[i].Discards = append(changes[i].Discards, fmt.Sprintf(
			"the present values that new connections would get (its %d KiB of state stay, but a deploy hands over at most %d KiB)", b.keyedBytes(k, c)>>10, maxHandedBytes>>10))
	}
	return changes
}

func (b *Metadata) planFor(k *carry, unprimed handover.Plan) handover.Plan {
	return b.changeFor(k, unprimed).Plan()
}

func (b *Metadata) changeFor(k *carry, unprimed handover.Plan) handover.Change {
	return handover.Change{Before: b.Graph.Components, After: k.graph.Components, Was: k.components, Edit: k.edit, Unprimed: unprimed}
}

// The queued values that one deploy reads, to tell which keys they are of. A key that is missed is given twice.
const maxQueuedValues, maxQueuedBytes = 1 << 15, 4 << 20

// noteQueuedKeys tells the parts that keyed present values come through which values were queued for them.
func (l *Ledger) noteQueuedKeys(k *carry, plan handover.Plan) {
	keyed, values, bytes := map[int]bool{}, uint64(maxQueuedValues), maxQueuedBytes
	for _, c := range slices.Sorted(maps.Keys(plan)) {
		part, component := plan[c], &k.graph.Components[c]
		keyed[c] = component.Keyed
		for input, link := range component.From {
			keyed[c] = keyed[c] || keyed[link.Component]
			edge := k.edges[k.graph.Nodes[c].In+input]
			if edge == None || !keyed[link.Component] || !part.Busy || component.Presents && !part.New {
				continue
			}
			stream := l.Graph.Edges[edge].Stream
			head, widen := l.Flows[stream].Head, l.widenerTo(stream, k.graph.Components[link.Component].Ports[link.Port].Type)
			var queued []uint64
			for next := max(l.Cursors[edge], head-min(head, values)) + 1; next <= head && bytes > 0; {
				found := l.Read(stream, next, bytes, nil)
				if len(found) == 0 {
					break // the Ledger has failed
				}
				for _, chunk := range found {
					for data := range wire.Each(chunk.From(max(next, chunk.First)).Values) {
						if bytes > 0 && values > 0 {
							queued, values, bytes = append(queued, handover.Fingerprint(widen(data))), values-1, bytes-len(data)
						}
					}
					next = chunk.Last() + 1
				}
			}
			if part.Queued == nil {
				part.Queued = map[int][]uint64{}
			}
			part.Queued[input] = queued
		}
	}
}

// widenerTo converts the values that Read gives of a stream.
func (l *Ledger) widenerTo(stream int, to string) func([]byte) []byte {
	if l.Graph.Streams[stream].Type == to {
		return func(data []byte) []byte { return data }
	}
	widen := l.widener([]narrower{{Type: l.Graph.Streams[stream].Type}}, to)
	return func(data []byte) []byte { return widen(nil, 0, data) }
}

// noteUntimed lists the keys that may lack a timer, after this deploy or one that the component has yet to run under.
func (l *Ledger) noteUntimed(k *carry, plan, unprimed handover.Plan) {
	room := maxHandedBytes
	for c, old := range k.states {
		holding := k.edit.Of(k.graph.Components[c].Name).Holding
		if holding == nil && unprimed[old] != nil {
			holding = unprimed[old].Holding
		}
		if old == None || !holding.Waits() || room <= 0 {
			continue
		}
		if plan[c] == nil {
			plan[c] = &handover.Part{Version: l.Accounts[old].Version}
		}
		plan[c].Holding = holding
		pairs, _ := l.page(l.stateFolder(old, false), []byte(holding.Prefix), room, room)
		for _, pair := range pairs {
			plan[c].Hold(string(pair.Key))
			room -= len(pair.Key) + len(pair.Value)
		}
	}
}
