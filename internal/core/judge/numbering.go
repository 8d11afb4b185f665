package judge

import (
	"maps"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A reader that resumes after a number acknowledges all up to it, so no number under an output's name
// may come to mean another value.

// keptNumberings bounds the names that are remembered one by one.
const keptNumberings = shape.MaxComponents

// numbering is where an output stood as it gave up its name.
type numbering struct {
	Flow   uint64 `json:"i,omitempty"`
	Head   uint64 `json:"h"`
	Acked  uint64 `json:"a,omitempty"`
	Reused uint64 `json:"u,omitempty"`
	// Inherited is set if that was before a recovery.
	Inherited bool `json:"r,omitempty"`
}

// forgotten is the entry that stands for all names, once there have been too many.
const forgotten = ""

// renumber takes the flows of a deploy's outputs past the numbers that their names have had.
func (b *Metadata) renumber(k *Carry, flows []StreamProgress) {
	if !b.View.HasFormat3Rules() {
		return
	}
	past := map[string]numbering{}
	maps.Copy(past, b.Numberings)
	for c := range b.Graph.Components {
		if name := b.Graph.Components[c].Name; b.Graph.Components[c].Edge == shape.Output {
			flow := &b.Flows[b.Graph.Nodes[c].Outbox]
			past[name] = numbering{Flow: flow.ID, Head: max(flow.Head, past[name].Head), Acked: flow.Acked, Reused: flow.Reused}
		}
	}
	for c := range k.Graph.Components {
		name, outbox := k.Graph.Components[c].Name, k.Graph.Nodes[c].Outbox
		if k.Graph.Components[c].Edge != shape.Output {
			continue
		}
		last, known := past[name]
		if old := k.Numbering[outbox]; !known && old == graph.None {
			last = past[forgotten]
		} else if !known {
			last = numbering{Acked: b.Flows[old].Acked}
		}
		switch flow := &flows[outbox]; {
		case k.Streams[outbox] == graph.None: // its reader is told of what was discarded
			flow.Head = max(flow.Head, last.Head)
			flow.Acked, flow.Dropped = last.Acked, flow.Head
			// The Body that this one was recovered from may have gone on to give the name other values.
			if flow.Reused = last.Reused; !b.View.Ancestor.IsZero() && flow.Reused == 0 && (!known || last.Inherited) {
				flow.Reused = flow.Head + 1
			}
		case flow.ID != last.Flow && flow.Acked < last.Head: // waiting values cannot change their numbers
			flow.Reused = flow.Acked + 1
		}
		if flows[outbox].Head >= last.Head {
			delete(past, name)
		}
	}
	maps.DeleteFunc(past, func(_ string, n numbering) bool { return n.Head == 0 })
	if len(past) > keptNumberings {
		var highest uint64
		for n := range maps.Values(past) {
			highest = max(highest, n.Head)
		}
		past = map[string]numbering{forgotten: {Head: highest, Acked: highest}}
	}
	b.Numberings = past
}

func (k *Carry) recalls() bool { return k.Edit != nil && k.Edit.Recalls }

// DistrustNumbers follows a recovery, since the old Body may have given out numbers past those that this one has.
func (b *Metadata) DistrustNumbers() {
	b.Numberings = maps.Clone(b.Numberings)
	for name, n := range b.Numberings {
		n.Inherited = true
		b.Numberings[name] = n
	}
	for stream := range b.Flows {
		if flow := &b.Flows[stream]; b.Expires(stream) && flow.Reused == 0 {
			flow.Reused = flow.Head + 1
		}
	}
}

// resume acknowledges up to a reader's number, unless that may be of another value than the Body has under it.
// A reader that resumes holds sound numbers from then on. Acknowledgements show nothing, since they may be another's.
func (f *StreamProgress) resume(output string, after uint64) *record.Rejection {
	switch sure := max(f.Reused-1, f.Acked); {
	case f.Reused != 0 && after > sure:
		return record.Reject(record.Invalid, "the numbers of %s past %d may have meant other values before a recovery or a rename; resume after %d", output, sure, sure)
	case after > f.Head:
		return record.Reject(record.Invalid, "%s has had only %d values, not %d", output, f.Head, after)
	}
	f.Acked, f.Reused = max(f.Acked, after), 0
	return nil
}
