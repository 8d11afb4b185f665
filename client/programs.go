package client

import (
	"context"
	"net/http"

	"github.com/hearthnet/bodyline/api"
)

// Versions lists the running program and the earlier ones that the Body keeps.
func (c *Client) Versions(ctx context.Context) (*api.Versions, error) {
	return fetch[api.Versions](ctx, c, http.MethodGet, "/v1/programs", nil)
}

// Program returns the text and files of a version: "running", "previous", or the start of a hash.
// To go back to one, name it in DeployRequest.Version.
func (c *Client) Program(ctx context.Context, version string) (*api.Program, error) {
	return fetch[api.Program](ctx, c, http.MethodGet, pathOf("/v1/programs", version), nil)
}
