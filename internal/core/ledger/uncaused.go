package ledger

import (
	"bytes"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// An action of format 2 does not say what it was made from, so an edited block could misread it.
// See journal/bugs/upgrade-misreads-waiting-action.md.

// uncausedBytes bounds what is searched of one stream. The oldest values come first.
const uncausedBytes = 1 << 20

// uncaused lists the effects that a deploy edits or retypes while they hold such actions, or their answers.
func (t *Speculative) uncaused(k *carry) (components []int) {
	for c, old := range k.components {
		if old == None || !t.predatesCauses(old) || k.graph.Components[c].Kind != t.Graph.Components[old].Kind {
			continue
		}
		edited := handover.Edited(&t.Graph.Components[old], &k.graph.Components[c], k.edit) || !slices.Equal(t.Graph.typesRead(old), k.graph.typesRead(c))
		if edited && t.saved.lacksCause(old) {
			components = append(components, c)
		}
	}
	return components
}

// predatesCauses reports whether a component is from before format 3, and of a kind that joins constants to its actions.
func (b *Metadata) predatesCauses(c int) bool {
	return b.Graph.Components[c].NeedsCauses() && b.Flows[b.Graph.Nodes[c].Outbox].duty().Origin != ""
}

func (b *Metadata) anyPredatesCauses() bool {
	for c := range b.Graph.Components {
		if b.predatesCauses(c) {
			return true
		}
	}
	return false
}

// lacksCause reports whether an effect holds a value that shows no cause, as no blob does. A chunk is all of one format.
func (l *Ledger) lacksCause(c int) bool {
	bare := func(values []byte) bool { return !bytes.Contains(values, []byte(shape.CauseMark)) }
	node := l.Graph.Nodes[c]
	for _, stream := range []int{node.Outbox, node.Inbox} {
		if stream != None && l.floor(stream) < l.Flows[stream].Head &&
			slices.ContainsFunc(l.readAsWritten(stream, l.floor(stream)+1, uncausedBytes, nil), func(chunk Chunk) bool { return bare(chunk.Values) }) {
			return true
		}
	}
	return slices.ContainsFunc(l.Doubts, func(d Doubt) bool {
		return d.Component == l.Graph.Components[c].Name && bare(l.doubtValue(node.Outbox, d.Seq))
	})
}
