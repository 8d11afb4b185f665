package bodytime

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// datedEnv has a calendar that shows this long after 1970.
type datedEnv struct {
	local.Env
	calendar time.Duration
}

func (e datedEnv) Wall() time.Time { return time.Unix(0, int64(e.calendar)) }

func TestARestartOfAllDoesNotCountASmallStepOfTheCalendars(t *testing.T) {
	for _, step := range []time.Duration{1500 * time.Millisecond, timing.ClockNudge, time.Millisecond} {
		b := &boards{log: ledger.NewSpeculative(&ledger.Ledger{Metadata: judge.Metadata{View: &view.View{Members: make([]view.Member, 2)}}}, 1)}
		b.boot(time.Duration(earliestWall)+time.Hour, true)
		b.run(time.Hour)
		stepped := b.calendar + step
		b.member.Env = datedEnv{b.member.Env, stepped}
		if b.WatchWall() {
			b.sync(0)
		}
		at, epoch := b.log.Time, b.log.View.Plan.Epoch
		b.calendar = stepped
		b.boot(0, true)
		if age := time.Duration(b.log.Time - b.log.View.Clock.Corrected(at, epoch)).Round(time.Millisecond); age != 0 {
			t.Errorf("in no time after a step of %v, a stamp has aged by %v", step, age)
		}
	}
}

// pausedEnv reads both clocks this long after the round began.
type pausedEnv struct {
	local.Env
	pause time.Duration
}

func (e pausedEnv) Wall() time.Time    { return e.Env.Wall().Add(e.pause) }
func (e pausedEnv) Now() time.Duration { return e.Env.Now() + e.pause }

func TestAPauseIsNoNudgeAndNudgesAddUpToAJump(t *testing.T) {
	c := newClock()
	env := c.member.Env
	if c.member.Env = (pausedEnv{env, time.Second}); c.WatchWall() {
		t.Error("a pause has passed for a nudge")
	}
	for jumps := range 2 {
		if c.member.Env = (datedEnv{env, c.wallOffset + c.member.Now + 1500*time.Millisecond}); !c.WatchWall() || c.jumps != jumps {
			t.Errorf("nudge %d went unnoticed, or made it %d jumps", jumps+1, c.jumps)
		}
	}
}
