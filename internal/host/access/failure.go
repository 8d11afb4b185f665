package access

import (
	"context"
	"errors"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host"
)

// AsFailure never blames the request for work that was cut short, nor says that such work had no effect.
func AsFailure(err error) *api.Error {
	if failure, ok := errors.AsType[*api.Error](err); ok {
		return failure
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, host.ErrStopped) {
		return &api.Error{Code: body.Unavailable, Reason: "the request was cut short: " + err.Error(), Unsure: true}
	}
	return api.Errorf(body.Rejected, "%v", err)
}

// WithDoubt says whether the request that failed with err, which may be nil, may have had an effect.
func WithDoubt(err error, unsure bool) error {
	if err == nil {
		return nil
	}
	failure := *AsFailure(err)
	failure.Unsure = unsure
	return &failure
}
