package judge

import (
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/record"
)

const (
	// Past maxFootprints, the oldest is forgotten.
	maxFootprints     = 256
	maxFootprintBytes = 8 << 10
)

func (b *Metadata) footprints(change *record.Footprints) (record.Result, *record.Rejection) {
	made := change.Made
	all := slices.DeleteFunc(slices.Clone(b.Footprints), func(f record.Footprint) bool {
		return slices.Contains(change.Undone, f.Key) || made != nil && made.Key == f.Key
	})
	if made != nil {
		if size := len(made.Key) + len(made.Server) + len(made.ID) + len(made.Login); size > maxFootprintBytes {
			return record.Result{}, record.Reject(record.Invalid, "the server's address and the session's name have %d bytes, and the limit is %d", size, maxFootprintBytes)
		}
		all = append(all, *made)
	}
	b.Footprints = append([]record.Footprint(nil), all[max(0, len(all)-maxFootprints):]...)
	var result record.Result
	for _, f := range b.Footprints {
		if !slices.ContainsFunc(b.Accounts, func(a ComponentProgress) bool { return strings.Contains(a.Bookmark, f.Key) }) {
			result.Abandoned = append(result.Abandoned, f)
		}
	}
	return result, nil
}
