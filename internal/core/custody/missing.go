package custody

import (
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// famine is when nobody in touch was first seen to have a blob, and since when somebody may, or 0.
// It outlasts short breaks, since the sound pieces of a damaged one are let go and gathered again.
type famine struct{ first, easedAt time.Duration }

// noteStarved works out which blobs are missing.
func (c *Custody) noteStarved(starved []blob.ID) {
	if c.missing = (msg.Missing{}); len(starved)+len(c.famines) == 0 {
		return
	}
	m := c.member
	if c.famines == nil {
		c.famines = map[blob.ID]famine{}
	}
	for id, f := range c.famines {
		c.famines[id] = famine{f.first, cmp.Or(f.easedAt, m.Now)}
	}
	for _, id := range starved {
		c.famines[id] = famine{first: cmp.Or(c.famines[id].first, m.Now)}
	}
	for id, f := range c.famines {
		if c.has(ledger.Use{ID: id}) || f.easedAt != 0 && m.Due(f.easedAt+timing.TroublePatience) {
			delete(c.famines, id)
		} else if m.Due(f.first + timing.TroublePatience) {
			c.missing.Count++
		}
	}
	c.missing.Only = c.missing.Count > 0 && !slices.ContainsFunc(c.lacking, func(use ledger.Use) bool {
		f, known := c.famines[use.ID]
		return !c.has(use) && (!known || m.Now < f.first+timing.TroublePatience)
	})
}
