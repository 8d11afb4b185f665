package client

import (
	"context"
	"net/http"

	"github.com/hearthnet/bodyline/api"
)

// Review tells the running host in Options.Dir that what it keeps for the Body has changed.
func (c *Client) Review(ctx context.Context) error {
	return c.request(ctx, homeOnly, http.MethodPost, "/v1/host/review", nil, nil)
}

// Retire is Remove, with a report of the tokens and invites that end with the member.
func (c *Client) Retire(ctx context.Context, removal api.Removal) (*api.Ended, error) {
	return fetch[api.Ended](ctx, c, http.MethodPost, "/v1/remove", removal)
}

// Keep confirms members that a removed device had let in.
func (c *Client) Keep(ctx context.Context, names ...string) error {
	return c.post(ctx, "/v1/keep", api.Keeping{Names: names})
}

// Revoke is RevokeToken, with a report of the tokens and invites that end with the token.
func (c *Client) Revoke(ctx context.Context, revocation api.Revocation) (*api.Ended, error) {
	return fetch[api.Ended](ctx, c, http.MethodPost, "/v1/tokens/revoke", revocation)
}

// Invites lists the open invites, without their codes.
func (c *Client) Invites(ctx context.Context) ([]api.Invitation, error) {
	var invites []api.Invitation
	err := c.request(ctx, anyMember, http.MethodGet, "/v1/invites", nil, decodeInto(&invites))
	return invites, err
}

// RevokeInvite ends the invite with this ID.
func (c *Client) RevokeInvite(ctx context.Context, id string) error {
	return c.post(ctx, "/v1/invites/revoke", api.Invitation{ID: id})
}

// Release lets the sources and effects of a recovered Body work. The old Body must have stopped.
func (c *Client) Release(ctx context.Context, request api.ReleaseRequest) (*api.Release, error) {
	return fetch[api.Release](ctx, c, http.MethodPost, "/v1/release", request)
}
