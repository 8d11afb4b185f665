package graph

import "github.com/hearthnet/bodyline/internal/core/shape"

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
