package rota

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/backup/archive"
	"github.com/hearthnet/bodyline/internal/host/backup/hung"
	"github.com/hearthnet/bodyline/internal/host/backup/place"
)

// The secrets that hold a bucket's keys.
const (
	AccessKey = "backup-access-key"
	SecretKey = "backup-secret-key"
)

const (
	// stallPatience is how long a backup may go without a byte. A part of an upload takes that long at 110 kbit/s.
	stallPatience = 10 * time.Minute
	savePatience  = 30 * time.Second
	// retell is how soon a member that keeps failing may give another reason, since each adds to the history.
	retell = time.Hour
)

var errStalled = fmt.Errorf("nothing moved for %v", stallPatience)

// attempt takes one backup under the schedule in v, and reports whether it, or a newer one, is on record as good.
func attempt(parent context.Context, b *host.Body, v *view.View) bool {
	self, now := v.MemberByKey(b.Host().Key()), time.Now()
	if self == nil {
		return false
	}
	outcome, name := view.BackupAttempt{Round: v.Backups.Round, Member: self.ID, At: now.UnixNano()}, archive.NameFor(v, self.ID, now)
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	watchdog := time.AfterFunc(stallPatience, func() { cancel(errStalled) })
	defer watchdog.Stop()
	// A turn must end even if a drive never answers, or it would keep its slot, and no other member would hear of its failure.
	stored, err := hung.Call(ctx, destination{b, v.Backups.Schedule.To}, func() (taken, error) {
		return take(ctx, b, v.Backups.Schedule, name, func(int) error {
			watchdog.Reset(stallPatience)
			return context.Cause(ctx)
		})
	})
	if err != nil {
		if parent.Err() == nil {
			noteFailure(parent, b, outcome, cmp.Or(context.Cause(ctx), err))
		}
		return false
	}
	outcome.File, outcome.Bytes = stored.in.Locate(name.String()), stored.bytes
	if overtaken(parent, b, v) {
		return true
	}
	// Nothing is thinned until the Body has agreed that this backup counts.
	if err := save(parent, b, outcome); err != nil {
		b.Logger().Warn("a backup was written, but could not be recorded", "file", outcome.File, "error", err)
		return false
	}
	thinning, done := context.WithTimeout(parent, stallPatience)
	defer done()
	if err := archive.Thin(thinning, stored.in, name, v.Backups.Schedule.Keep); err != nil {
		b.Logger().Warn("old backups could not be removed", "error", explain(b.Resources(), err))
	}
	return true
}

// destination is one place as one Body names it.
type destination struct {
	body *host.Body
	to   string
}

// taken is a backup that has been stored and checked.
type taken struct {
	in    place.Place
	bytes int64
}

// take holds a backup to what the host's operator allows the Body.
func take(ctx context.Context, b *host.Body, schedule view.BackupSchedule, name archive.Name, step func(int) error) (t taken, err error) {
	resources := b.Resources()
	t.in, err = place.Open(schedule.To, place.Means{
		Path: resources.Path, Room: roomBeside(ctx, b.Host()), Dial: resources.Dial, Keys: func() (string, string, error) { return keysOf(resources) },
	})
	if err != nil {
		return t, err
	}
	// What cannot be removed now is tried again, and reported, after a good backup.
	_ = archive.Sweep(ctx, t.in, name.Body, func(left archive.Name) bool {
		lives := slices.ContainsFunc(b.View().Plan.Hosts, func(h view.Host) bool { return h.Member == left.Member })
		return left.Member == name.Member || !lives && left.Height < name.Height
	})
	image, err := access.Image(ctx, b)
	if err != nil {
		return t, err
	}
	defer image.Close()
	t.bytes, err = archive.Put(ctx, t.in, name, image, schedule.Recipients, step)
	return t, err
}

// overtaken reports whether another member has recorded a backup since v, as one does while this host is paused.
func overtaken(ctx context.Context, b *host.Body, v *view.View) bool {
	ctx, cancel := context.WithTimeout(ctx, savePatience)
	defer cancel()
	_, _ = access.Submit(ctx, b, record.Command{Barrier: &struct{}{}}) // If it fails, so will the record.
	return b.View().Backups.Last != v.Backups.Last
}

func keysOf(resources host.Resources) (id, secret string, _ error) {
	id, idErr := resources.Secret(AccessKey)
	secret, secretErr := resources.Secret(SecretKey)
	if id, secret = strings.TrimSpace(id), strings.TrimSpace(secret); id == "" || secret == "" {
		return id, secret, cmp.Or(idErr, secretErr, errors.New("the secret "+AccessKey+" or "+SecretKey+" is empty"))
	}
	return id, secret, nil
}

// explain makes one short line of an error, without the keys that a server may have quoted.
func explain(resources host.Resources, err error) string {
	text := err.Error()
	id, secret, _ := keysOf(resources)
	for _, key := range []string{secret, id} {
		if key != "" {
			text = strings.ReplaceAll(text, key, "…")
		}
	}
	return fmt.Sprintf("%.300s", strings.Join(strings.Fields(strings.ToValidUTF8(text, "?")), " "))
}

func noteFailure(ctx context.Context, b *host.Body, outcome view.BackupAttempt, cause error) {
	outcome.Failure = cmp.Or(explain(b.Resources(), cause), "it failed")
	b.Logger().Warn("a backup failed", "error", outcome.Failure)
	if last := b.View().Backups.FailureOf(outcome.Member); last == nil || last.Failure != outcome.Failure && time.Duration(outcome.At-last.At).Abs() > retell {
		_ = save(ctx, b, outcome) // The next failure tries again.
	}
}

func save(ctx context.Context, b *host.Body, outcome view.BackupAttempt) error {
	ctx, cancel := context.WithTimeout(ctx, savePatience)
	defer cancel()
	return access.Save(ctx, b, record.Command{BackupAttempt: &outcome}, func(v *view.View) bool {
		failure := v.Backups.FailureOf(outcome.Member)
		return v.Backups.Last == outcome || failure != nil && *failure == outcome
	})
}
