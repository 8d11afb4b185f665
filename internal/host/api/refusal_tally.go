package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/hooktally"
)

// Tallies that could not be saved are tried again after tallyRetry. After some that were, the next wait for tallyGap.
const tallyRetry, tallyGap = time.Second, time.Minute

// tally counts a webhook with a good token. The first is on disk before it is answered, unless the disk is what fails.
func tally(b *host.Body, sort hooktally.Sort, refusal record.Failure) {
	if b.Refusals().Add(sort, refusal) {
		written := make(chan struct{})
		go func() {
			b.Refusals().Flush()
			close(written)
		}()
		select {
		case <-written:
		case <-time.After(refusalPatience):
		}
	}
	go reportTallies(b)
}

// reportTallies returns once the Body has heard of all, or at once if another call sees to that.
func reportTallies(b *host.Body) {
	book := b.Refusals()
	if !book.BeginReporting() {
		return
	}
	for tallies := book.Unreported(); len(tallies) > 0; tallies = book.Unreported() {
		pause := tallyGap
		for _, t := range tallies {
			// It has no deadline, since a report that was given up might still be saved, and then count twice.
			if _, err := access.Submit(context.Background(), b, reportOf(b, t)); err != nil {
				pause = tallyRetry
				break
			}
			book.Clear(t)
		}
		select {
		case <-b.Ended():
			return
		case <-time.After(pause):
		}
	}
}

func reportOf(b *host.Body, t hooktally.Tally) record.Command {
	failure, when := t.Last, t.At.UTC().Format(time.RFC3339)
	if t.Sort == hooktally.Unconfirmed {
		last := fmt.Sprintf("the last, at %s, had %.100s: %s", when, failure.Value, failure.Cause)
		return record.Command{Unconfirmed: &record.Unconfirmed{Input: failure.Component, Count: t.Count, Last: last}}
	}
	failure.Cause = fmt.Sprintf("%s could not enter, or went unconfirmed, and any that was not sent again may be lost; the last, at %s: %s",
		english.Plural(int(t.Count), "webhook", ""), when, failure.Cause)
	return record.Command{Refused: &failure}
}

// tallyUnadmitted counts a webhook that was not let in as one. Unless its token is good, that is only for an input that exists,
// and nothing is kept that the caller chose, since that may be anyone.
func (s *Server) tallyUnadmitted(r *http.Request) {
	b, input := s.hookBody(r), r.PathValue("input")
	if b == nil || b.Program() == nil || b.View().Owner(s.host.Key()) == nil {
		return
	}
	if bearer, err := api.ParseBearer(bearerOf(r)); err == nil {
		if owned := hookInput(b.View(), ident.Sum(bearer.Secret)); owned != "" {
			tally(b, hooktally.Unconfirmed, record.Failure{Component: owned, Cause: "the host did not take the request", Value: refusedValue(r.URL.Query(), nil)})
			return
		}
	}
	if c, err := access.Find(b.Program(), input); err != nil || !c.TakesSends() {
		return
	}
	if b.Refusals().Add(hooktally.BadToken, record.Failure{Component: input, Cause: r.RemoteAddr}) {
		b.Logger().Warn("refused a webhook for its token", "input", input, "from", r.RemoteAddr)
		go b.Refusals().Flush() // To wait would tell a stranger that the input exists.
	}
}

// hookBody returns the Body that a request is for which was not let in, or nil if nothing tells.
func (s *Server) hookBody(r *http.Request) (meant *host.Body) {
	prefix := r.URL.Query().Get("body")
	candidates := s.gate.Candidates(r.Context(), prefix)
	if len(candidates) == 1 {
		return candidates[0]
	}
	if bearer, err := api.ParseBearer(bearerOf(r)); err == nil && prefix == "" {
		prefix = fmt.Sprintf("%x", bearer.Body)
	}
	for _, b := range candidates {
		if !strings.HasPrefix(b.ID().String(), prefix) {
			continue
		}
		if meant != nil {
			return nil
		}
		meant = b
	}
	return meant
}
