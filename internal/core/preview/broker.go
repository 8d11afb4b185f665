package preview

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Queued counts the messages that the MQTT broker holds for each input that has any, by the id of its inbox.
type Queued map[uint64]int

// note adds those that a deploy would discard to its changes.
func (q Queued) note(b *judge.Metadata, changes []record.Change, k *judge.Carry) []record.Change {
	for stream := range b.Flows {
		count := q[b.Flows[stream].ID]
		if count == 0 || stream == graph.ErrorStream || slices.Contains(k.Streams, stream) {
			continue
		}
		name := b.Graph.Components[b.Graph.Owner(stream)].Name
		i := slices.IndexFunc(changes, func(c record.Change) bool { return c.Component == name && c.Action != "added" })
		if i < 0 {
			i, changes = len(changes), append(changes, record.Change{Component: name, Action: "edited"})
		}
		changes[i].Discards = append(changes[i].Discards, fmt.Sprintf("%d messages queued at the broker", count))
	}
	return changes
}
