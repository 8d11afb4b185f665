package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func applyBackupSchedule(v *view.View, schedule *view.BackupSchedule, now int64) {
	v.Backups = view.Backups{Schedule: *schedule, Round: v.Height, Asked: now, Last: v.Backups.Last}
}

// applyBackupAttempt refuses one from an earlier round, which may have had another key or place.
func applyBackupAttempt(v *view.View, attempt *view.BackupAttempt) *record.Rejection {
	if attempt.Round != v.Backups.Round || v.Backups.Schedule.Every == 0 {
		return record.Reject(record.Invalid, "the schedule of backups has changed since this one began")
	}
	v.Backups.Failures = slices.DeleteFunc(slices.Clone(v.Backups.Failures), func(f view.BackupAttempt) bool {
		return f.Member == attempt.Member || v.Member(f.Member) == nil
	})
	if attempt.Failure == "" {
		v.Backups.Last = *attempt
	} else {
		v.Backups.Failures = append(v.Backups.Failures, *attempt)
	}
	return nil
}
