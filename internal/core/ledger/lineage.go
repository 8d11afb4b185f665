package ledger

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// lineages holds, by the hash of an archived program, what the deploys since have done to its components.
var lineages = folder{programKeys, 2}

// LineageOf returns nil for a program that was replaced before format 3, or is not kept.
func (l *Ledger) LineageOf(hash ident.Hash) (lineage *shape.Lineage) {
	if hash == l.Graph.Hash {
		return &shape.Lineage{}
	}
	l.getJSON(lineages, hash[:], &lineage)
	return lineage
}

// traceLineages takes the lineage of each kept program through a deploy.
func (l *Ledger) traceLineages(k *judge.Carry, kept []Version) {
	names := l.NewNames(k)
	var recast []string
	for c := range k.Graph.Components {
		if name := k.Graph.Components[c].Name; k.Edit.Of(name).Recast {
			recast = append(recast, name)
		}
	}
	for _, version := range kept {
		if lineage := l.LineageOf(version.Hash); lineage != nil {
			l.put(lineages, version.Hash[:], wire.MustJSON(traced(lineage, names, recast)))
		}
	}
}

// traced gives a lineage as of a deploy, in which the components that stay get these names.
func traced(before *shape.Lineage, names map[string]string, recast []string) shape.Lineage {
	after := shape.Lineage{Heirs: map[string]string{}, Recast: slices.Clone(recast)}
	for name, heir := range before.Heirs {
		after.Heirs[name] = names[heir]
	}
	for old, name := range names {
		if _, listed := before.Heirs[old]; !listed && name != old {
			after.Heirs[old] = name
		}
	}
	// Whatever had a name before it was given to another is gone.
	for old, name := range names {
		if _, listed := after.Heirs[name]; !listed && name != old {
			after.Heirs[name] = ""
		}
	}
	maps.DeleteFunc(after.Heirs, func(name, heir string) bool { return name == heir })
	for _, old := range before.Recast {
		if name := names[old]; name != "" {
			after.Recast = append(after.Recast, name)
		}
	}
	slices.Sort(after.Recast)
	after.Recast = slices.Compact(after.Recast)
	return after
}
