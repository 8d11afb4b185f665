package client

import (
	"context"
	"io"
	"net/http"

	"github.com/hearthnet/bodyline/api"
)

// PageLink returns a link that signs one browser in to the page of the member that answers.
func (c *Client) PageLink(ctx context.Context, request api.LinkRequest) (*api.PageLink, error) {
	return fetch[api.PageLink](ctx, c, http.MethodPost, "/v1/page/link", request)
}

// Dismiss clears the failed values and losses of one component or, if that is empty, all of them.
func (c *Client) Dismiss(ctx context.Context, component string) (*api.Dismissal, error) {
	return fetch[api.Dismissal](ctx, c, http.MethodPost, "/v1/dismiss", api.Dismiss{Component: component})
}

// Survey reports on the running host in Options.Dir, and lists its Bodies that are in trouble.
func (c *Client) Survey(ctx context.Context) (*api.Survey, error) {
	survey := new(api.Survey)
	if err := c.request(ctx, hostItself, http.MethodGet, "/v1/host/health", nil, decodeInto(survey)); err != nil {
		return nil, err
	}
	return survey, nil
}

// Metrics writes the Prometheus metrics of the running host in Options.Dir.
func (c *Client) Metrics(ctx context.Context, w io.Writer) error {
	return c.request(ctx, hostItself, http.MethodGet, "/metrics", nil, func(r io.Reader) error {
		_, err := io.Copy(w, r)
		return err
	})
}
