package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Backups describes a Body's scheduled backups.
func Backups(v *view.View, now time.Time) *api.Backups {
	b := &v.Backups
	describe := func(a view.BackupAttempt) api.BackupAttempt {
		described := api.BackupAttempt{Round: a.Round, Member: "a former member", At: time.Unix(0, a.At).UTC(), File: a.File, Bytes: a.Bytes, Failure: a.Failure}
		if member := v.Member(a.Member); member != nil {
			described.Member = member.Name
		}
		return described
	}
	report := &api.Backups{Round: b.Round, Due: b.Due(now), Held: v.Held}
	if s := b.Schedule; s.Every > 0 {
		report.Schedule = &api.BackupSchedule{To: s.To, Recipients: s.Recipients, Every: s.Every.String(), Keep: &s.Keep}
	}
	if b.Last.File != "" {
		report.Last = new(describe(b.Last))
	}
	if report.Last != nil || report.Schedule != nil {
		report.AgeSeconds = b.Age(now).Seconds()
	}
	for _, failure := range b.Failures {
		report.Failures = append(report.Failures, describe(failure))
	}
	if report.Due {
		_, report.Stuck = v.BackupTakers()
	}
	return report
}

func backupTroubles(v *view.View, now time.Time) []api.Trouble {
	summary := v.BackupTrouble(now)
	if summary == "" {
		return nil
	}
	advice := "mend what `bodyline backup status` shows, and run `bodyline backup now`"
	if v.LacksBackupKey() {
		advice = "make one with `bodyline backup key FILE`, keep the file away from home, and give its public key to `bodyline set backup-key`"
	}
	return []api.Trouble{{Kind: api.NoBackup, Count: 1, Summary: summary, Advice: advice}}
}

func describeBackupSchedule(s *view.BackupSchedule) string {
	if s.Every == 0 {
		return "off"
	}
	return fmt.Sprintf("every %v to %s, for %s", s.Every, s.To, strings.Join(s.Recipients, ", "))
}
