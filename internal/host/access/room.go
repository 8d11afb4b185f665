package access

import (
	"context"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/host"
)

// Margin is what a backup, a restore or a new binary leaves free on any disk. It is well above what a store needs to take values.
const Margin = 2 * credit.Headroom

// LargestBody returns how many bytes that one stores. What a Body may store falls with the free space,
// so the host's own disk must keep as much free besides the Margin.
func LargestBody(ctx context.Context, h *host.Host) (largest int64) {
	for _, b := range h.Bodies() {
		if b.Current() == nil { // It takes no values anyway.
			continue
		}
		stored, _ := OnLoop(ctx, b, func(m *body.Member, done func(int64, *body.Error)) { done(m.StoredBytes(), nil) })
		largest = max(largest, stored)
	}
	return largest
}

// Cramps reports whether so many more bytes would take room that Bodies need. A host without a store gives 0 for free.
func Cramps(bytes, free, largestBody int64) bool { return free != 0 && free-bytes < Margin+largestBody }
