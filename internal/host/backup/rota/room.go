package rota

import (
	"context"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// roomBeside returns a place.Means.Room that keeps a backup from cramping the host's Bodies. Even a network drive may be another holder's.
//
// Subvolumes and datasets share space under different device numbers, so a folder counts as on the host's disk whenever both are short.
func roomBeside(ctx context.Context, h *host.Host) func(string, int) error {
	largest := access.LargestBody(ctx, h)
	return func(folder string, bytes int) error {
		needed := int64(access.Margin)
		if h.DiskFree()-int64(bytes) < access.Margin+largest {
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
