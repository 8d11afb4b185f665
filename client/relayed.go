package client

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// directPause is how often a client whose link crosses a relay tries the members' own addresses.
const directPause = 5 * time.Second

// Relays describes the Body's relays, as the host that answers finds them.
func (c *Client) Relays(ctx context.Context) (*api.Relays, error) {
	return fetch[api.Relays](ctx, c, http.MethodGet, "/v1/relays", nil)
}

// SetRelays has the members reached through these relays, and no others.
func (c *Client) SetRelays(ctx context.Context, relays ...string) (*api.Relays, error) {
	return fetch[api.Relays](ctx, c, http.MethodPost, "/v1/relays", api.RelayChoice{Relays: append([]string{}, relays...)})
}

func (t target) relayed() bool { return relay.IsAddr(t.addr) }

// yield gives the direct addresses their head start, if the client knows of any.
func (c *Client) yield(ctx context.Context, t target) {
	if !t.relayed() || t.addr == c.home.addr || len(c.directTargets()) == 0 {
		return
	}
	select {
	case <-time.After(transport.RelayLag):
	case <-ctx.Done():
	}
}

func (c *Client) directTargets() []target {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(c.targets(), func(t target) bool { return t.addr == "" || t.relayed() })
}

// seekDirect rests as the keeper does, and has scouts look for a way around the relay if nothing else comes up.
func (c *Client) seekDirect() {
	select {
	case <-time.After(directPause):
		for _, t := range c.directTargets() {
			c.sendScout(errand{t, connectPatience}, func() {})
		}
	case <-c.trouble:
	case <-c.ctx.Done():
	}
}

// connectPatience differs from dialTimeout, so that no longer dial follows one to an address that is out of reach from here.
const connectPatience = dialTimeout - time.Second
