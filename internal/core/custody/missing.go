package custody

import (
	"bytes"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// famine is when nobody in touch was first and last seen to have a blob. It outlasts short breaks,
// since the sound pieces of a damaged one are let go and gathered again.
type famine struct{ first, last time.Duration }

// noteStarved works out which blobs are missing.
func (c *Custody) noteStarved(starved []blob.ID) {
	if c.missing = (msg.Missing{}); len(starved)+len(c.famines) == 0 {
		return
	}
	m := c.member
	if c.famines == nil {
		c.famines = map[blob.ID]famine{}
	}
	for _, id := range starved {
		f, known := c.famines[id]
		if !known {
			f.first = m.Now
		}
		c.famines[id] = famine{f.first, m.Now}
	}
	var missing []blob.ID
	for id, f := range c.famines {
		if c.has(ledger.Use{ID: id}) || m.Now-f.last > timing.TroublePatience {
			delete(c.famines, id)
		} else if m.Due(f.first + timing.TroublePatience) {
			missing = append(missing, id)
		}
	}
	if len(missing) == 0 {
		return
	}
	slices.SortFunc(missing, func(a, b blob.ID) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
	var names []byte
	for _, id := range missing {
		names = id.Append(names)
	}
	only := !slices.ContainsFunc(c.lacking, func(use ledger.Use) bool {
		f, known := c.famines[use.ID]
		return !c.has(use) && (!known || m.Now < f.first+timing.TroublePatience)
	})
	c.missing = msg.Missing{Count: uint64(len(missing)), Sum: blob.Identify(names).Hash, Only: only}
}
