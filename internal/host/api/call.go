package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/stream"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// A call is a send, and a watch for the value that comes of it. No host remembers one: the Body's log
// has its value once, and its output keeps the answer. See journal/apps.md.
const (
	// A call waits callPatience for its answer, or as long as it asks, up to longestCall.
	callPatience = 30 * time.Second
	longestCall  = 10 * time.Minute
)

// callPath is the part of a program that answers an input's calls.
type callPath struct {
	output string
	// way has the components that lead to the output. The failure of any other is not the call's.
	way map[string]bool
	// final has those of them whose failure leaves the call nothing that could still be answered.
	final map[string]bool
	keeps bool
	// leavesNoCopy says that a call which is answered has no value left anywhere.
	leavesNoCopy bool
}

// callPathOf finds the one output to which an input's calls lead.
func callPathOf(program *body.Program, input string) (callPath, error) {
	if c, err := access.Find(program, input); err != nil || c.Edge != shape.Input {
		return callPath{}, api.Errorf(body.Rejected, "the program has no input named %q", input)
	} else if !record.CarriesCall(c.Inbox) {
		return callPath{}, api.Errorf(body.Rejected, "to be called, %s must be a record with the field %s = string", input, record.CallField)
	}
	paths := callPathsThrough(program, input, func(c *shape.Component) bool { return c.Name == input })
	switch {
	case len(paths) != 1:
		return callPath{}, api.Errorf(body.Rejected, "to be called, %s must lead to one output whose values have the field %s = string, not %d", input, record.CallField, len(paths))
	case !paths[0].keeps: // or it would fill the Body, since calls acknowledge nothing
		return callPath{}, api.Errorf(body.Rejected, `the output that answers %s must say how long it keeps answers, as in keep = "1h"`, input)
	}
	return paths[0], nil
}

// callPathsThrough lists those that have a component on their way, for the calls that enter at starts.
func callPathsThrough(program *body.Program, component string, starts func(*shape.Component) bool) (paths []callPath) {
	for c := range program.Components {
		output := &program.Components[c]
		if output.Edge != shape.Output || output.Shown || !record.CarriesCall(output.Outbox) {
			continue
		}
		path := callPath{output: output.Name, way: map[string]bool{}, keeps: output.KeepCount > 0 || output.KeepFor > 0}
		seen := map[int]bool{}
		program.Upstream(c, func(up int) bool {
			first := !seen[up]
			seen[up], path.way[reporterOf(program, up)] = true, true
			return first
		})
		if path.way[component] {
			path.final, path.leavesNoCopy = finalFailures(program, seen, starts), leavesNoCopy(program, output.Name, starts)
			paths = append(paths, path)
		}
	}
	return paths
}

// callID is the same for each try under one key and credential, and no other caller can work it out.
func callID(r *Request, firstName string) string {
	key := r.Header.Get("Idempotency-Key")
	if key == "" {
		key = rand.Text()
	}
	return fmt.Sprintf("%.32s", ident.Sum(fmt.Appendf(nil, "%s %s %s %s", r.Grant.Token, r.Grant.Key, firstName, key)))
}

func (s *Server) call(r *Request) (any, error) {
	answer, err := s.answerCall(r)
	if err != nil && access.AsFailure(err).Unsure {
		fail(r.Writer, http.StatusGatewayTimeout, access.AsFailure(err))
		return nil, nil
	}
	return answer, err
}

func (s *Server) answerCall(r *Request) (json.RawMessage, error) {
	input := r.PathValue("input")
	patience, err := duration("timeout", r.URL.Query().Get("timeout"), callPatience)
	switch {
	case err != nil:
		return nil, err
	case patience > longestCall:
		return nil, api.Errorf(body.Rejected, "a call's timeout is at most %v", longestCall)
	case !r.Grant.Scope.HasInput(input):
		return nil, access.ErrConfined
	}
	release, err := r.takeStreamPlace()
	if err != nil {
		return nil, err
	}
	defer release()
	afterID, err := r.callValue()
	if err != nil {
		return nil, err
	}
	program, err := stream.Latest(r.Context(), r.Body)
	if err != nil {
		return nil, err
	}
	firstName := r.Body.View().FirstName(input)
	id := callID(r, firstName)
	content := fmt.Appendf(nil, "{%q:%q%s", record.CallField, id, afterID)
	d, leave, err := s.deskOf(r, program)
	if err != nil {
		return nil, err
	}
	defer leave()
	if <-d.opened; d.err != nil {
		return nil, access.WithDoubt(d.err, false)
	}
	expected := d.expect(id, false)
	defer func() { expected.stop() }()
	if r.Header.Get("Idempotency-Key") != "" {
		r.Header.Set("Idempotency-Key", id) // It names the sender, which no other credential may share.
	}
	saved, err := s.sendOne(r, firstName, len(content), func(*value.Type) ([]byte, error) { return content, nil })
	if err != nil {
		return nil, err
	}
	fresh := saved.Epoch != 0
	if !fresh { // An earlier try saved it, so the answer may be there already.
		setbacks, err := storedFailure(r, firstName)
		if err != nil {
			return nil, err
		}
		expected.stop()
		expected = d.expect(id, true, d.onTheWay(r, setbacks)...)
	}
	answer, err := d.await(r, id, fresh, expected, patience)
	return d.conclude(r, firstName, fresh, answer, err)
}

// await returns a saved call's answer or failure, or says why its outcome is unknown.
func (d *callWatcher) await(r *Request, id string, fresh bool, expected expectation, patience time.Duration) (client.Delivery, error) {
	ctx, cancel := context.WithTimeoutCause(r.Context(), patience, api.Errorf(body.Unavailable, "the value is saved, but no answer has come in %v", patience))
	defer cancel()
	var setback string
	for {
		select {
		case first := <-expected.answers:
			return first.answer, first.err
		case failure := <-expected.failures:
			if failure.err != nil {
				return client.Delivery{}, failure.err
			}
			if setback = failure.cause; !failure.final {
				continue
			}
			failed := api.Errorf(api.Failed, "%s", failure.cause)
			switch ended, sole := d.awaitEnd(ctx, r, failure.failedAt, fresh, expected); {
			case sole:
				return client.Delivery{}, failed
			case ended:
				return d.answerOr(ctx, r.Body, id, failed)
			}
		case <-ctx.Done():
			err := context.Cause(ctx)
			if setback != "" {
				err = api.Errorf(body.Unavailable, "%s; it has failed at %s, but the program could still answer it", access.AsFailure(err).Reason, setback)
			}
			return client.Delivery{}, access.WithDoubt(err, true)
		}
	}
}

// callValue reads the request's value, and returns the text that is to follow the call's id in it.
func (r *Request) callValue() ([]byte, error) {
	content := json.RawMessage("{}")
	if err := r.decodeUpTo(shape.MaxPayloadBytes, &content); err != nil {
		return nil, err
	}
	var fields map[string]json.RawMessage
	if json.Unmarshal(content, &fields) != nil || fields == nil || fields[record.CallField] != nil {
		return nil, api.Errorf(body.Rejected, "a call takes a JSON object without the field %s, which the host fills in", record.CallField)
	}
	// The caller's own text goes on, so that the input judges it as it would any send.
	if len(fields) > 0 {
		return append([]byte{','}, content[1:]...), nil
	}
	return content[1:], nil
}
