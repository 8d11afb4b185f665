package api

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/backup/archive"
	"github.com/hearthnet/bodyline/internal/host/backup/place"
	"github.com/hearthnet/bodyline/internal/host/report"
)

const maxBackupInterval = 366 * 24 * time.Hour

func (s *Server) routeBackups() {
	s.Handle("GET /v1/backups", api.Watch, backups)
	s.Handle("POST /v1/backups", api.Owner, changing(scheduleBackups))
	s.Handle("POST /v1/backups/now", api.Owner, changing(backUpNow))
	s.Handle("POST /v1/backups/off", api.Owner, changing(func(r *Request) (any, error) { return beginRound(r, r.Body.View(), view.BackupSchedule{}) }))
}

func backups(r *Request) (any, error) { return report.Backups(r.Body.View(), time.Now()), nil }

func scheduleBackups(r *Request) (any, error) {
	var asked api.BackupSchedule
	if err := r.Decode(&asked); err != nil {
		return nil, err
	}
	_, err := archive.Recipients(asked.Recipients)
	if err := cmp.Or(place.Check(asked.To), err); err != nil {
		return nil, api.Errorf(body.Rejected, "%v", err)
	}
	every, err := time.ParseDuration(cmp.Or(asked.Every, "24h"))
	if err != nil || every < time.Second || every > maxBackupInterval {
		return nil, api.Errorf(body.Rejected, "every is a duration from a second to a year, such as 30m, 24h or 168h")
	}
	keep := *cmp.Or(asked.Keep, &api.DefaultRetention)
	if keep.Recent < 1 || min(keep.Daily, keep.Weekly, keep.Monthly) < 0 {
		return nil, api.Errorf(body.Rejected, "keep at least 1 recent backup, and 0 or more daily, weekly and monthly ones")
	}
	return beginRound(r, r.Body.View(), view.BackupSchedule{Every: every, To: asked.To, Recipients: asked.Recipients, Keep: keep})
}

func backUpNow(r *Request) (any, error) {
	v := r.Body.View()
	schedule := v.Backups.Schedule
	if schedule.Every == 0 {
		return nil, api.Errorf(body.Rejected, "the Body has no schedule of backups; give it one with `bodyline backup schedule`")
	}
	return beginRound(r, v, schedule)
}

func beginRound(r *Request, v *view.View, schedule view.BackupSchedule) (any, error) {
	before := v.Backups.Round
	if err := saveWithKeys(r, v, record.Command{BackupSchedule: &schedule}, func(v *view.View) bool { return v.Backups.Round > before }); err != nil {
		return nil, err
	}
	// If this member has yet to show the round, the caller must still not take an earlier backup for its own.
	standing := report.Backups(r.Body.View(), time.Now())
	standing.Round = max(standing.Round, before+1)
	return standing, nil
}
