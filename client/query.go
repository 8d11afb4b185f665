package client

import (
	"context"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/service"
)

// Query reads from a history block, and consumes nothing. A long answer is cut short; QueryAll gives the rest too.
func (c *Client) Query(ctx context.Context, q api.Query) (*api.Series, error) {
	series := &api.Series{}
	if err := c.query(ctx, q, false, ReadSeries(series)); err != nil {
		return nil, err
	}
	return series, nil
}

// QueryCopy asks one member after another until one has a copy, and gives read its answer.
func QueryCopy(ctx context.Context, c *Client, q api.Query, read func(io.Reader) error) error {
	return c.query(ctx, q, true, read)
}

// ReadSeries returns what reads an answer into a Series. If the host is lost as it answers, another is asked.
func ReadSeries(series *api.Series) func(io.Reader) error {
	return func(r io.Reader) error {
		if err := series.ReadJSON(r); err != nil {
			return api.Errorf(service.Unavailable, "the answer broke off: %v", err)
		}
		return nil
	}
}

func (c *Client) query(ctx context.Context, q api.Query, ownCopy bool, read func(io.Reader) error) error {
	query := url.Values{"since": {q.Since}, "end": {q.End}, "step": {q.Step}, "field": {q.Field}, "own_copy": {strconv.FormatBool(ownCopy)}}
	if q.Key != nil {
		query.Set("key", *q.Key)
	}
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	return c.request(ctx, anyMember, http.MethodGet, pathOf("/v1/query", q.History)+"?"+query.Encode(), nil, read)
}

// QueryAll gives the parts of an answer in turn, up to the last or an error. It waits so long for each.
// The first part's Stale and KeptSince hold for the whole: it is an error if a later part lacks more than they say.
func (c *Client) QueryAll(ctx context.Context, q api.Query, patience time.Duration) iter.Seq2[*api.Series, error] {
	return func(yield func(*api.Series, error) bool) {
		var first *api.Series
		for rest := q; ; {
			asking, cancel := context.WithTimeout(ctx, patience)
			part, err := c.Query(asking, rest)
			if cancel(); err == nil && first == nil {
				first = new(*part)
				first.Points = nil
			} else if err == nil {
				if err = part.Continues(first); err != nil {
					part = nil
				}
			}
			if !yield(part, err) || err != nil || !part.More {
				return
			}
			rest = rest.After(part.Answer)
		}
	}
}
