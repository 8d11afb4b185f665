package access

import (
	"context"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
)

// Stranded reports whether a Body is known to have no majority.
func Stranded(ctx context.Context, b *host.Body) bool {
	majority := false
	if run := b.Current(); run != nil && run.Call(ctx, func(m *body.Member) { majority = m.Status().Majority }) != nil {
		return false
	}
	return !majority
}

// CatchUp bounds the wait for this member to start, or to learn what the leader has just confirmed.
const CatchUp = 5 * time.Second

// Alive waits for a Body that is starting.
func Alive(ctx context.Context, b *host.Body) (*host.MemberRun, error) {
	if memberRun := b.Current(); memberRun != nil {
		return memberRun, nil
	}
	b.Hurry()
	ctx, cancel := context.WithTimeout(ctx, CatchUp)
	defer cancel()
	memberRun, err := b.Await(ctx)
	if err != nil {
		return nil, api.Errorf(body.Unavailable, "the Body is not running on this host at present")
	}
	return memberRun, nil
}

// OnLoop starts work on a Body's loop and waits for its callback.
func OnLoop[T any](ctx context.Context, b *host.Body, start func(*body.Member, func(T, *body.Error))) (T, error) {
	type outcome struct {
		result T
		err    *body.Error
	}
	var none T
	memberRun, err := Alive(ctx, b)
	if err != nil {
		return none, err
	}
	if ctx.Err() != nil {
		return none, service.Abandonment()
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
		return none, &api.Error{Code: body.Unavailable, Reason: "the host stopped before the Body answered", Unsure: true}
	}
}

// Submit has the Body save a command for ctx's caller.
func Submit(ctx context.Context, b *host.Body, command record.Command) (record.Result, error) {
	return OnLoop(ctx, b, func(m *body.Member, done func(record.Result, *body.Error)) { m.SubmitFor(CallerOf(ctx), command, done) })
}

// Save submits a command, and then gives this member a moment to show it in its View.
func Save(ctx context.Context, b *host.Body, command record.Command, shown func(*view.View) bool) error {
	if _, err := Submit(ctx, b, command); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, CatchUp)
	defer cancel()
	_ = Until(ctx, b, func() bool { return shown(b.View()) }) // It is saved either way.
	// The next command may read this host's folder, and after a crash the host goes by that until there is a leader.
	_ = b.SaveView() // If that fails, the host logs it and tries again.
	return nil
}

// Ask puts a question to the Body's leader for ctx's caller.
func Ask(ctx context.Context, b *host.Body, question body.Question) (body.Answer, error) {
	answer, err := OnLoop(ctx, b, func(m *body.Member, done func(body.Answer, *body.Error)) { m.AskFor(CallerOf(ctx), question, done) })
	return answer, WithDoubt(err, false)
}

// Until waits for a condition on a Body's View and Program.
func Until(ctx context.Context, b *host.Body, holds func() bool) error {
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

// UntilBuilt is until for a condition that needs the program, which the host may have put off.
func UntilBuilt(ctx context.Context, b *host.Body, holds func() bool) error {
	if holds() {
		return nil
	}
	b.Hurry()
	return Until(ctx, b, holds)
}

// Deployed returns the program that the member's View names, waiting for it if it is on its way.
func Deployed(ctx context.Context, b *host.Body) (*body.Program, error) {
	ctx, cancel := context.WithTimeout(ctx, CatchUp)
	defer cancel()
	var program *body.Program
	var v *view.View
	err := UntilBuilt(ctx, b, func() bool {
		program, v = b.Program(), b.View()
		return v.Program.IsZero() || program != nil && program.Hash == v.Program
	})
	switch {
	case err != nil:
		return nil, api.Errorf(body.Unavailable, "this host has not received the program yet")
	case v.Program.IsZero():
		return nil, api.Errorf(body.Rejected, "the Body has no program; deploy one first")
	}
	return program, nil
}

// BodyTime reads the Body's clock, which may differ from this host's.
func BodyTime(ctx context.Context, b *host.Body) (time.Time, error) {
	return OnLoop(ctx, b, func(m *body.Member, done func(time.Time, *body.Error)) { done(m.Time(), nil) })
}

// MemberStatus returns what this member knows of the Body. It needs no majority.
func MemberStatus(ctx context.Context, b *host.Body) (body.Status, error) {
	return OnLoop(ctx, b, func(m *body.Member, done func(body.Status, *body.Error)) { done(m.Status(), nil) })
}
