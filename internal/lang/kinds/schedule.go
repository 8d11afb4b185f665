package kinds

import (
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	defaultGrace = time.Minute
	// horizonDays is far enough to find the next sunrise after a polar night, on any weekday.
	horizonDays = 380
	// A moment that is woken for within livedThrough was reached by the clock, and not by a step of it.
	livedThrough = time.Second
	// keptStretches bounds what a schedule remembers of its runs.
	keptStretches = 16
)

// schedule emits at moments of the day.
type schedule struct {
	clockOnly
	calendar
	at times
	// moments are those of at, in the copy that one call works with.
	moments []moment
	runLate bool
	grace   time.Duration
	// notesOffset is set if it saves the zone's offset with its timer.
	notesOffset bool
}

func buildSchedule(b component.Builder) component.Processor {
	s := &schedule{runLate: choice(b, "late", "skip", "run") == "run", grace: positiveOr(b, "grace", defaultGrace), notesOffset: b.Language() >= offsetSince}
	var given *component.Expr
	if variables := b.(device.Variables); variables.NamesVariable("at") {
		given, _ = variables.Follow("at", nil)
	} else {
		given = b.Expr("at", nil)
	}
	want := component.ListOf(component.StringType)
	if kind := given.Type().Required().Kind(); kind == value.KindString || kind == value.KindEnum {
		want = component.StringType
	}
	if given.Type().Nullable() {
		want = component.OptionalOf(want)
	}
	if s.at = readTimes(b, "at", want); len(s.at.first) == 0 && s.at.followed == nil {
		b.Fail("at", "name at least one time")
	}
	s.calendar = readCalendar(b, s.at.first...)
	b.Port("", component.TimeType)
	b.Memo(runsType)
	return s
}

// current returns a copy with the moments as they are now.
func (s schedule) current(ctx component.Context) (_ *schedule, err error) {
	s.moments, err = s.at.now(ctx, s.calendar)
	return &s, err
}

// between returns, in order, the instants after from that fall on dates up to last.
func (s *schedule) between(from, last time.Time) (instants []time.Time) {
	for date := s.dateOf(from).Add(-day); !date.After(last); date = date.Add(day) {
		if !s.includes(date) {
			continue
		}
		for _, m := range s.moments {
			if at, occurs := s.on(date, m); occurs == happens && at.After(from) {
				instants = append(instants, at)
			}
		}
	}
	slices.SortFunc(instants, time.Time.Compare)
	return slices.CompactFunc(instants, time.Time.Equal)
}

// next returns the first instant after from, if there ever is one.
func (s *schedule) next(from time.Time) (at time.Time, found bool) {
	horizons := []time.Duration{8, horizonDays}
	if len(s.dates) > 0 {
		horizons = append(horizons, calendarYears*366)
	}
	for _, days := range horizons {
		if coming := s.between(from, s.dateOf(from).Add(days*day)); len(coming) > 0 {
			return coming[0], true
		}
	}
	return at, false
}

// has reports whether an instant is one of the schedule's.
func (s *schedule) has(at time.Time) bool {
	next, _ := s.next(at.Add(-time.Nanosecond))
	return next.Equal(at)
}

func (s *schedule) arm(ctx component.Context) {
	ctx.CancelTimer("")
	if at, found := s.next(ctx.Now()); found {
		ctx.SetTimer("", at)
		s.noteOffset(ctx, at)
	} else if len(s.moments) > 0 {
		ctx.Report("the sun does not do that here within a year, so this schedule has stopped")
	}
}

func (*schedule) KeepsDates() {}

// Begin leaves a timer that is already due, so that an edit cannot swallow a run.
func (s *schedule) Begin(ctx component.Context) (err error) {
	if s, err = s.current(ctx); err != nil {
		return err
	}
	due, set := ctx.Timer("")
	if !set {
		due = ctx.Now()
	} else if sooner := s.byPresentRules(ctx, due); due.After(ctx.Now()) && sooner.Before(due) && s.has(sooner) {
		due = sooner
		ctx.SetTimer("", due)
	}
	if loadRuns(ctx, due).save(ctx); !set || due.After(ctx.Now()) {
		s.arm(ctx)
	}
	return nil
}

func (s *schedule) Follow(ctx component.Context, _ component.Value) error { return s.Begin(ctx) }

