package client

import (
	"context"
	"net/http"

	"github.com/hearthnet/bodyline/api"
)

// Backups reports the Body's schedule of backups, and the last good one.
func (c *Client) Backups(ctx context.Context) (*api.Backups, error) {
	return fetch[api.Backups](ctx, c, http.MethodGet, "/v1/backups", nil)
}

// ScheduleBackups replaces the schedule. It does not wait for the first backup, which begins at once.
func (c *Client) ScheduleBackups(ctx context.Context, schedule api.BackupSchedule) (*api.Backups, error) {
	return fetch[api.Backups](ctx, c, http.MethodPost, "/v1/backups", schedule)
}

// BackUpNow has the next scheduled backup begin at once.
func (c *Client) BackUpNow(ctx context.Context) (*api.Backups, error) {
	return fetch[api.Backups](ctx, c, http.MethodPost, "/v1/backups/now", struct{}{})
}

// StopBackups ends the schedule, and deletes no backup.
func (c *Client) StopBackups(ctx context.Context) (*api.Backups, error) {
	return fetch[api.Backups](ctx, c, http.MethodPost, "/v1/backups/off", struct{}{})
}

// RecoverWith is Recover for a backup that is encrypted or in a bucket, or whose devices are to be kept.
func (c *Client) RecoverWith(ctx context.Context, recovery api.Recovery) (*api.Membership, error) {
	return c.enrol(ctx, "/v1/host/recover", recovery)
}
