package judge

import (
	"cmp"
	"maps"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// While the first value on an edge waits, its reader may skim the untied values from behind it. The edge's cursor stays,
// and later passes over those. See journal/bugs/other-sources-wait-at-a-meeting.md.

// HasGaps reports whether some values beyond an edge's cursor may have been taken, so that only a runner can tell which wait.
func (b *Metadata) HasGaps(edge int) bool { return b.Skimmed[edge] > b.Cursors[edge] }

// maySkim reports whether each goes further than the last, to a value that exists.
func (b *Metadata) maySkim(skims []record.Skim) bool {
	for _, s := range skims {
		if s.Through <= b.Skimmed[s.Edge] || s.Through > b.Flows[b.Graph.Edges[s.Edge].Stream].Head {
			return false
		}
	}
	return true
}

func (b *Metadata) skim(skims []record.Skim) {
	if len(skims) == 0 {
		return
	}
	skimmed := map[int]uint64{}
	maps.Copy(skimmed, b.Skimmed)
	for _, s := range skims {
		skimmed[s.Edge] = max(skimmed[s.Edge], s.Through)
	}
	b.Skimmed = skimmed
}

// Rewired returns when the last deploy was that changed a path, or which values may pass on it.
func (b *Metadata) Rewired() int64 { return b.Corrected(*cmp.Or(b.PathsFrom, &b.Deployed)) }

// carryPaths returns PathsFrom as of a deploy.
func (b *Metadata) carryPaths(k *Carry) *view.Noted {
	if !k.SamePaths {
		return nil
	}
	return cmp.Or(b.PathsFrom, new(b.Deployed))
}

// carrySkims returns what has been Skimmed as of a deploy.
func (b *Metadata) carrySkims(k *Carry) (skimmed map[int]uint64) {
	for edge, old := range k.Edges {
		if old == graph.None || !b.HasGaps(old) {
			continue
		}
		if skimmed == nil {
			skimmed = map[int]uint64{}
		}
		skimmed[edge] = b.Skimmed[old]
	}
	return skimmed
}
