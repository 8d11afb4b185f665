package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	// alarmDelay is how long after each reading its timer is due.
	alarmDelay = 2 * time.Second
	// timeSlack is how late a timer may be in calm, and how early if it spans a guess of the time.
	timeSlack = 500 * ms
)

// timekeeping is what the truth says of the Body's time.
type timekeeping struct {
	// guessedAt is when a leader last heard nobody who had kept the time, and blindAt when it heard
	// no true calendar either. It cannot know then how long the Body was down.
	guessedAt, blindAt time.Duration
	// mostLate is the longest that a timer has been overdue.
	mostLate time.Duration
}

// noteGuess is called when a leader takes the time from calendars. That excuses nothing unless it had to.
func (p *process) noteGuess() {
	keeps := func(m *machine) bool {
		return m.process != nil && !m.cloned && m.process.keptTime >= max(1, p.newest.Clock.Term) && p.member.View().MemberByKey(m.key) != nil
	}
	p.result.Guesses++
	// A leader's first commit can save a removal, which its View shows only at the end of this round.
	keepers, leader := filter(p.machines, keeps), p.member
	p.after(0, func() {
		if slices.ContainsFunc(keepers, func(m *machine) bool { return leader.View().MemberByKey(m.key) != nil }) {
			p.result.GuessesDespiteKeeper++
		}
	})
	up := p.member.Status().Up
	heard := filter(p.machines, func(m *machine) bool {
		member := p.member.View().MemberByKey(m.key)
		return member != nil && slices.Contains(up, member.ID)
	})
	if slices.ContainsFunc(heard, keeps) {
		return
	}
	p.guessedAt = p.now
	if !slices.ContainsFunc(heard, func(m *machine) bool { return !m.clock.wrong }) {
		p.blindAt = p.now
	}
}

// alarm sets a timer for each reading. Its name says when that truly was, and how wrong the Body's time.
type alarm struct{ *world }

const alarmName = "%d at %d off %d"

func (a alarm) Process(ctx component.Context, _ int, v component.Value) error {
	now := a.now
	if a.dawdle != nil {
		now = a.askedAt
	}
	ctx.SetTimer(fmt.Sprintf(alarmName, v.Int(), now, ctx.Now().Sub(dawn.Add(now))), ctx.Now().Add(alarmDelay))
	return nil
}

func (a alarm) Wake(ctx component.Context, name string, _ time.Time) error {
	var n int64
	var setAt, off time.Duration
	_, err := fmt.Sscanf(name, alarmName, &n, &setAt, &off)
	waited := a.now - setAt
	if alarmDelay-waited > a.excused(setAt, off) {
		a.fail("a timer of %v fired after %v", alarmDelay, waited)
	}
	a.mostLate = max(a.mostLate, waited-alarmDelay)
	ctx.Emit(0, value.Int(n))
	return err
}

// excused returns how early a timer may be, since by promise 3 timers "can be early if clocks are wrong".
// One that spans a guess depends on the calendars at both ends.
func (a alarm) excused(setAt, off time.Duration) time.Duration {
	switch {
	case setAt <= a.blindAt || setAt <= a.guessedAt && off.Abs() > timeSlack/2:
		return alarmDelay
	case setAt <= a.guessedAt:
		return timeSlack + a.stoodStill()
	}
	return a.stoodStill()
}

// stoodStill is for how long steady clocks have been frozen, which no host can measure.
func (w *world) stoodStill() (total time.Duration) {
	for _, m := range w.machines {
		total += w.now - m.clock.monotonic(w.now)
	}
	return total
}

// timeStories always have timers.
var timeStories = []story{
	{"clocks-jump", 0, 0, (*world).clocksJump},
	{"wrong-guess", 0, 0, (*world).wrongGuess},
	{"time-is-kept", 0, 0, (*world).timeIsKept},
	{"late-time", 0, 3, (*world).lateTime},
	{"missed-leader", 3, 3, (*world).missedLeader},
	{"missed-twice", 6, 3, (*world).missedTwice},
	{"clocks-nudged", 0, 3, (*world).clocksNudged},
}

// clocksJump sets many calendars to one wrong date, so that the Body believes them. No timer may notice.
func (w *world) clocksJump() {
	for range 3 {
		date := w.wrongDate(w.machines[0])
		for _, m := range shuffled(&w.timeline, w.members())[w.random.IntN(3):] {
			m.clock.set(w.now, date, false)
		}
		w.endure(w.between(0, 3*time.Second), w.bring("clock jump", func() {}))
	}
	if w.wait(alarmDelay + time.Second); w.mostLate > timeSlack {
		w.fail("a timer of %v fired %v late", alarmDelay, w.mostLate)
	}
}

