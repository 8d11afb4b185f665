package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/hooktally"
)

const (
	// refusedBytes of a refused request at most are kept for the owner.
	refusedBytes = 1 << 10
	// refusalPatience is how long a device's answer waits for its refusal to be saved.
	refusalPatience = 2 * time.Second
	// At most one refusal of a Body's webhooks is logged in refusalLogGap.
	refusalLogGap = time.Second
)

// reportRefusal tells the owner of a webhook that is not known to have entered, since a device tells nobody what it was answered.
// A request that would be refused again goes to the error stream at once. Others are tallied,
// since their senders may try again many times, and the Body may be unable to save anything.
func reportRefusal(r *Request, input string, refusal *api.Error, content []byte) {
	reason := fmt.Sprintf("%.500s", strings.TrimPrefix(refusal.Reason, "refused: "))
	if last, now := r.places.refusalLogged.Load(), access.Clock(); now-last >= refusalLogGap.Milliseconds() && r.places.refusalLogged.CompareAndSwap(last, now) {
		r.Body.Logger().Warn("refused a webhook", "input", input, "reason", reason)
	}
	failure := record.Failure{Component: input, Cause: reason, Value: refusedValue(r.URL.Query(), content)}
	switch {
	case refusal.Code != body.Rejected && refusal.Code != api.Forbidden:
		tally(r.Body, hooktally.Unconfirmed, failure)
	case !saveRefusal(r, failure):
		tally(r.Body, hooktally.Faulty, failure)
	}
}

// saveRefusal reports whether a refusal is known to have been saved.
func saveRefusal(r *Request, failure record.Failure) bool {
	if !r.places.hooks.TryAcquire(1) {
		return false
	}
	defer r.places.hooks.Release(1)
	// The report is the host's own, so it does not lapse when the device hangs up.
	ctx, cancel := context.WithTimeout(context.Background(), refusalPatience)
	defer cancel()
	failure.Cause = "a webhook was refused: " + failure.Cause
	_, err := access.Submit(ctx, r.Body, record.Command{Refused: &failure})
	return err == nil
}

// refusedValue returns what a request carried, without its token: as it stands if that is JSON, and otherwise as a string.
func refusedValue(query url.Values, content []byte) json.RawMessage {
	query.Del("token")
	if len(content) == 0 && len(query) == 1 && len(query["value"]) == 1 {
		content = []byte(query.Get("value"))
	} else if len(content) == 0 {
		content = []byte(query.Encode())
	}
	switch {
	case len(content) > refusedBytes:
		return wire.MustJSON(string(content[:refusedBytes]) + "…")
	case json.Valid(content) && utf8.Valid(content):
		return content
	}
	return wire.MustJSON(string(content))
}
