package rota

import (
	"context"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// margin is left free on any disk, since even a network drive may be another holder's. It is well above what a store needs to take values.
const margin = 2 * credit.Headroom

// roomBeside returns a place.Means.Room that keeps a backup from cramping the host's Bodies.
//
// What a Body may store falls with the free space, so its disk must also keep as much free as the largest Body has.
// Subvolumes and datasets share space under different device numbers, so a folder counts as on that disk whenever both are short.
func roomBeside(ctx context.Context, h *host.Host) func(string, int) error {
	var largest int64
	for _, b := range h.Bodies() {
		// A Body that does not run takes no values anyway.
		stored, _ := access.OnLoop(ctx, b, func(m *body.Member, done func(int64, *body.Error)) { done(m.StoredBytes(), nil) })
		largest = max(largest, stored)
	}
	return func(folder string, bytes int) error {
		needed := int64(margin)
		if h.DiskFree()-int64(bytes) < margin+largest {
			needed += largest
		}
		if free(folder)-int64(bytes) < needed {
			// It gives no figure, which would make one fault look like many.
			return fmt.Errorf("a backup would leave too little room on the disk of %s; delete old backups there and keep fewer, or choose another place", folder)
		}
		return nil
	}
}

// free is unbounded for a filesystem that cannot tell, where only a write finds out.
func free(path string) int64 {
	usage, err := vfs.Default.GetDiskUsage(path)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}
