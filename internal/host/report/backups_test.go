package report

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestWhoTakesABackupAndWhenItIsATrouble(t *testing.T) {
	last := time.Date(2030, 1, 1, 3, 0, 0, 0, time.UTC)
	type ids = []view.MemberID
	for what, c := range map[string]struct {
		live, failed, takers ids
		since                time.Duration
		due, trouble         bool
	}{
		"fresh":                          {live: ids{1, 2, 3}, takers: ids{2}, since: 23 * time.Hour},
		"due":                            {live: ids{1, 2, 3}, takers: ids{2}, since: 24 * time.Hour, due: true},
		"late":                           {live: ids{1, 2, 3}, takers: ids{2}, since: 25 * time.Hour, due: true, trouble: true},
		"dated by a clock far ahead":     {live: ids{1, 2, 3}, takers: ids{2}, since: -1000 * time.Hour, due: true, trouble: true},
		"the last taker is lost":         {live: ids{1, 3}, takers: ids{1}, since: 24 * time.Hour, due: true},
		"two have failed":                {live: ids{1, 2, 3}, failed: ids{1, 2}, takers: ids{3}, since: 24 * time.Hour, due: true},
		"all that could have failed":     {live: ids{1, 2, 4, 5}, failed: ids{1, 2}, takers: ids{1, 2}, since: 24 * time.Hour, due: true, trouble: true},
		"old failures, and nothing owed": {live: ids{1}, failed: ids{1}, takers: ids{1}, since: time.Hour},
	} {
		v := &view.View{
			Members: []view.Member{{ID: 1, ReplicaID: 1}, {ID: 2, ReplicaID: 2}, {ID: 3, ReplicaID: 3}, {ID: 4}, {ID: 5, ReplicaID: 5, Remote: true}},
			Backups: view.Backups{Schedule: view.BackupSchedule{Every: 24 * time.Hour}, Round: 7, Last: view.BackupAttempt{Round: 7, Member: 2, At: last.UnixNano(), File: "f"}},
		}
		for _, id := range c.live {
			v.Plan.Hosts = append(v.Plan.Hosts, view.Host{Member: id})
		}
		for _, id := range c.failed {
			v.Backups.Failures = append(v.Backups.Failures, view.BackupAttempt{Member: id, Failure: "no"})
		}
		now := last.Add(c.since)
		takers, _ := v.BackupTakers()
		if due, troubles := v.Backups.Due(now), backupTroubles(v, now); !slices.Equal(takers, c.takers) || due != c.due || len(troubles) > 0 != c.trouble {
			t.Errorf("%s: takers %v, due %v, troubles %v", what, takers, due, troubles)
		}
	}
}

func TestABackupThatWasAskedForIsOverdueAnHourLater(t *testing.T) {
	last := time.Date(2030, 1, 1, 3, 0, 0, 0, time.UTC)
	asked := last.Add(time.Hour)
	v := &view.View{Backups: view.Backups{
		Schedule: view.BackupSchedule{Every: 24 * time.Hour}, Round: 8, Asked: asked.UnixNano(), Last: view.BackupAttempt{Round: 7, At: last.UnixNano(), File: "f"},
	}}
	if soon, late := backupTroubles(v, asked.Add(time.Minute)), backupTroubles(v, asked.Add(time.Hour)); len(soon) != 0 || len(late) != 1 {
		t.Errorf("after a minute: %v; after an hour: %v", soon, late)
	}
}

func TestABackupDatedHoursAheadPutsNoOtherOff(t *testing.T) {
	now := time.Date(2030, 1, 1, 3, 0, 0, 0, time.UTC)
	for ahead, due := range map[time.Duration]bool{time.Second: false, 20 * time.Hour: true} {
		b := view.Backups{Schedule: view.BackupSchedule{Every: 24 * time.Hour}, Round: 7, Last: view.BackupAttempt{Round: 7, At: now.Add(ahead).UnixNano()}}
		if b.Due(now) != due {
			t.Errorf("%v ahead: due is %v", ahead, !due)
		}
	}
}
