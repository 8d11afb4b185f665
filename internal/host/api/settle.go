package api

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/report"
)

func settle(r *Request) (any, error) {
	var settlement api.Settlement
	if err := r.Decode(&settlement); err != nil {
		return nil, err
	}
	settlement.Last = cmp.Or(settlement.Last, settlement.First)
	answer, err := access.Ask(r.Context(), r.Body, body.Question{Losses: true, Current: true})
	if err != nil {
		return nil, err
	}
	meant := func(component string, seq uint64) bool {
		return component == settlement.Component && settlement.First <= seq && seq <= settlement.Last
	}
	switch {
	case slices.ContainsFunc(answer.Doubts, func(d record.Doubt) bool { return meant(d.Component, d.Seq) }):
	case !slices.ContainsFunc(answer.Stalls, func(t record.Trouble) bool { return meant(t.Component, t.Seq) }):
		return nil, api.Errorf(body.Rejected, "%s has no such value in doubt or stuck; `bodyline losses` and `bodyline status` list them", settlement.Component)
	case settlement.Verdict != record.Drop && settlement.Verdict != record.Done:
		return nil, api.Errorf(body.Rejected, "%s is still trying that value; say drop to give it up", settlement.Component)
	}
	_, err = access.Submit(r.Context(), r.Body, record.Command{Settle: &settlement})
	return done, err
}

func dismiss(r *Request) (any, error) {
	var request api.Dismiss
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	result, err := access.Submit(r.Context(), r.Body, record.Command{Dismiss: &request})
	if err != nil {
		return nil, err
	}
	badTokens := r.Body.Refusals().BadTokens(request.Component)
	r.Body.Refusals().Clear(badTokens...)
	return api.Dismissal{Dismissed: append(report.ExplainAll(result.Dismissed), report.BadTokens(badTokens)...)}, nil
}
