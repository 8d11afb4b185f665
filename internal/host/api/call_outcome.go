package api

import (
	"encoding/json"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/stream"
)

// A deploy can give a call that has failed an answer, or the other way round, as long as a copy of its value is anywhere.
// So a try stores its outcome with the call's key before it tells the caller, and the first that is stored counts.
// See journal/bugs/repeated-call-changes-outcome.md.

// conclude takes a try's answer or failure, and returns what its caller is to be told. With fresh, this try has saved the value.
func (d *callWatcher) conclude(r *Request, firstName string, fresh bool, answer client.Delivery, err error) (json.RawMessage, error) {
	call := record.Conclude{FirstName: firstName, Sender: hookSender(r, firstName).Name}
	if call.Sender == "" || err != nil && access.AsFailure(err).Code != api.Failed {
		return answer.Value, err
	}
	latest, doubt := stream.Latest(r.Context(), r.Body)
	switch {
	case doubt != nil:
		return nil, access.WithDoubt(doubt, true)
	case err == nil && fresh && latest == d.program && d.leavesNoCopy:
		return answer.Value, err
	case err != nil:
		call.Outcome.Failure = record.Clip(access.AsFailure(err).Reason)
	default:
		call.Outcome = record.CallOutcome{Stream: answer.Stream, Seq: answer.Seq}
	}
	stored, doubt := access.Submit(r.Context(), r.Body, record.Command{Conclude: &call})
	switch {
	case doubt != nil:
		return nil, access.WithDoubt(doubt, true)
	case *stored.Outcome == call.Outcome:
		return answer.Value, err
	case stored.Outcome.Failure != "":
		return nil, api.Errorf(api.Failed, "%s", stored.Outcome.Failure)
	}
	return nil, access.WithDoubt(api.Errorf(body.Unavailable, "an earlier try was answered, but this one has not found that answer"), true)
}

// storedFailure returns what an earlier try was told, if that failed. It outlasts the failure's place in errors, and the program that it arose in.
// Otherwise it returns the failures that the Body has kept for the call.
func storedFailure(r *Request, firstName string) ([]record.Setback, error) {
	call := record.Conclude{FirstName: firstName, Sender: hookSender(r, firstName).Name}
	if call.Sender == "" {
		return nil, nil
	}
	stored, doubt := access.Submit(r.Context(), r.Body, record.Command{Conclude: &call})
	switch {
	case doubt != nil:
		return nil, access.WithDoubt(doubt, true)
	case stored.Outcome != nil && stored.Outcome.Failure != "":
		return nil, api.Errorf(api.Failed, "%s", stored.Outcome.Failure)
	}
	return stored.Setbacks, nil
}

// onTheWay returns those setbacks that are the call's own.
func (d *callWatcher) onTheWay(r *Request, setbacks []record.Setback) (failures []callResult) {
	for _, s := range setbacks {
		if failure, own := d.failureAt(r.Context(), r.Body, s.Component, s.Cause); own {
			failures = append(failures, failure)
		}
	}
	return failures
}

// leavesNoCopy reports whether the value of a call that reaches an output is the only one in the whole program.
func leavesNoCopy(program *body.Program, output string, starts func(*shape.Component) bool) bool {
	all := map[int]bool{}
	for c := range program.Components {
		all[c] = true
	}
	return finalFailures(program, all, starts)[output]
}
