package judge

import (
	"fmt"
	"maps"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// reservedSince is the first language whose deploys give no newcomer the first name of a removed input.
const reservedSince = 6

// firstNamesAfter returns View.FirstNames as a deploy leaves them.
func (b *Metadata) firstNamesAfter(k *Carry) map[string]string {
	if k.Graph.Language < view.FirstNamesSince {
		return b.View.FirstNames
	}
	names, taken := map[string]string{}, map[string]bool{}
	if len(b.View.FirstNames) <= shape.MaxComponents { // A removed input may come back to its senders.
		maps.Copy(names, b.View.FirstNames)
	}
	for old := range b.NewNames(k) {
		delete(names, old)
	}
	var added []string
	for c, old := range k.Components {
		switch input := &k.Graph.Components[c]; {
		case input.Edge != shape.Input:
		case old == graph.None || b.Graph.Components[old].Edge != shape.Input:
			added = append(added, input.Name)
		default:
			first := b.View.FirstName(b.Graph.Components[old].Name)
			names[input.Name], taken[first] = first, true
		}
	}
	reserved := map[string]bool{}
	for _, first := range names {
		reserved[first] = k.Graph.Language >= reservedSince
	}
	for _, name := range added {
		isNew := names[name] == ""
		if isNew {
			names[name] = name
		}
		if taken[names[name]] || isNew && reserved[name] {
			names[name] = fmt.Sprintf("%s#%d", name, b.LastID)
		}
		taken[names[name]] = true
	}
	if maps.DeleteFunc(names, func(name, first string) bool { return name == first }); len(names) == 0 {
		return nil
	}
	return names
}
