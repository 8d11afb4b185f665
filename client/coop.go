package client

import (
	"context"
	"crypto/tls"
	"net/http"

	"github.com/hearthnet/bodyline/api"
)

// Among makes a Client that shows a key to these members of a Body, and has no host of its own.
func Among(certificate *tls.Certificate, body string, members ...api.Contact) *Client {
	c := newClient(Options{Body: body})
	c.certificate, c.members = certificate, members
	return c
}

// WithKey is Among, with the first member that has just one address as the client's own host.
func WithKey(certificate *tls.Certificate, body string, members ...api.Contact) *Client {
	c := Among(certificate, body, members...)
	for _, member := range members {
		if len(member.Addrs) == 1 {
			c.home = target{addr: member.Addrs[0], key: member.Key}
			break
		}
	}
	return c
}

// Census lists the Bodies that the client's key may see on one host.
func (c *Client) Census(ctx context.Context) (*api.Census, error) {
	return fetch[api.Census](ctx, c, http.MethodGet, "/v1/bodies", nil)
}

// Admit lets whoever holds a key act in the Body.
func (c *Client) Admit(ctx context.Context, admission api.Admission) error {
	return c.post(ctx, "/v1/operators", admission)
}

// Label sets labels, deletes those that it is given empty, and returns them all.
func (c *Client) Label(ctx context.Context, changes map[string]string) (labels map[string]string, err error) {
	if len(changes) == 0 {
		err = c.request(ctx, anyMember, http.MethodGet, "/v1/labels", nil, decodeInto(&labels))
	} else {
		err = c.request(ctx, anyMember, http.MethodPost, "/v1/labels", changes, decodeInto(&labels))
	}
	return labels, err
}
