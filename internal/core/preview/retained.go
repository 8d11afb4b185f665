package preview

import (
	"strings"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// noteReplays names the effects that retained messages may set off, and asks if those may have done so before.
// See journal/bugs/rollback-repeats-a-retained-press.md.
func noteReplays(listed *changeList, k *judge.Carry) {
	g, f, sources := k.Graph, flowOf(k.Graph), map[int][]string{}
	for _, replay := range k.Edit.Replays {
		source, known := g.Index(replay.Source)
		if !known {
			continue
		}
		reached := make([]bool, len(g.Nodes))
		reached[source] = true
		f.spread(reached)
		var effects []string
		for c := range reached {
			if component := &g.Components[c]; reached[c] && component.Edge == shape.Effect {
				effects, sources[c] = append(effects, component.Name), append(sources[c], replay.Source)
			}
		}
		if replay.Again && len(effects) > 0 {
			change := listed.of(replay.Source)
			change.Discards = append(change.Discards, "the record of which retained messages have been read, so that "+strings.Join(someOf(effects), ", ")+" may act on them again")
			change.Notes = append(change.Notes, `to avoid that, deploy it with retained = "ignore", or with renamed_from if it replaces another`)
		}
	}
	for c := range g.Components {
		if len(sources[c]) > 0 {
			change := listed.of(g.Components[c].Name)
			change.Notes = append(change.Notes, "it acts on any retained message that is new to "+strings.Join(someOf(sources[c]), ", "))
		}
	}
}
