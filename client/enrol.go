package client

import (
	"context"
	"net/http"

	"github.com/hearthnet/bodyline/api"
)

// InviteHome has a co-op's holder, the client's own host, make the code with which one home enrols.
func (c *Client) InviteHome(ctx context.Context, invite api.HomeInvite) (code string, err error) {
	err = c.request(ctx, hostItself, http.MethodPost, "/v1/host/homes", invite, decodeInto(&code))
	return code, err
}

// ExpelHome has that holder end a home's code and its use of the relay, and delete its sealed copy.
func (c *Client) ExpelHome(ctx context.Context, name string) error {
	return c.request(ctx, hostItself, http.MethodPost, "/v1/host/homes/expel", api.HomeInvite{Name: name}, nil)
}

// Homes lists those that have enrolled with that holder.
func (c *Client) Homes(ctx context.Context) (homes []api.EnrolledHome, err error) {
	err = c.request(ctx, hostItself, http.MethodGet, "/v1/host/homes", nil, decodeInto(&homes))
	return homes, err
}

// EnrolHome asks a co-op's holder for one step of an enrolment. The client must show a member's key.
func (c *Client) EnrolHome(ctx context.Context, request api.HomeRequest) (*api.HomeAnswer, error) {
	return fetch[api.HomeAnswer](ctx, c, http.MethodPost, "/v1/enrol", request)
}
