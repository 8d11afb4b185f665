package client

import (
	"context"
	"net/http"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// Values reports present values and timers: of every component, of one with its keys, or of one key of one.
func (c *Client) Values(ctx context.Context, componentAndKey ...string) (*protocol.Values, error) {
	return fetch[protocol.Values](ctx, c, http.MethodGet, pathOf("/v1/values", componentAndKey...), nil)
}

// Why reports on a component and on all that lead to it.
func (c *Client) Why(ctx context.Context, component string) (*protocol.Values, error) {
	return fetch[protocol.Values](ctx, c, http.MethodGet, pathOf("/v1/why", component), nil)
}
