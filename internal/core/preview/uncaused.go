package preview

import (
	"bytes"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// An action of format 2 does not say what it was made from, so an edited block could misread it.
// See journal/bugs/upgrade-misreads-waiting-action.md.

// uncausedBytes bounds what is searched of one stream. The oldest values come first.
const uncausedBytes = 1 << 20

// uncaused lists the effects that a deploy edits or retypes while they hold such actions, or their answers.
func uncaused(t *ledger.Speculative, k *judge.Carry) (components []int) {
	for c, old := range k.Components {
		if old == graph.None || !predatesCauses(&t.Metadata, old) || k.Graph.Components[c].Kind != t.Graph.Components[old].Kind {
			continue
		}
		edited := handover.Edited(&t.Graph.Components[old], &k.Graph.Components[c], k.Edit) || !slices.Equal(t.Graph.TypesRead(old), k.Graph.TypesRead(c))
		if edited && lacksCause(t.Saved(), old) {
			components = append(components, c)
		}
	}
	return components
}

// predatesCauses reports whether a component is from before format 3, and of a kind that joins constants to its actions.
func predatesCauses(b *judge.Metadata, c int) bool {
	return b.Graph.Components[c].NeedsCauses() && b.Flows[b.Graph.Nodes[c].Outbox].DutyOrZero().Origin != ""
}

func anyPredatesCauses(b *judge.Metadata) bool {
	for c := range b.Graph.Components {
		if predatesCauses(b, c) {
			return true
		}
	}
	return false
}

// lacksCause reports whether an effect holds a value that shows no cause, as no blob does. A chunk is all of one format.
func lacksCause(l *ledger.Ledger, c int) bool {
	bare := func(values []byte) bool { return !bytes.Contains(values, []byte(shape.CauseMark)) }
	node := l.Graph.Nodes[c]
	for _, stream := range []int{node.Outbox, node.Inbox} {
		if stream != graph.None && l.Gone(stream) < l.Flows[stream].Head &&
			slices.ContainsFunc(l.ReadAsWritten(stream, l.Gone(stream)+1, uncausedBytes, nil), func(chunk record.Chunk) bool { return bare(chunk.Values) }) {
			return true
		}
	}
	return slices.ContainsFunc(l.Doubts, func(d record.Doubt) bool {
		return d.Component == l.Graph.Components[c].Name && bare(l.DoubtValue(node.Outbox, d.Seq))
	})
}
