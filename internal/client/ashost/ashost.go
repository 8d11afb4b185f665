// Package ashost makes requests with a host's own key.
package ashost

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

// Connect makes a Client that shows the host on this machine its own key.
func Connect(identity *hostdir.Identity, body string) *client.Client {
	return client.WithKey(&identity.Certificate, body, api.Contact{Key: identity.Key, Addrs: []string{identity.Local}})
}

// homePatience is how long a home may be silent before it counts as gone.
const homePatience = 5 * time.Second

// HomeHasMajority asks, as a remote holder, whether the other members work without it. It may read no report, but their refusal tells.
func HomeHasMajority(ctx context.Context, remote *hostdir.Identity, v *view.View) bool {
	ctx, cancel := context.WithTimeout(ctx, homePatience)
	defer cancel()
	var alive atomic.Bool
	var asking sync.WaitGroup
	for _, member := range api.Contacts(v) {
		asking.Go(func() {
			c := client.WithKey(&remote.Certificate, v.Body.String(), member)
			defer c.Close()
			_, err := c.Status(ctx)
			if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Case == service.RemoteHolder {
				alive.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	return alive.Load()
}
