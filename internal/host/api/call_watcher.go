package api

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/stream"
)

// deskLife is how long a desk stays open after its last call.
const deskLife = time.Second

// longestLook is the most that passes between two looks at how far a search has come.
const longestLook = 200 * time.Millisecond

// callWatcher has the two watchers that one credential's calls to one input share while they keep coming.
type callWatcher struct {
	deskKey
	callPath
	// opened is closed once the finders or err are set.
	opened            chan struct{}
	answers, failures *finder
	err               error
	// desks.mu guards calls, and the use of idle, which runs while there are none.
	calls int
	idle  *time.Timer
}

type deskKey struct {
	errand
	program *body.Program
}

// desks has a Body's.
type desks struct {
	mu   sync.Mutex
	open map[deskKey]*callWatcher
	// cleared has, by output, the program under which its way has been seen empty.
	cleared map[string]*body.Program
}

// deskOf returns the desk for a call, which may not be open yet. It stays until leave is called.
func (s *Server) deskOf(r *Request, program *body.Program) (_ *callWatcher, leave func(), _ error) {
	all, key := &r.places.desks, deskKey{errandOf(r), program}
	all.mu.Lock()
	defer all.mu.Unlock()
	d := all.open[key]
	if d == nil {
		path, err := callPathOf(program, key.input)
		if err != nil {
			return nil, nil, err
		} else if !r.Grant.Scope.HasOutput(path.output) {
			return nil, nil, access.ErrConfined
		}
		d = &callWatcher{deskKey: key, callPath: path, opened: make(chan struct{}), idle: time.NewTimer(deskLife)}
		all.open[key] = d
		go d.run(s.open, all, r.Grant, r.intake, func(broken bool) bool {
			all.mu.Lock()
			defer all.mu.Unlock()
			if broken || d.calls == 0 {
				delete(all.open, key)
			}
			return all.open[key] == nil
		})
	}
	d.calls++
	return d, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if d.calls--; d.calls == 0 {
			d.idle.Reset(deskLife)
		}
	}, nil
}

// run opens the desk, and keeps it until retire says that no call will find it any more.
func (d *callWatcher) run(open context.Context, all *desks, grant access.Grant, in stream.Intake, retire func(broken bool) bool) {
	grant.Scope = nil                                                           // It reads errors too, of which each caller gets only its own.
	c, ctx, done := sharedClient(open, grant, in, func() bool { return false }) // It only watches.
	defer done()
	ctx, stop := whileInTouch(ctx, grant.Body)
	defer stop()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if d.err = d.watch(ctx, c, grant.Body, fail); d.err != nil {
		retire(true)
		close(d.opened)
		return
	}
	all.hasCleared(ctx, grant.Body, d.program, d.output) // Its own calls may leave the way no empty moment.
	close(d.opened)
	for retired := false; !retired; retired = retire(ctx.Err() != nil) {
		select {
		case <-ctx.Done():
		case <-d.idle.C:
		}
	}
}

func (d *callWatcher) watch(ctx context.Context, c *client.Client, b *host.Body, fail func(error)) (err error) {
	d.answers, err = openFinder(ctx, c, d.output, fail, func(got client.Delivery, id string) (callResult, bool) {
		return callResult{answer: got}, record.CallOf(got.Value) == id
	})
	if err != nil {
		return err
	}
	d.failures, err = openFinder(ctx, c, shape.Errors, fail, func(got client.Delivery, id string) (callResult, bool) {
		f, failed := record.ReadFailedCall(got.Value, d.program.Graph)
		if failed != id {
			return callResult{}, false
		}
		return d.failureAt(ctx, b, f.Component, f.Cause)
	})
	return err
}

func (d *callWatcher) failureAt(ctx context.Context, b *host.Body, component, cause string) (_ callResult, onTheWay bool) {
	onTheWay, final := d.placeOf(ctx, b, component)
	return callResult{failedAt: component, cause: component + ": " + strings.TrimSpace(cause), final: final}, onTheWay
}

// placeOf says whether a component is on the way of these calls, and whether its failure is final.
// It asks the Body's other programs, newest first, about one that the watcher's own lacks. A call may outlast many deploys.
func (d *callWatcher) placeOf(ctx context.Context, b *host.Body, name string) (onTheWay, final bool) {
	if _, known := d.program.Index(name); known {
		return d.way[name], d.final[name]
	}
	kept, err := access.Ask(ctx, b, body.Question{Versions: true, Current: true})
	if err != nil {
		return false, false
	}
	for _, version := range kept.Versions {
		var other shape.Program
		if readKept(ctx, b, version.Hash, &other) != nil {
			return false, false
		}
		g, err := graph.Decode(graph.EncodeProgram(&other))
		if err != nil {
			return false, false
		}
		if _, known := g.Index(name); known { // The call's id shows that the value came by its input, whatever that is called there.
			return placeIn(&body.Program{Graph: g}, name)
		}
	}
	return false, false
}

// placeIn is placeOf for the calls of any input.
func placeIn(program *body.Program, name string) (onTheWay, final bool) {
	paths := callPathsThrough(program, name, func(c *shape.Component) bool { return c.Edge == shape.Input && record.CarriesCall(c.Inbox) })
	return len(paths) > 0, !slices.ContainsFunc(paths, func(path callPath) bool { return !path.final[name] })
}

// expectation gives a call's first answer, and its failures. Any other error on either leaves its outcome unknown.
type expectation struct {
	answers, failures <-chan callResult
	stop              func()
}

// expect looks from now on, or among all values that are kept. It begins with the failures that are known.
func (d *callWatcher) expect(id string, kept bool, known ...callResult) expectation {
	answers, failures := make(chan callResult, 1), make(chan callResult, 1+len(known))
	for _, failure := range known {
		failures <- failure
	}
	_, stopAnswers := d.answers.seek(id, kept, answers)
	_, stopFailures := d.failures.seek(id, kept, failures)
	return expectation{answers, failures, func() { stopAnswers(); stopFailures() }}
}

// answerOr returns a call's answer if the output keeps one by now, and otherwise its failure.
// A call can have both if a deploy has since taken a fork out of its way.
func (d *callWatcher) answerOr(ctx context.Context, b *host.Body, id string, failure error) (client.Delivery, error) {
	result := make(chan callResult, 1)
	s, stop := d.answers.seek(id, true, result)
	defer stop()
	// A search is not told that it has seen all, or that nothing is kept. A new watcher's place and the output's counts say so.
	watcher, err := d.answers.client.Receiver(ctx, d.output, client.ReceiverOptions{Watch: true})
	if err != nil {
		return client.Delivery{}, access.WithDoubt(err, true)
	}
	_, end := watcher.Place()
	_ = watcher.Close(ctx) // A watcher has nothing to save.
	for pause := time.Millisecond; ; pause = min(2*pause, longestLook) {
		counts, err := access.Ask(ctx, b, body.Question{Traffic: true, Current: true})
		if err != nil {
			return client.Delivery{}, access.WithDoubt(err, true)
		}
		output, exists := counts.Traffic[d.output]
		if s.dealt.Load() >= end || exists && output.Unacknowledged == 0 {
			conclude([]chan<- callResult{result}, callResult{err: failure})
		}
		select {
		case first := <-result:
			return first.answer, first.err
		case <-ctx.Done():
			return client.Delivery{}, access.WithDoubt(context.Cause(ctx), true)
		case <-time.After(pause):
		}
	}
}
