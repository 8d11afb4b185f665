package api

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/report"
)

// firstAnswer is how long a new relay has to answer, before the owner is told that it has not.
const firstAnswer = 3 * time.Second

func (s *Server) routeRelays() {
	s.Handle("GET /v1/relays", api.Watch, relays)
	s.Handle("POST /v1/relays", api.Owner, changing(setRelays))
}

func relays(r *Request) (any, error) {
	return report.Relays(r.Body.View(), r.Grant.Here, r.Body, r.Body.Allowance().Open || access.IsOperator(r.Context(), r.Body)), nil
}

func setRelays(r *Request) (any, error) {
	var choice api.RelayChoice
	if err := r.Decode(&choice); err != nil {
		return nil, err
	}
	if choice.Relays == nil {
		return nil, api.Errorf(body.Rejected, "relays is missing; to name none, give []")
	}
	chosen, err := relay.Parse(strings.Join(choice.Relays, ","))
	if err != nil {
		return nil, api.Errorf(body.Rejected, "%v", err)
	}
	v := r.Body.View()
	next := v.Settings
	// The secret lasts while there is any relay, so that adding a second keeps the home's admission at the first.
	if next.Relays = relay.Format(chosen); next.Relays == "" {
		next.RelaySecret = ident.Hash{}
	} else if next.RelaySecret.IsZero() {
		next.RelaySecret = ident.Sum(api.NewSecret())
	}
	if err := saveWithKeys(r, v, record.Command{Settings: &next}, func(v *view.View) bool { return v.Settings == next }); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), firstAnswer)
	defer cancel()
	for ctx.Err() == nil && slices.ContainsFunc(chosen, func(to relay.Relay) bool { return errors.Is(r.Body.RelayProblem(to), relay.ErrDialling) }) {
		time.Sleep(10 * time.Millisecond)
	}
	return relays(r)
}
