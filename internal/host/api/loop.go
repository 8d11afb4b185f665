package api

import (
	"context"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
)

// catchUp bounds the wait for this member to start, or to learn what the leader has just confirmed.
const catchUp = 5 * time.Second

// alive waits for a Body that is starting.
func alive(ctx context.Context, b *host.Body) (*host.MemberRun, error) {
	if memberRun := b.Current(); memberRun != nil {
		return memberRun, nil
	}
	b.Hurry()
	ctx, cancel := context.WithTimeout(ctx, catchUp)
	defer cancel()
	memberRun, err := b.Await(ctx)
	if err != nil {
		return nil, protocol.Errorf(body.Unavailable, "the Body is not running on this host at present")
	}
	return memberRun, nil
}

// onLoop starts work on a Body's loop and waits for its callback.
func onLoop[T any](ctx context.Context, b *host.Body, start func(*body.Member, func(T, *body.Error))) (T, error) {
	type outcome struct {
		result T
		err    *body.Error
	}
	var none T
	memberRun, err := alive(ctx, b)
	if err != nil {
		return none, err
	}
	if ctx.Err() != nil {
		return none, msg.Abandonment()
	}
	outcomes := make(chan outcome, 1)
	memberRun.Do(func(m *body.Member) {
		start(m, func(result T, err *body.Error) { outcomes <- outcome{result, err} })
	})
	select {
	case o := <-outcomes:
		outcomes <- o
	case <-memberRun.Done():
	case <-ctx.Done():
	}
	select { // An answer may have come together with the end.
	case o := <-outcomes:
		if o.err != nil {
			return o.result, o.err
		}
		return o.result, nil
	default:
		return none, &protocol.Error{Code: body.Unavailable, Reason: "the host stopped before the Body answered", Unsure: true}
	}
}

func submit(ctx context.Context, b *host.Body, command record.Command) (record.Result, error) {
	return onLoop(ctx, b, func(m *body.Member, done func(record.Result, *body.Error)) { m.SubmitFor(callerOf(ctx), command, done) })
}

// save submits a command, and then gives this member a moment to show it in its View.
func save(ctx context.Context, b *host.Body, command record.Command, shown func(*view.View) bool) error {
	if _, err := submit(ctx, b, command); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUp)
	defer cancel()
	_ = until(ctx, b, func() bool { return shown(b.View()) }) // It is saved either way.
	return nil
}

func ask(ctx context.Context, b *host.Body, question body.Question) (body.Answer, error) {
	answer, err := onLoop(ctx, b, func(m *body.Member, done func(body.Answer, *body.Error)) { m.AskFor(callerOf(ctx), question, done) })
	return answer, withDoubt(err, false)
}

// until waits for a condition on a Body's View and Program.
func until(ctx context.Context, b *host.Body, holds func() bool) error {
	for {
		changed := b.Changed()
		if holds() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// untilBuilt is until for a condition that needs the program, which the host may have put off.
func untilBuilt(ctx context.Context, b *host.Body, holds func() bool) error {
	if holds() {
		return nil
	}
	b.Hurry()
	return until(ctx, b, holds)
}

// deployed returns the program that the member's View names, waiting for it if it is on its way.
func deployed(ctx context.Context, b *host.Body) (*body.Program, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUp)
	defer cancel()
	var program *body.Program
	var view *view.View
	err := untilBuilt(ctx, b, func() bool {
		program, view = b.Program(), b.View()
		return view.Program.IsZero() || program != nil && program.Hash == view.Program
	})
	switch {
	case err != nil:
		return nil, protocol.Errorf(body.Unavailable, "this host has not received the program yet")
	case view.Program.IsZero():
		return nil, protocol.Errorf(body.Rejected, "the Body has no program; deploy one first")
	}
	return program, nil
}
