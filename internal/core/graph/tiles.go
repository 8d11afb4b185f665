package graph

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Subjects returns the components whose values a tile shows or sets. An output or a history repeats those that it reads.
func (g *Graph) Subjects(t *shape.Tile) (all []int) {
	for _, name := range []string{t.From, t.Set} {
		if c, known := g.Index(name); known {
			all = append(all, c)
			if spec := &g.Components[c]; spec.Edge == shape.Output || spec.History {
				for _, link := range spec.From {
					all = append(all, link.Written(g.Components).Component)
				}
			}
		}
	}
	return all
}

// Reveals reports whether a component's values can tell of those of some Subjects. A failure or a trouble may quote any value.
func (g *Graph) Reveals(c int, subjects []int) (reveals bool) {
	if len(subjects) == 0 {
		return false
	}
	seen := map[int]bool{}
	g.Upstream(c, func(c int) bool {
		again := seen[c]
		seen[c] = true
		reveals = reveals || g.Components[c].Hears || slices.Contains(subjects, shape.Link{Component: c}.Written(g.Components).Component)
		return !again && !reveals
	})
	return reveals
}
