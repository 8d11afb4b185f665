package stream

import (
	"context"
	"net"

	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// LocalClient returns a client that is joined to a session on this host, and a context for its work.
// That ends with parent or the credential, or if request's caller has gone when something is to be opened or sent.
func LocalClient(parent, request context.Context, grant access.Grant, in Intake) (c *client.Client, ctx context.Context, done func()) {
	ctx, abandon := context.WithCancelCause(parent)
	ctx, cancel := grant.While(ctx)
	wanted := func() bool {
		if access.CallerOf(request).Gone() {
			abandon(service.Abandonment())
		}
		return ctx.Err() == nil
	}
	c = client.Over(func() net.Conn {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			// It outlasts the request, for the last acknowledgement.
			ctx := context.WithoutCancel(request)
			if memberRun, err := access.Alive(ctx, grant.Body); err == nil {
				Serve(ctx, grant, in, memberRun, far, wanted)
			}
		}()
		return near
	})
	return c, ctx, func() { c.Close(); cancel(); abandon(nil) }
}
