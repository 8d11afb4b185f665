package judge

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestABackupCountsOnlyInItsOwnRound(t *testing.T) {
	v, daily := &view.View{Height: 5, Members: []view.Member{{ID: 1}}}, &view.BackupSchedule{Every: 24 * time.Hour}
	applyBackupSchedule(v, daily, 1)
	for range 2 {
		if rejection := applyBackupAttempt(v, &view.BackupAttempt{Round: 5, Member: 1, Failure: "full"}); rejection != nil || len(v.Backups.Failures) != 1 {
			t.Fatalf("after a failure: %v, %+v", rejection, v.Backups)
		}
	}
	good := &view.BackupAttempt{Round: 5, Member: 1, At: 2, File: "first"}
	if rejection := applyBackupAttempt(v, good); rejection != nil || len(v.Backups.Failures) > 0 || v.Backups.Due(time.Unix(0, 3)) {
		t.Fatalf("after a good backup: %v, %+v", rejection, v.Backups)
	}

	v.Height = 9
	applyBackupSchedule(v, daily, 3)
	if applyBackupAttempt(v, &view.BackupAttempt{Round: 5, Member: 1, At: 4, File: "with the old key"}) == nil || v.Backups.Last != *good || !v.Backups.Due(time.Unix(0, 5)) {
		t.Errorf("after a new schedule: %+v", v.Backups)
	}
}
