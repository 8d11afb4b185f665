package api

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// A page learns the host's clock from ClockHeader, and says by it when a request is too late. That holds though
// the host never hears of its giving up, as when a phone has left the house.
const (
	ClockHeader    = "Bodyline-Clock"
	deadlineHeader = "Bodyline-Deadline"
)

func withDeadline(r *http.Request) context.Context {
	if deadline, err := strconv.ParseInt(r.Header.Get(deadlineHeader), 10, 64); err == nil {
		return access.WithDeadline(r.Context(), deadline)
	}
	return r.Context()
}

// change makes an attempt on the Body's present state, and another for as long as that moves under it.
func (r *Request) change(attempt Handler) (any, error) {
	for {
		ctx, err := access.UpToDate(r.Context(), r.Body)
		if err != nil {
			return nil, err
		}
		current := *r
		current.Request = r.WithContext(ctx)
		if result, err := attempt(&current); err == nil || access.AsFailure(err).Code != body.Stale {
			return result, err
		}
	}
}

// changing makes each attempt at a change with a handler that reads the request for itself.
func changing(handler Handler) Handler {
	return func(r *Request) (any, error) {
		var content json.RawMessage
		if err := r.Decode(&content); err != nil {
			return nil, err
		}
		return r.change(func(r *Request) (any, error) {
			r.Request.Body = io.NopCloser(bytes.NewReader(content))
			return handler(r)
		})
	}
}