// clocksNudged moves every calendar by a few seconds. The Body's time must follow, without stepping
// back or hurrying a timer.
func (w *world) clocksNudged() {
	for range 2 {
		by := pick(&w.timeline, time.Duration(1), -1) * w.between(2600*ms, 3*time.Second)
		before := w.leader().process.member.Time()
		for _, m := range w.members() {
			m.clock.set(w.now, m.clock.wall(w.now).Add(by), false)
		}
		w.flurry()
		if w.wait(time.Second); w.leader().process.member.Time().Before(before) {
			w.fail("the time stepped back for an error of %v", by)
		}
		w.endure(0, w.handOver(w.victim()))
		w.wait(max(alarmDelay, -20*by))
		w.settle()
		leader := w.leader()
		if off := leader.process.member.Time().Sub(leader.clock.wall(w.now)); off.Abs() > timeSlack {
			w.fail("the time is still off by %v", off)
		}
	}
}

// wrongGuess restarts every host with a wrong calendar, and then puts the calendars right. The timers
// that were set meanwhile must neither fire early nor wait for a date that is years away.
func (w *world) wrongGuess() {
	on := w.powerCut(w.members()...)
	for _, m := range w.members() {
		w.jumpClock(m)
	}
	w.wait(w.between(0, 2*time.Minute))
	on()
	w.recover()
	w.wait(w.between(0, 3*time.Second))
	for _, m := range shuffled(&w.timeline, w.members()) {
		m.clock.set(w.now, dawn.Add(w.now), false)
		w.wait(w.between(0, 300*ms))
	}
	w.wait(3 * time.Second)
}

// timeIsKept makes every calendar wrong, and restarts all hosts but one, which must pass the time on.
func (w *world) timeIsKept() {
	for _, m := range w.members() {
		w.jumpClock(m)
	}
	for range 2 {
		w.endure(w.between(0, 300*ms), w.powerCut(shuffled(&w.timeline, w.members())[1:]...))
		w.settle()
	}
}

// lateTime holds up the message that tells members the time, on old lines or on new ones. The timers
// that they set next must not fire early when a prompt message follows, or on another host.
func (w *world) lateTime() {
	// A leader tells the time whenever its calendar jumps.
	retell := func() {
		clock := &w.leader().clock
		clock.set(w.now, clock.wall(w.now).Add(time.Hour), false)
	}
	for range 3 {
		leader := w.leader()
		flow := w.bring("queued links", w.impair([]*machine{leader}, w.machines, queueing))
		if w.oneIn(2) {
			retell()
		} else {
			w.kill(w.follower())()
		}
		w.wait(w.between(300*ms, 3*queueTime))
		flow()
		w.wait(w.between(queueTime, 2*queueTime))
		w.flurry()
		if w.oneIn(2) {
			retell()
		} else {
			w.endure(0, w.handOver(w.victim()))
		}
		w.wait(alarmDelay)
		w.settle()
	}
}

// missedLeader cuts off a leader, and restarts all who hear the time from its successor. The timers that
// were set meanwhile must not fire early by the first leader's time, which is a little ahead.
func (w *world) missedLeader() {
	for range 2 {
		first := w.leader()
		others := without(w.members(), first)
		mend := w.bring("cut", w.impairBothWays([]*machine{first}, others, cutting), first)
		w.recover()
		w.flurry()
		w.wait(w.between(300*ms, 600*ms))
		all(w.powerCut(others...), mend)()
		w.wait(alarmDelay)
		w.settle()
	}
}

// missedTwice does the same with members that stay away until each is the only one with the time.
// The later ones have not seen the allowances that were made meanwhile.
func (w *world) missedTwice() {
	holders := w.holders()
	absent := without(w.members(), holders...)
	var mends []heal
	for _, away := range absent {
		mends = append(mends, w.bring("cut", w.impairBothWays([]*machine{away}, w.machines, cutting), away))
	}
	for i, mend := range mends {
		w.endure(0, w.handOver(w.leader()))
		w.wait(time.Second)
		w.flurry()
		w.wait(w.between(300*ms, 600*ms))
		apart := w.bring("cut", w.impair(holders, holders, cutting), holders...) // until they have heard it
		all(w.powerCut(slices.Concat(holders, absent[:i])...), mend)()
		w.wait(400 * ms)
		apart()
		w.wait(alarmDelay + time.Second)
	}
}

func queueing(l *link) *int { return &l.queued }
