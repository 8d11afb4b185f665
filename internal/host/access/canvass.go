package access

import (
	"context"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/host"
)

const canvassPause = 25 * time.Millisecond

var errUnconfirmed = api.Errorf(body.Unavailable,
	"this host cannot reach most of the holders, or cannot rule out what one has logged, so the credential may have been revoked; run the command on the host itself, with --dir")

// ConfirmWithLeader has the leader check ctx's caller, for a request that only this host carries out,
// since this member may have missed a revocation. The host's own key needs no such check.
func ConfirmWithLeader(ctx context.Context, b *host.Body) error {
	if IsOperator(ctx, b) {
		return nil
	}
	_, err := UpToDate(ctx, b)
	return err
}

// Confirm is that for a vouch, which cannot wait for a leader. It asks the other members, who read their logs while one has rebooted.
func Confirm(ctx context.Context, b *host.Body) error {
	if IsOperator(ctx, b) {
		return nil
	}
	var asked *body.Member
	var complete func() bool
	for until := time.Now().Add(CatchUp); time.Now().Before(until); time.Sleep(canvassPause) {
		heard, err := OnLoop(ctx, b, func(m *body.Member, done func(bool, *body.Error)) {
			if m != asked { // The member may have restarted.
				asked, complete = m, m.Canvass(CallerOf(ctx).Credential)
			}
			done(complete(), nil)
		})
		switch caller := CallerOf(ctx); {
		case err != nil:
			return WithDoubt(err, false)
		case !b.View().Admits(caller.Credential):
			return ErrDenied
		case b.View().Suspends(caller.Credential):
			return errSuspended
		case heard && caller.Gone():
			return service.Abandonment()
		case heard:
			return nil
		}
	}
	return errUnconfirmed
}
