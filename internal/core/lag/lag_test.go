package lag

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// host gives a Meter its rounds, each late by the same time, and so many bytes before each.
type host struct {
	Meter
	round  timing.Round
	hunger Hunger
}

func (h *host) run(length, late time.Duration, bytes int) (rounds int) {
	for end := h.round.Now + length; h.round.Now < end; rounds++ {
		h.round.Begin(h.round.Next + late)
		h.Hear(bytes, h.round.Now)
		h.Poll(&h.round, h.hunger, false)
	}
	return rounds
}

func TestLevelsFollowTheWaitAndAreSticky(t *testing.T) {
	h := &host{hunger: HeldUp}
	for _, step := range []struct {
		late time.Duration
		want Level
	}{
		{timing.BusyLag - time.Millisecond, Prompt},
		{timing.SlowLag - time.Millisecond, Busy},
		{2 * timing.SlowLag, Slow},
		{timing.SlowLag - time.Millisecond, Slow},
		{timing.BusyLag - time.Millisecond, Busy},
		{time.Millisecond, Prompt},
	} {
		if h.run(timing.SlowSpell, step.late, flowBytes); h.Level() != step.want {
			t.Fatalf("rounds that are %v late give level %d, not %d", step.late, h.Level(), step.want)
		}
	}
}

func TestAHostThatIsNotStarvedIsOnlyBusy(t *testing.T) {
	h := new(host)
	if h.run(timing.SlowSpell, time.Second, flowBytes); h.Level() != Busy {
		t.Errorf("its level is %d", h.Level())
	}
}

func TestAStarvingHostIsALevelWorse(t *testing.T) {
	for late, want := range map[time.Duration]Level{0: Busy, timing.SlowLag - time.Millisecond: Slow, 2 * timing.SlowLag: Slow + 1} {
		h := &host{hunger: Starving}
		if h.run(timing.SlowSpell, late, flowBytes); h.Level() != want {
			t.Errorf("rounds that are %v late give level %d, not %d", late, h.Level(), want)
		}
		if h.Yield(h.round.Now); h.Announced(h.round.Now) != max(want, Slow) {
			t.Errorf("having yielded at level %d, it announces %d", want, h.Announced(h.round.Now))
		}
	}
}

func TestTheHungriestHostsAreStarvedBeforeAnyAlarm(t *testing.T) {
	for hunger := Fed; hunger <= MostHunger; hunger++ {
		var m Meter
		if m.Poll(new(timing.Round), hunger, true); (m.Level() >= Starved) != (hunger >= MostHunger-1) {
			t.Errorf("hunger %d gives level %d", hunger, m.Level())
		}
	}
}

func TestWorkLeavesOnlyForAMuchBetterLevelAndSoonerIfItIsStarved(t *testing.T) {
	for from, want := range []time.Duration{0, 0, 0, time.Second, time.Second, timing.StarvedHaste * time.Second} {
		var s Spell
		var sum time.Duration
		for at := time.Duration(0); at <= time.Second; at += timing.LagInterval {
			sum = s.Note(Busy.Pull(Level(from)), at)
		}
		if sum != want {
			t.Errorf("a second at level %d counts as %v, not %v", from, sum, want)
		}
	}
}

func TestATrickleSetsNoAlarmAndEndsTheLag(t *testing.T) {
	h := &host{hunger: HeldUp}
	h.run(timing.SlowSpell, time.Second, flowBytes)
	h.run(2*timing.IdlePoll, time.Second, 100)
	if rounds := h.run(10*timing.IdlePoll, 0, 100); rounds > 10 || h.Level() != Prompt {
		t.Errorf("a quiet member has %d rounds, at level %d", rounds, h.Level())
	}
}

func TestAStarvedHostIsMeasuredOnFewBytesIfTheyComeSteadily(t *testing.T) {
	for hunger, starved := range []bool{Fed: false, HeldUp: true} {
		var m Meter
		var round timing.Round
		for round.Now < timing.SlowSpell {
			round.Begin(round.Now + 6*timing.SlowLag)
			m.Hear(100, round.Now)
			m.Poll(&round, Hunger(hunger), false)
		}
		if m.Measures() != starved || (m.Level() == Slow) != starved {
			t.Errorf("starved: %v, measured: %v, level %d", starved, m.Measures(), m.Level())
		}
	}
}

func TestABurstFadesBeforeAnythingMoves(t *testing.T) {
	h := &host{hunger: HeldUp}
	h.run(timing.SlowSpell/2, time.Second/4, flowBytes)
	if h.run(timing.SlowSpell/2, 0, flowBytes); h.Level() == Slow {
		t.Errorf("the mean is still %v", h.Mean())
	}
}

func TestOnlyASecondStallCounts(t *testing.T) {
	var m Meter
	for _, at := range []time.Duration{time.Hour, time.Hour + time.Second, 2 * time.Hour} {
		if m.Stalled(at); m.Announced(at) != Prompt {
			t.Fatalf("a lone stall at %v makes a member slow", at)
		}
	}
	again := 2*time.Hour + time.Minute
	if m.Stalled(again); m.Announced(again) != Slow || m.Announced(again+timing.SlowMemory) != Prompt {
		t.Error("a second stall does not make a member slow for a while")
	}
}

func TestASharedHostIsWokenLessAndStillFoundSlow(t *testing.T) {
	var m Meter
	var round timing.Round
	rounds := 0
	for at := time.Second; at < timing.SlowSpell; at, rounds = round.Next+4*timing.SlowLag, rounds+1 {
		round.Begin(at)
		m.Hear(flowBytes, at)
		m.Poll(&round, HeldUp, true)
	}
	if rounds > int(timing.SlowSpell/time.Second) || m.Level() != Slow {
		t.Errorf("it is at level %d after %d rounds", m.Level(), rounds)
	}
}
