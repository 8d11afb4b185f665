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

// Confirm checks ctx's caller against what the other members know. It is for requests that no leader judges,
// since this member may have slept through a revocation. The host's own key needs no such check.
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
