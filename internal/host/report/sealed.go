package report

import (
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
)

// describeSealedCopy says what a home would have left if it were destroyed. It is nil without a blind holder, and at that one itself.
func describeSealedCopy(s body.Status) *api.SealedCopy {
	v := s.View
	remote := v.BlindHolder()
	if remote == nil || v.Outlined {
		return nil
	}
	sealed := &api.SealedCopy{On: remote.Name, State: api.CopyCurrent, Keys: append([]string{}, v.BackupKeys()...)}
	switch {
	case remote.ReplicaID == 0:
		sealed.State = api.CopyMissing
	case !s.Majority || !slices.Contains(s.Up, remote.ID):
		sealed.State = api.CopyUnknown
	case slices.Contains(s.Unfit, remote.ID):
		sealed.State = api.CopyBehind
	}
	return sealed
}
