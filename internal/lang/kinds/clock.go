package kinds

import (
	"cmp"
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
	every wait
}

func buildInterval(b component.Builder) component.Processor {
	b.Port("", component.TimeType)
	every := readWait(b, "every")
	if every.followed == nil && every.constant < minInterval {
		b.Fail("every", "every must be %v or more", minInterval)
	}
	return interval{every: every}
}

// Begin stops the ticks while a variable makes them too quick, as with "0s".
func (i interval) Begin(ctx component.Context) error {
	every, err := i.every.length(ctx)
	first := later(ctx.Now(), every)
	if due, set := ctx.Timer(""); every < minInterval {
		ctx.CancelTimer("")
	} else if !set || due.After(first) {
		ctx.SetTimer("", first)
	}
	return err
}

func (i interval) Follow(ctx component.Context, before component.Value) error {
	return cmp.Or(i.every.move(ctx, before, i), i.Begin(ctx))
}

// Wake emits only the last of the ticks that were missed.
func (i interval) Wake(ctx component.Context, _ string, due time.Time) error {
	every, err := i.every.length(ctx)
	if every < minInterval {
		return err
	}
	due = due.Add(max(ctx.Now().Sub(due), 0).Truncate(every))
	ctx.Emit(0, component.Time(due))
	ctx.SetTimer("", due.Add(every))
	return nil
}

// period is the part of each day from one moment to another.
type period struct {
	calendar
	start, end  moment
	endsNextDay bool
}

// periods gives a block's period as it is now.
type periods func(component.Context) (*period, error)

func readPeriod(b component.Builder) periods {
	start, end := readTimes(b, "start", component.StringType), readTimes(b, "end", component.StringType)
	place := readCalendar(b, start.first[0], end.first[0])
	between := func(start, end moment) *period { return &period{place, start, end, place.overnight(start, end)} }
	if start.followed == nil && end.followed == nil {
		constant := between(start.first[0], end.first[0])
		return func(component.Context) (*period, error) { return constant, nil }
	}
	return func(ctx component.Context) (*period, error) {
		from, err := start.now(ctx, place)
		to, errOfEnd := end.now(ctx, place)
		if err = cmp.Or(err, errOfEnd); err != nil {
			return nil, err
		}
		return between(from[0], to[0]), nil
	}
}

func buildDuring(b component.Builder) component.Processor {
	current := readPeriod(b)
	if !b.Has("from") {
		b.Port("", component.BoolType)
		b.State(component.BoolType)
		b.Present(component.StateIsPresent)
		return periodClock{current: current}
	}
	of := b.From()
	b.Port("", of)
	outside := b.Port("outside", of)
	return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
		p, err := current(ctx)
		if err != nil {
			return err
		}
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
	current periods
}

func (periodClock) KeepsDates() {}

func (c periodClock) Follow(ctx component.Context, _ component.Value) error { return c.Begin(ctx) }

func (c periodClock) Begin(ctx component.Context) error {
	p, err := c.current(ctx)
	if err != nil {
		return err
	}
	inside, until := p.at(ctx.Now())
	if last, known := ctx.Load(""); !known || last.Bool() != inside {
		ctx.Store("", component.Bool(inside))
		ctx.Emit(0, component.Bool(inside))
	}
	ctx.SetTimer("", until)
	return nil
}

func (c periodClock) Wake(ctx component.Context, _ string, _ time.Time) error { return c.Begin(ctx) }
