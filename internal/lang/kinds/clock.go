package kinds

import (
	"time"

	"github.com/hearthnet/bodyline/component"
)

const minInterval = time.Millisecond

// clockOnly is the Processor of a component that reads nothing.
type clockOnly struct{}

func (clockOnly) Process(component.Context, int, component.Value) error { return nil }

// interval ticks at a steady pace that local time has no say in.
type interval struct {
	clockOnly
	every time.Duration
}

func buildInterval(b component.Builder) component.Processor {
	b.Port("", component.TimeType)
	every := positive[time.Duration](b, "every")
	if every < minInterval {
		b.Fail("every", "every must be %v or more", minInterval)
	}
	return interval{every: every}
}

func (i interval) Begin(ctx component.Context) error {
	first := later(ctx.Now(), i.every)
	if due, set := ctx.Timer(""); !set || due.After(first) {
		ctx.SetTimer("", first)
	}
	return nil
}

// Wake emits only the last of the ticks that were missed.
func (i interval) Wake(ctx component.Context, _ string, due time.Time) error {
	due = due.Add(max(ctx.Now().Sub(due), 0).Truncate(i.every))
	ctx.Emit(0, component.Time(due))
	ctx.SetTimer("", due.Add(i.every))
	return nil
}

// period is the part of each day from one moment to another.
type period struct {
	calendar
	start, end  moment
	endsNextDay bool
}

func buildDuring(b component.Builder) component.Processor {
	p := &period{
		start: readMoment(b, "start", component.Required[string](b, "start")),
		end:   readMoment(b, "end", component.Required[string](b, "end")),
	}
	p.calendar = readCalendar(b, p.start, p.end)
	p.endsNextDay = p.overnight(p.start, p.end)
	if !b.Has("from") {
		b.Port("", component.BoolType)
		b.State(component.BoolType)
		b.Present(component.StateIsPresent)
		return periodClock{period: p}
	}
	of := b.From()
	b.Port("", of)
	outside := b.Port("outside", of)
	return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
		if inside, _ := p.at(ctx.Now()); inside {
			ctx.Emit(0, v)
		} else {
			ctx.Emit(outside, v)
		}
		return nil
	})
}

// at reports whether now is in the period, and a time until which that will not change.
func (p *period) at(now time.Time) (inside bool, until time.Time) {
	until = now.Add(day / 2)
	today := p.dateOf(now)
	for date := today.Add(-2 * day); !date.After(today.Add(day)); date = date.Add(day) {
		last := date
		if p.endsNextDay {
			last = date.Add(day)
		}
		start, starts := p.on(date, p.start)
		end, ends := p.on(last, p.end)
		switch {
		case starts == pending || ends == past || !p.includes(date) || !end.After(start) || !end.After(now):
		case !start.After(now):
			return true, end
		case start.Before(until):
			until = start
		}
	}
	return false, until
}

// periodClock emits true when its period starts and false when it ends.
type periodClock struct {
	clockOnly
	*period
}

func (periodClock) KeepsDates() {}

func (p periodClock) Begin(ctx component.Context) error {
	inside, until := p.at(ctx.Now())
	if last, known := ctx.Load(""); !known || last.Bool() != inside {
		ctx.Store("", component.Bool(inside))
		ctx.Emit(0, component.Bool(inside))
	}
	ctx.SetTimer("", until)
	return nil
}

func (p periodClock) Wake(ctx component.Context, _ string, _ time.Time) error { return p.Begin(ctx) }
