package runner

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/keepsake"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// ponderer is a custom kind whose calls go through its fields.
type ponderer struct {
	component.ProcessFunc
	begin func(component.Context)
	wake  func(component.Context)
}

type wakingPonderer struct{ ponderer }

func (p wakingPonderer) Begin(ctx component.Context) error {
	if p.begin != nil {
		p.begin(ctx)
	}
	return nil
}

func (p wakingPonderer) Wake(ctx component.Context, _ string, _ time.Time) error {
	p.wake(ctx)
	return nil
}

// Each slow call sees a plan come, after which the next runner has had some rounds.
func TestASlowCallEndsThoughEachIsOvertakenByAPlan(t *testing.T) {
	var ponder func()
	echo := func(ctx component.Context, _ int, v component.Value) error {
		if v.Int() > 0 {
			ponder()
		}
		ctx.Emit(0, v)
		return nil
	}
	timed := func(ctx component.Context, in int, v component.Value) error {
		ctx.Now()
		return echo(ctx, in, v)
	}
	seven := func(ctx component.Context) { _ = echo(ctx, 0, value.Int(7)) }
	for name, c := range map[string]struct {
		processor  component.Processor
		sent, want string
		// slow is how many slow calls may be made, and failure what the error stream has.
		slow    int
		failure string
	}{
		"plain":                    {component.ProcessFunc(echo), "1 2 3", "1 2 3", 3, ""},
		"behind quick ones":        {component.ProcessFunc(echo), "0 0 1 0 2", "0 0 1 0 2", 2, ""},
		"reading the time":         {component.ProcessFunc(timed), "1 2 3", "1 2 3", 3, ""},
		"timed, behind quick ones": {component.ProcessFunc(timed), "0 0 1", "0 0 1", 2, ""},
		"the first after a deploy": {wakingPonderer{ponderer{ProcessFunc: echo, begin: seven}}, "0", "7 0", 1, ""},
		"for a timer": {wakingPonderer{ponderer{wake: seven, ProcessFunc: func(ctx component.Context, _ int, _ component.Value) error {
			ctx.SetTimer("soon", ctx.Now().Add(5*time.Millisecond))
			return nil
		}}}, "0", "7", 1, ""},
		"failing": {component.ProcessFunc(func(ctx component.Context, in int, v component.Value) error {
			if _ = echo(ctx, in, v); v.Int() == 1 {
				return errors.New("one is too many")
			}
			return nil
		}), "1 2", "2", 2, "one is too many"},
		// From the second value on, the first try lacks the key.
		"with state on another host": {component.ProcessFunc(func(ctx component.Context, in int, v component.Value) error {
			if sum, found := ctx.Load("sum"); found {
				v = value.Int(sum.Int() + v.Int())
			}
			ctx.Store("sum", v)
			return echo(ctx, in, v)
		}), "1 2 3", "1 3 6", 5, ""},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, `input "in" { type = int }`, component.Kind{Name: "ponderer", Build: func(b component.Builder) component.Processor {
				from := b.From()
				b.State(from)
				b.Port("", from)
				return c.processor
			}})
			slow := 0
			ponder = func() {
				if slow++; slow > 20 {
					return
				}
				before, s := slow, o.sites[0]
				pass(&s.down, len(s.down))
				o.replan(1)
				for range 10 {
					o.now += int64(time.Millisecond)
					if o.advance(o.sites[0]); slow != before {
						t.Fatal("two calls run at once")
					}
				}
			}
			o.config.Keepsakes, o.far = keepsake.Box{}, true
			o.running = o.checked(`input "in" { type = int }; ponderer "it" { from = in }; output "out" { from = it }`, false)
			o.deploy(o.running, program.Load(o.running, o.kinds), 1)
			var numbers [][]byte
			for _, text := range strings.Fields(c.sent) {
				numbers = append(numbers, component.IntType.Append(nil, value.Int(int64(text[0]-'0'))))
			}
			o.send(numbers...)
			for range 200 {
				s := o.sites[0]
				o.now += int64(time.Millisecond)
				s.pump()
				pass(&s.down, len(s.down))
				if s != o.sites[0] {
					pass(&s.down, len(s.down)) // The call returns.
					continue
				}
				s.Round(o.now)
				pass(&s.up, len(s.up))
				o.save(o.last())
			}
			o.shows("out", c.want)
			if failures := fmt.Sprintf("%s", o.outbox("errors")); slow > c.slow || !strings.Contains(failures, c.failure) {
				t.Errorf("there were %d slow calls, and these failures: %s", slow, failures)
			}
		})
	}
}

// The second call follows one whose step is lost. Another host could make a step that has the same version.
func TestACallThatReadTheTimeIsNotKeptBehindALostStep(t *testing.T) {
	tries := int64(0)
	o := newOwner(t, `input "in" { type = int }`, component.Kind{Name: "dater", Build: func(b component.Builder) component.Processor {
		b.Port("", b.From())
		return component.ProcessFunc(func(ctx component.Context, _ int, _ component.Value) error {
			ctx.Now()
			tries++
			ctx.Emit(0, value.Int(tries))
			return nil
		})
	}})
	box := keepsake.Box{}
	o.config.Keepsakes = box
	o.running = o.checked(`input "in" { type = int }; dater "it" { from = in }; output "out" { from = it }`, false)
	o.deploy(o.running, program.Load(o.running, o.kinds), 1)
	o.rest()
	s, one := o.sites[0], component.IntType.Append(nil, value.Int(1))
	o.send(one)
	for tries < 1 {
		o.workInVain()
	}
	o.send(one)
	for o.workInVain(); !s.units[1].isOut(); {
		o.workInVain()
	}
	o.replan(1)
	pass(&s.down, len(s.down))
	pass(&s.down, len(s.down))
	if tries != 2 || len(box) > 0 {
		t.Errorf("after %d calls, %d results are kept", tries, len(box))
	}
}
