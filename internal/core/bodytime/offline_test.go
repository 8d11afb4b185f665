package bodytime

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// boards is a Body of two whose leader's plans are applied to the Clock at once.
type boards struct {
	*Clock
	log      *ledger.Speculative
	calendar time.Duration
	// jumped is how often the follower's has, between a boot and the election.
	jumped int
	// unserved takes the time service away.
	unserved bool
}

// boot starts both with calendars that have moved by so much since the power went.
func (b *boards) boot(moved time.Duration, synced bool) { b.plan(b.lead(moved, synced)) }

// lead is boot without the plan.
func (b *boards) lead(moved time.Duration, synced bool) (term uint64) {
	term = b.log.View.Clock.Term + 1
	b.Clock = newClock()
	b.peers.All = append(b.peers.All, &peers.Peer{Greeted: true})
	b.peers.All[0].Greeting.WallJumps = b.jumped
	b.set(b.calendar+moved-b.member.Now-b.wallOffset, synced)
	b.Lead(b.log, term)
	return term
}

func (b *boards) set(by time.Duration, synced bool) {
	b.wallOffset += by
	follower := b.peers.All[0]
	follower.WallOffset, b.service = b.wallOffset, msg.CalendarUnsynced
	if b.unserved {
		b.service = ""
	}
	if follower.Greeting.Calendar = b.service; synced {
		follower.Greeting.Calendar = msg.CalendarSynced
	}
}

func (b *boards) plan(term uint64) {
	r, v := b.Retiming(b.log), b.log.View
	v.Plan = view.Plan{Epoch: v.Plan.Epoch + 1, Term: term, Retiming: &r}
	v.Clock = v.Clock.After(&v.Plan)
	b.run(0)
}

func (b *boards) run(d time.Duration) {
	b.member.Now += d
	b.log.Time, b.calendar = b.BodyTime(b.log), b.wallOffset+b.member.Now
}

func (b *boards) sync(by time.Duration) { b.set(by, true); b.plan(b.term) }

func TestARunWithoutTheTimeServiceIsNotAgedByTheOutageBeforeIt(t *testing.T) {
	const long = 48 * time.Hour
	restored := func(b *boards) { b.boot(0, false) }
	for name, c := range map[string]struct {
		first, second  func(*boards)
		older, younger time.Duration
	}{
		"set after the second start":   {restored, func(b *boards) { restored(b); b.sync(long) }, long, 0},
		"set before the second start":  {restored, func(b *boards) { b.boot(long, true) }, long, 0},
		"set just before the election": {restored, func(b *boards) { b.jumped = 1; b.boot(long, false); b.sync(0) }, long, 0},
		"set after a third":            {restored, func(b *boards) { restored(b); b.run(0); restored(b); b.sync(long) }, long, 0},
		"confirmed without a step":     {func(b *boards) { restored(b); b.sync(0) }, func(b *boards) { restored(b); b.sync(long) }, long, long},
		"confirmed at the start":       {func(b *boards) { b.boot(0, true) }, func(b *boards) { b.boot(long, true) }, long, long},
		"another time service":         {func(b *boards) { b.unserved = true; restored(b) }, func(b *boards) { restored(b); b.set(long, false); b.plan(b.term) }, long, long},
		"calendars that ran on":        {func(b *boards) { b.boot(long, false) }, func(b *boards) { b.boot(long, true) }, 2 * long, long},
		"calendars that run on":        {restored, func(b *boards) { b.boot(long, false); b.sync(0) }, long, long},
	} {
		b := &boards{log: ledger.NewSpeculative(&ledger.Ledger{Metadata: judge.Metadata{View: &view.View{Members: make([]view.Member, 2)}}}, 1)}
		b.boot(time.Duration(earliestWall)+long, true)
		b.run(time.Hour)
		stamp := func() func() time.Duration {
			at, epoch := b.log.Time, b.log.View.Plan.Epoch
			return func() time.Duration {
				return time.Duration(b.log.Time - b.log.View.Clock.Corrected(at, epoch)).Round(time.Millisecond)
			}
		}
		older := stamp()
		c.first(b)
		b.run(time.Hour)
		younger := stamp()
		// Each outage that the calendars have timed has its margin, and only in one case do they time both.
		fits := func(age, want time.Duration) bool {
			return want-max(want/long, 1)*timing.OutageMargin <= age && age <= want
		}
		if c.second(b); !fits(older(), c.older+time.Hour) || !fits(younger(), c.younger) {
			t.Errorf("%s: the ages are %v and %v, not %v and %v", name, older(), younger(), c.older+time.Hour, c.younger)
		}
	}
}

// See journal/bugs/two-cold-starts-age-timers.md.
func TestAnOutageAgesWhatAShortRunBeganWithAConfirmedTime(t *testing.T) {
	const long = 48 * time.Hour
	for name, start := range map[string]func(*boards){
		"at the start":   func(b *boards) { b.boot(time.Minute, true) },
		"without a step": func(b *boards) { b.boot(0, false); b.sync(0) },
		"by a step":      func(b *boards) { b.boot(0, false); b.sync(time.Hour) },
	} {
		v := &view.View{Version: version.Newest, Members: make([]view.Member, 2)}
		b := &boards{log: ledger.NewSpeculative(&ledger.Ledger{Metadata: judge.Metadata{View: v}}, 1)}
		b.boot(time.Duration(earliestWall)+long, true)
		b.run(time.Hour)
		start(b)
		b.run(time.Minute)
		at, epoch := b.log.Time, b.log.View.Plan.Epoch
		b.boot(0, false)
		b.sync(long)
		if age := time.Duration(b.log.Time - b.log.View.Clock.Corrected(at, epoch)); age.Round(time.Minute) != long {
			t.Errorf("confirmed %s: after two days without power, its age is %v", name, age)
		}
	}
}

// See journal/bugs/restart-fires-disarmed-alarm.md.
func TestAValueIsAsOldBeforeAnOutageIsRecordedAsAfter(t *testing.T) {
	const long = 48 * time.Hour
	for synced, want := range map[bool]time.Duration{true: long, false: 0} {
		b := &boards{log: ledger.NewSpeculative(&ledger.Ledger{Metadata: judge.Metadata{View: &view.View{Members: make([]view.Member, 2)}}}, 1)}
		b.boot(time.Duration(earliestWall)+long, true)
		b.run(time.Hour)
		b.boot(0, synced)
		b.run(time.Hour)
		at, saved := b.log.Time, b.log.View.Clock
		check := func(when string) {
			if age := time.Duration(b.TimeFor(&saved, b.log) - at); age.Round(time.Minute) != want {
				t.Errorf("%s the plan, its age is %v, not %v", when, age, want)
			}
		}
		term := b.lead(long, true)
		check("before")
		b.plan(term)
		check("after")
	}
}
