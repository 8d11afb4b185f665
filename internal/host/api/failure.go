package api

import (
	"net/http"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host/access"
)

var errStopping = api.Errorf(body.Unavailable, "this host is stopping; ask another member")

// statusOf has the codes that the manual lists. The others pass only between a host and the Go client.
var statusOf = map[body.Code]int{
	body.Rejected:    http.StatusBadRequest,
	body.Busy:        http.StatusTooManyRequests,
	body.Closed:      http.StatusGone,
	body.Unavailable: http.StatusServiceUnavailable,
	api.Denied:       http.StatusUnauthorized,
	api.Forbidden:    http.StatusForbidden,
	api.Invalid:      http.StatusUnprocessableEntity,
	api.Failed:       http.StatusUnprocessableEntity,
	api.Unconfirmed:  http.StatusConflict,
}

func respond(w http.ResponseWriter, result any, err error) {
	if events, ok := w.(*eventWriter); ok && err != nil && isPassing(err) {
		events.problem(access.AsFailure(err))
	} else if err != nil {
		failure := access.AsFailure(err)
		if statusOf[failure.Code] == 0 {
			failure = &api.Error{Code: body.Busy, Reason: failure.Reason, Unsure: failure.Unsure, RetryAfter: failure.RetryAfter}
		}
		fail(w, statusOf[failure.Code], failure)
	} else if result != nil {
		reply(w, http.StatusOK, result)
	}
}

func fail(w http.ResponseWriter, status int, failure *api.Error) {
	if failure.Code == api.Denied {
		w.Header().Set("WWW-Authenticate", "Bearer")
		// A stranger may not hold the connection by trickling the rest of its request.
		w.Header().Set("Connection", "close")
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(lastWords))
	}
	if failure.RetryAfter > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(int((failure.RetryAfter+time.Second-1)/time.Second)))
	}
	reply(w, status, api.Problem{Error: failure})
}
