package api

import (
	"net/http"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host/access"
)

var errStopping = protocol.Errorf(body.Unavailable, "this host is stopping; ask another member")

// statusOf has the codes that the manual lists. The others pass only between a host and the Go client.
var statusOf = map[body.Code]int{
	body.Rejected:        http.StatusBadRequest,
	body.Busy:            http.StatusTooManyRequests,
	body.Closed:          http.StatusGone,
	body.Unavailable:     http.StatusServiceUnavailable,
	protocol.Denied:      http.StatusUnauthorized,
	protocol.Forbidden:   http.StatusForbidden,
	protocol.Invalid:     http.StatusUnprocessableEntity,
	protocol.Failed:      http.StatusUnprocessableEntity,
	protocol.Unconfirmed: http.StatusConflict,
}

func respond(w http.ResponseWriter, result any, err error) {
	if events, ok := w.(*eventWriter); ok && err != nil && isPassing(err) {
		events.problem(access.AsFailure(err))
	} else if err != nil {
		failure := access.AsFailure(err)
		if statusOf[failure.Code] == 0 {
			failure = &protocol.Error{Code: body.Busy, Reason: failure.Reason, Unsure: failure.Unsure, RetryAfter: failure.RetryAfter}
		}
		fail(w, statusOf[failure.Code], failure)
	} else if result != nil {
		reply(w, http.StatusOK, result)
	}
}

func fail(w http.ResponseWriter, status int, failure *protocol.Error) {
	if failure.Code == protocol.Denied {
		w.Header().Set("WWW-Authenticate", "Bearer")
		// A stranger may not hold the connection by trickling the rest of its request.
		w.Header().Set("Connection", "close")
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(lastWords))
	}
	if failure.RetryAfter > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(int((failure.RetryAfter+time.Second-1)/time.Second)))
	}
	reply(w, status, protocol.Problem{Error: failure})
}
