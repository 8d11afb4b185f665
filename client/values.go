package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/api"
)

// Values reports present values and timers: of every component, of one with its keys, or of one key of one.
func (c *Client) Values(ctx context.Context, componentAndKey ...string) (*api.Values, error) {
	return fetch[api.Values](ctx, c, http.MethodGet, pathOf("/v1/values", componentAndKey...), nil)
}

// Page chooses a part of a component's state. The zero value gives the first 100 keys, without large values.
type Page struct {
	// After is the LastKey of the page before.
	After *string
	Limit int
	// Whole gives values of any size. The page may then end before Limit.
	Whole bool
}

// State is Values for one page of a component's keys, or for one key.
func (c *Client) State(ctx context.Context, page Page, componentAndKey ...string) (*api.Values, error) {
	query := url.Values{"whole": {strconv.FormatBool(page.Whole)}}
	if page.After != nil {
		query.Set("after", *page.After)
	}
	if page.Limit != 0 {
		query.Set("limit", strconv.Itoa(page.Limit))
	}
	return fetch[api.Values](ctx, c, http.MethodGet, pathOf("/v1/values", componentAndKey...)+"?"+query.Encode(), nil)
}

// Why reports on a component and on all that lead to it.
func (c *Client) Why(ctx context.Context, component string) (*api.Values, error) {
	return c.WhyAt(ctx, component, api.TraceQuery{})
}

// WhyAt is Why, with a choice of traces.
func (c *Client) WhyAt(ctx context.Context, component string, q api.TraceQuery) (*api.Values, error) {
	query := url.Values{}
	if !q.Before.IsZero() {
		query.Set("before", q.Before.UTC().Format(time.RFC3339Nano))
	}
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	return fetch[api.Values](ctx, c, http.MethodGet, pathOf("/v1/why", component)+"?"+query.Encode(), nil)
}
