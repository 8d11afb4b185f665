package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// marksSince is the first language whose values say whether they are untied.
const marksSince = 7

// keepsPaths returns a deploy's SamePaths.
func (t *Speculative) keepsPaths(deploy *record.Deploy) bool {
	if t.Graph.Language < marksSince || !slices.Contains(t.Behind(), true) {
		return false
	}
	g, err := graph.Decode(deploy.StoredProgram())
	return err == nil && g.Language >= marksSince && g.SamePaths(t.Graph, handover.Match(t.Graph.Components, g.Components, t.EditOf(deploy.Program)))
}
