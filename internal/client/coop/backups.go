package coop

import (
	"context"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
)

// ScheduleBackups gives each selected Body the same schedule. They can share a place, since each touches only its own files.
func (o *Operator) ScheduleBackups(ctx context.Context, job Job, schedule api.BackupSchedule) error {
	_, bodies, err := o.begin(ctx, job, api.Contact{})
	if err != nil {
		return err
	}
	t := job.count(len(bodies))
	t.each(ctx, bodies, func(ctx context.Context, b Body) (string, error) {
		c := o.connect(b, ident.Key{})
		defer c.Close()
		_, err := c.ScheduleBackups(ctx, schedule)
		return "", err
	})
	return t.verdict()
}
