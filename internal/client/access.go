package client

import (
	"context"
	"net/http"
)

// Review tells the running host in Options.Dir that what it keeps for the Body has changed.
func (c *Client) Review(ctx context.Context) error {
	return c.request(ctx, homeOnly, http.MethodPost, "/v1/host/review", nil, nil)
}
