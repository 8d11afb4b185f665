package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// hideSeals takes an update's secrets out, to travel beside its record, since any watcher may read the chain. Their hashes stay.
func hideSeals(update record.Update) (shown *record.Update, beside []byte) {
	if !update.BlobSecret.IsZero() {
		beside = slices.Clone(update.BlobSecret[:])
		update.BlobSecret = ident.Sum(beside)
	}
	if !update.Countersign.IsZero() {
		beside = append(beside, update.Countersign[:]...)
		update.Countersign = ident.Sum(update.Countersign[:])
	}
	if update.SealKey != nil {
		hash := ident.Sum(update.SealKey)
		beside, update.SealKey = append(beside, update.SealKey...), hash[:]
	}
	return &update, beside
}

// WithSeals gives an update of the log the secrets that ReadCommand found beside it.
func WithSeals(update record.Update, beside []byte) *record.Update {
	if !update.BlobSecret.IsZero() {
		beside = beside[copy(update.BlobSecret[:], beside):]
	}
	if !update.Countersign.IsZero() {
		beside = beside[copy(update.Countersign[:], beside):]
	}
	if update.SealKey != nil {
		update.SealKey = slices.Clone(beside)
	}
	return &update
}
