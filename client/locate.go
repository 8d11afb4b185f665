package client

import (
	"context"
	"net/http"

	"github.com/hearthnet/bodyline/api"
)

// Locate tells the client's own host where another member is now.
func (c *Client) Locate(ctx context.Context, where api.Location) error {
	return c.request(ctx, homeOnly, http.MethodPost, "/v1/host/locate", where, nil)
}
