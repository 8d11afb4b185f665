package sim

import (
	"iter"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Apart implements body.Env. The work is a coroutine, so that a call can take simulated time.
func (p *process) Apart(work, then func()) {
	askedAt := p.now
	resume, _ := iter.Pull(func(sleep func(time.Duration) bool) {
		p.dawdle = func(d time.Duration) {
			dawdle := p.dawdle
			p.dawdle = nil
			sleep(d)
			p.dawdle = dawdle
		}
		p.askedAt = askedAt
		work()
		p.dawdle = nil
	})
	var step func()
	step = func() {
		p.aside(func() {
			if d, asleep := resume(); asleep {
				p.after(d, step)
			} else {
				p.Post(then)
			}
		})
	}
	// Work that has not begun holds no goroutine.
	p.after(p.about(ms/2), step)
}

// dawdlerKind takes as many seconds over each value as that says.
func (w *world) dawdlerKind() component.Kind {
	return component.Kind{Name: "dawdler", Standard: true, Unbounded: true, Build: func(b component.Builder) component.Processor {
		b.Port("", b.From())
		return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
			if w.dawdle == nil {
				w.fail("a slow call was made on a host's loop")
			} else {
				w.dawdle(time.Duration(v.Int()) * time.Second)
			}
			ctx.Emit(0, v)
			return nil
		})
	}}
}

const slowBranch = `
variable "once" { start = 0 }
script "seconds" {
  from  = once
  start = 0
  next  = 0
  send  = [2, 2, 14, 2, 0]
}
dawdler "slow" { from = seconds }
`

// slowValues has one component take seconds over its values, and too long over one. That one fails, and
// nothing else notices.
func (w *world) slowValues() {
	slow, err := w.extend(w.opening(), slowBranch)
	w.must(err)
	before := w.newest.Program
	w.command(record.Command{Deploy: &record.Deploy{Program: slow}}, func(record.Result) {})
	w.await("its plan", settleLimit, func() bool { return w.newest.Program != before && w.newest.Plan.Program == w.newest.Program })
	w.wait(3 * time.Second)
	epoch := w.newest.Plan.Epoch
	for range 4 {
		delivered := w.checker.Summary().Delivered
		if w.wait(5 * time.Second); w.checker.Summary().Delivered == delivered {
			w.fail("other paths wait for a slow value")
		}
	}
	if w.newest.Plan.Epoch != epoch {
		w.fail("a slow value brought a new plan: %s", w.newest.Plan.Cause)
	}
	if slow := w.ask(body.Question{Traffic: true}).Traffic["slow"]; slow.In != 5 || slow.Out != 4 || slow.Failed != 1 {
		w.fail("of five slow values, one too slow, there came %+v", slow)
	}
}
