package liveness_test

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/liveness"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// exchange has two ends write to each other every beat until some time, and returns that.
func exchange(a, b *liveness.Link, now, until, trip time.Duration) time.Duration {
	for ; now < until; now += trip + timing.BriskBeat {
		b.Arrive(now+trip/2, a.Write(now, true), false)
		a.Arrive(now+trip, b.Write(now+trip/2, true), false)
	}
	return now
}

func openPair() (a, b *liveness.Link, now time.Duration) {
	a, b = &liveness.Link{}, &liveness.Link{}
	a.Open(time.Second, false)
	b.Open(time.Second, false)
	return a, b, exchange(a, b, time.Second, 10*time.Second, 2*ms)
}

func TestBeatsThatWaitedOutAStallDoNotPassForDistance(t *testing.T) {
	a, b, now := openPair()
	var held []liveness.Beat
	for range 100 {
		held, now = append(held, b.Write(now, true)), now+50*ms
	}
	for _, beat := range held[:50] { // the rest are lost with the session
		a.Arrive(now, beat, false)
	}
	if noticed := pollUntilLost(a, now, 0, false) - now; noticed > timing.MaxSilence {
		t.Errorf("the next loss was noticed after %v", noticed)
	}
}

func TestALinkThatHasGrownLongIsStillMeasured(t *testing.T) {
	a, b, now := openPair()
	now = exchange(a, b, now, now+20*time.Second, 800*ms)
	if beat := a.Datagram(now + time.Second); beat.Pledge != timing.StrainedBeat {
		t.Errorf("it pledges %v, like a near host", beat.Pledge)
	}
}

func TestTheLastOfTwoWritesInOneInstantIsMissedIfItSticks(t *testing.T) {
	a, b, now := openPair()
	a.Arrive(now, b.Write(now, true), false)
	b.Write(now, true)
	for until := now + timing.MaxSilence; now < until; now += 5 * ms {
		a.Arrive(now, b.Datagram(now), true)
		if a.Poll(now, func() bool { return false }).Lost == liveness.Stuck {
			return
		}
	}
	t.Error("the session goes on")
}

func TestAPeerThatComesBackOnlyToGoAgainIsNotWaitedForTwice(t *testing.T) {
	// The peer has pledged an idle beat, on a link without datagrams. Nothing may be added to what a flawless one of those gets.
	// That is IdleBeat, Margin, ResendMargin and DozeMargin, spelled out so that the limit does not grow with them.
	const once = (1000 + 45 + 200 + 80) * ms
	for back, most := range map[time.Duration]time.Duration{100 * ms: once, 2 * timing.SteadyTime: timing.MaxSilence} {
		a, b, now := openPair()
		for until := now + 1500*ms; now < until; now += 5 * ms {
			a.Next(now)
			a.Poll(now, func() bool { return false })
		}
		now = exchange(a, b, now, now+back, 2*ms)
		if noticed := pollUntilLost(a, now, 0, false) - now; noticed > most || noticed < most/8 {
			t.Errorf("back for %v, it was given up after %v", back, noticed)
		}
	}
}

func TestAStreamThatKeepsStandingStillEndsItsSessionButOneThatSeldomDoesIsKept(t *testing.T) {
	const halt = 650 * ms
	for flows, ends := range map[time.Duration]bool{60 * ms: true, 2 * time.Second: false} {
		a, b, began := openPair()
		var lost liveness.Loss
		for now := began; lost == "" && now < began+map[bool]time.Duration{true: 3 * time.Second, false: time.Minute}[ends]; now += 5 * ms {
			if write := b.Write(now, true); (now-began)%(halt+flows) >= halt {
				a.Arrive(now, write, false)
			}
			a.Arrive(now, b.Datagram(now), true)
			b.Arrive(now, a.Datagram(now), true)
			lost = a.Poll(now, func() bool { return false }).Lost
			a.Next(now)
		}
		if (lost != "") != ends {
			t.Errorf("with %v between halts, the loss was %q", flows, lost)
		}
	}
}