// Wake runs at most once however many moments have passed, and reports the rest.
func (s *schedule) Wake(ctx component.Context, _ string, due time.Time) (err error) {
	if s, err = s.current(ctx); err != nil {
		return err
	}
	if later := s.byPresentRules(ctx, due); later.After(ctx.Now()) && later.After(due) {
		s.arm(ctx)
		return nil
	} else if later.After(due) {
		due = later
	}
	now, ran := ctx.Now(), loadRuns(ctx, due)
	passed := append([]time.Time{due}, slices.DeleteFunc(s.between(due, s.dateOf(now).Add(day)), now.Before)...)
	switch last := passed[len(passed)-1]; {
	case ran.has(last) && now.Sub(last) <= livedThrough:
		ctx.Report(fmt.Sprintf("the time was set back, and %s has run already", last.In(s.zone).Format(time.RFC3339)))
	case ran.has(last):
	case now.Sub(last) <= s.grace || s.runLate && !last.Before(ran.since):
		ctx.Emit(0, component.Time(last))
		ran.add(last, s)
		passed = passed[:len(passed)-1]
	}
	if passed = slices.DeleteFunc(passed, func(at time.Time) bool { return at.Before(ran.since) || ran.has(at) }); len(passed) > 0 {
		ctx.Report(fmt.Sprintf("skipped %d run(s) that came while nothing could run them, the first at %s",
			len(passed), passed[0].In(s.zone).Format(time.RFC3339)))
	}
	ran.save(ctx)
	s.arm(ctx)
	return nil
}

// runs is what keeps a schedule from repeating itself when the time is set back. The latest run alone
// would not do: after one in a wrong year, nothing would run until then.
type runs struct {
	// since is when it began. No earlier moment was missed.
	since time.Time
	// stretches are the first and last of moments that ran one after another, in order.
	stretches [][2]time.Time
}

var runsType = component.RecordOf(
	component.Field{Name: "ran", Type: component.ListOf(component.RecordOf(
		component.Field{Name: "first", Type: component.TimeType}, component.Field{Name: "last", Type: component.TimeType}))},
	component.Field{Name: "since", Type: component.TimeType})

// loadRuns returns what is saved, or else that it begins at since.
func loadRuns(ctx component.Context, since time.Time) *runs {
	state, found := ctx.Load("")
	if !found {
		return &runs{since: since}
	}
	r := &runs{since: state.Index(1).Time()}
	for _, stretch := range state.Index(0).Items() {
		r.stretches = append(r.stretches, [2]time.Time{stretch.Index(0).Time(), stretch.Index(1).Time()})
	}
	return r
}

func (r *runs) save(ctx component.Context) {
	var ran []component.Value
	for _, stretch := range r.stretches {
		ran = append(ran, component.Record(component.Time(stretch[0]), component.Time(stretch[1])))
	}
	ctx.Store("", component.Record(component.List(ran...), component.Time(r.since)))
}

func (r *runs) has(at time.Time) bool {
	return slices.ContainsFunc(r.stretches, func(stretch [2]time.Time) bool { return !at.Before(stretch[0]) && !at.After(stretch[1]) })
}

func (r *runs) add(at time.Time, s *schedule) {
	if at.Before(r.since) {
		r.since = at
	}
	i, _ := slices.BinarySearchFunc(r.stretches, at, func(stretch [2]time.Time, at time.Time) int { return stretch[0].Compare(at) })
	if r.stretches = slices.Insert(r.stretches, i, [2]time.Time{at, at}); i > 0 {
		if next, _ := s.next(r.stretches[i-1][1]); next.Equal(at) {
			r.join(i)
		}
	}
	if len(r.stretches) <= keptStretches {
		return
	}
	gapBefore, closest := func(i int) time.Duration { return r.stretches[i][0].Sub(r.stretches[i-1][1]) }, 1
	for i := 2; i < len(r.stretches); i++ {
		if gapBefore(i) < gapBefore(closest) {
			closest = i
		}
	}
	r.join(closest)
}

// join makes one stretch of number i and the one before.
func (r *runs) join(i int) {
	r.stretches[i-1][1] = r.stretches[i][1]
	r.stretches = slices.Delete(r.stretches, i, i+1)
}
