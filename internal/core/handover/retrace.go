package handover

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Retrace works out the lineage of the first of some programs that replaced each other before format 3, from
// that of the last. A program that was deployed twice is listed only at its later turn, so a rename or
// a migrate may show after the program that first had its result.
func Retrace(programs [][]shape.Component, last *shape.Lineage) *shape.Lineage {
	type trail struct {
		name         string
		lost, recast bool
	}
	first, trails := programs[0], make([]trail, len(programs[0]))
	for c := range first {
		trails[c].name = first[c].Name
	}
	for i, after := range programs[1:] {
		heirs, claims, taken := map[string]*shape.Component{}, map[string]*shape.Component{}, map[*shape.Component]bool{}
		for c, old := range byAttributes(programs[i], after) {
			if claims[after[c].RenamedFrom] = &after[c]; old != None {
				heirs[programs[i][old].Name] = &after[c]
			}
		}
		for _, t := range trails {
			taken[heirs[t.name]] = taken[heirs[t.name]] || !t.lost
		}
		for c := range trails {
			t := &trails[c]
			heir := heirs[t.name]
			if t.lost {
				if heir = claims[t.name]; taken[heir] {
					heir = nil
				}
			}
			if t.lost = heir == nil; !t.lost {
				t.name, taken[heir] = heir.Name, true
				t.recast = t.recast || heir.Migrate != "" && heir.State != first[c].State
			}
		}
	}
	lineage := &shape.Lineage{Heirs: map[string]string{}, Recast: slices.Clone(last.Recast)}
	for c, t := range trails {
		name, renamed := last.Heirs[t.name]
		if t.lost {
			name = ""
		} else if !renamed {
			name = t.name
		}
		if name != first[c].Name {
			lineage.Heirs[first[c].Name] = name
		}
		if t.recast && name != "" {
			lineage.Recast = append(lineage.Recast, name)
		}
	}
	slices.Sort(lineage.Recast)
	return lineage
}
