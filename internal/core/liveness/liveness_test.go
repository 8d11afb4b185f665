package liveness_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/liveness"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const busy = 5 * ms

func TestALossIsNoticedInTimeAndNoLiveHostIsGivenUp(t *testing.T) {
	testkit.Long(t)
	// Each has the most for a busy mesh, and for an idle one.
	limits := map[string][2]time.Duration{
		"wire":                  {70 * ms, 1100 * ms},
		"wire with hiccups":     {150 * ms, 1200 * ms},
		"no UDP":                {270 * ms, 1300 * ms},
		"bad Wi-Fi":             {1400 * ms, 1700 * ms},
		"round trips of 100 ms": {350 * ms, 1200 * ms},
	}
	for _, s := range settings {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			for seed := range map[bool]uint64{false: 10, true: 1}[testkit.Short()] {
				for i, every := range []time.Duration{busy, 0} {
					limit := limits[s.name][i]
					if limit == 0 {
						limit = timing.MaxSilence + 500*ms
					}
					if mistaken, noticed, _ := trial(s, design{}, every, time.Minute, seed); mistaken || noticed > limit {
						t.Errorf("seed %d, work every %v: mistaken: %v, noticed after %v", seed, every, mistaken, noticed)
					}
				}
			}
		})
	}
}

// settled returns a mesh on a wire whose links have proved themselves.
func settled(workEvery time.Duration) *mesh {
	m := newMesh(wire, design{}, workEvery, 1)
	m.run(15*time.Second + 100*ms)
	return m
}

func TestAnIdleLinkBeatsOnceASecondAndWorkIsItsProbe(t *testing.T) {
	m := settled(0)
	m.datagrams = 0
	if m.run(time.Minute); m.datagrams != 60*hosts*(hosts-1) {
		t.Errorf("%d datagrams in a minute", m.datagrams)
	}
	m.write(m.ends[0][1], true, nil)
	if noticed := m.silence(1); noticed > 170*ms {
		t.Errorf("noticed after %v", noticed)
	}
}

func TestOneBrokenLinkGetsLongerAndDoesNotSpread(t *testing.T) {
	m := settled(busy)
	m.cut = func(from, to int) bool { return from+to == 1 }
	began := m.now
	if m.run(5 * time.Second); len(m.losses) != 2 || slices.Min(m.losses)-began < timing.LoneMargin || slices.Max(m.losses)-began > 400*ms {
		t.Errorf("cut at %v, and given up at %v", began, m.losses)
	}
}

func TestAStreamThatStandsStillEndsItsSessionButALostPacketDoesNot(t *testing.T) {
	for held, losses := range map[time.Duration]int{3 * timing.ResendMargin: 0, time.Hour: 2} {
		m := settled(busy)
		m.ends[0][1].streamAt = m.now + held
		if m.run(1500 * ms); len(m.losses) != losses {
			t.Errorf("held for %v: %d ends gave up", held, len(m.losses))
		}
	}
}

func TestALossIsNoticedAsSoonWhileAStreamIsHeldUp(t *testing.T) {
	m := settled(busy)
	for _, ends := range m.ends {
		for _, e := range ends {
			e.streamAt = m.now + 500*ms
		}
	}
	if m.run(30 * ms); len(m.losses) > 0 {
		t.Fatal("a held stream counted as silence")
	}
	if noticed := m.silence(0); noticed > 100*ms {
		t.Errorf("noticed after %v", noticed)
	}
}

func TestHostsThatWerePausedTogetherListenBeforeTheyAccuse(t *testing.T) {
	for _, every := range []time.Duration{busy, 0} {
		m := settled(every)
		for host := range hosts {
			m.runsAt[host] = m.now + 40*time.Second
		}
		if m.run(time.Minute); len(m.losses) > 0 {
			t.Errorf("work every %v: %d give-ups", every, len(m.losses))
		}
	}
}

// pollUntilLost polls a link late by some time, and returns when it gives up.
func pollUntilLost(l *liveness.Link, now, late time.Duration, unread bool) time.Duration {
	for l.Poll(now, func() bool { return unread }).Lost == "" {
		l.Datagram(now)
		now = max(now, l.Next(now)) + late
	}
	return now
}

func TestAStarvedHostStillGivesUpButNotWhileBytesWaitForIt(t *testing.T) {
	m := settled(busy)
	starved, behind := m.ends[0][1].Link, m.ends[0][1].Link
	if took := pollUntilLost(&starved, m.now, 90*ms, false) - m.now; took > 600*ms {
		t.Errorf("many short stalls added up to an excuse of %v", took)
	}
	if took := pollUntilLost(&behind, m.now, 0, true) - m.now; took < timing.MaxSilence {
		t.Errorf("gave up after %v with bytes unread", took)
	}
}

func TestOnlyAPeerThatWasThereAllAlongEarnsPatience(t *testing.T) {
	for away, patient := range map[time.Duration]bool{400 * ms: true, time.Second: false, time.Hour: false} {
		m := settled(busy)
		l := m.ends[0][1].Link
		pollUntilLost(&l, m.now, 0, false)
		if l.Open(m.now+away, true); l.Patience() > timing.Margin != patient {
			t.Errorf("back after %v: the patience is %v", away, l.Patience())
		}
	}
}

func TestARestartedHostKnowsALinkAsItsPeerDoes(t *testing.T) {
	for _, s := range []setting{wire, badWiFi} {
		m := newMesh(s, design{}, busy, 1)
		m.run(30 * time.Second)
		m.ends[1][0].Link = liveness.Link{Self: m.selves[1]}
		m.open(m.ends[1][0])
		m.open(m.ends[0][1])
		m.run(200 * ms)
		for _, e := range []*end{m.ends[0][1], m.ends[1][0]} {
			if e.Patience() > timing.RadioMargin != (s.name == badWiFi.name) {
				t.Errorf("%s: host %d has a patience of %v", s.name, e.at, e.Patience())
			}
		}
	}
}

func TestAHostAsksPatienceForStallsButNotForAbsences(t *testing.T) {
	var s liveness.Self
	now := time.Hour
	run := func(d time.Duration) time.Duration {
		for until := now + d; now < until; now += timing.BriskBeat {
			s.Woke(now, ms)
		}
		return s.Slack()
	}
	dozing, awake := s.Slack(), run(2*time.Second)
	s.Woke(now, time.Second)
	absent := s.Slack()
	s.Woke(now, 55*ms)
	s.Woke(now, 20*ms)
	stalled, later := s.Slack(), run(2*time.Minute)
	s.Peers = 250
	if got := []time.Duration{dozing, awake, absent, stalled, later, s.Slack()}; !slices.Equal(got, []time.Duration{timing.DozeMargin, 0, 0, 300 * ms, 0, timing.CrowdMargin}) {
		t.Errorf("it asks for %v", got)
	}
}

func TestAHostThatDozedIntoAnAbsenceLearnsNothingFromIt(t *testing.T) {
	m := settled(0)
	m.run(200 * ms)
	m.runsAt[1] = m.now + 1200*ms
	m.run(1210 * ms)
	self := m.selves[1]
	if self.Met(m.now); self.Slack() != timing.DozeMargin || m.selves[1].Slack() < time.Second {
		t.Errorf("it asks for %v, and would for %v had its peers stayed", self.Slack(), m.selves[1].Slack())
	}
	for peer, e := range m.ends[1] {
		if peer != 1 && e.Patience() > timing.Margin+timing.DozeMargin {
			t.Errorf("its patience with host %d is %v", peer, e.Patience())
		}
	}
}

func TestALinkKeepsEveryPledge(t *testing.T) {
	var l liveness.Link
	var last liveness.Beat
	pledges := map[time.Duration]bool{}
	l.Open(ms, false)
	for now := ms; now < 12*time.Second; now += ms {
		spoke := func(beat liveness.Beat) {
			if last.Sent > 0 && beat.Sent-last.Sent > last.Pledge {
				t.Fatalf("at %v: quiet for %v after pledging %v", now, beat.Sent-last.Sent, last.Pledge)
			}
			last, pledges[beat.Pledge] = beat, true
		}
		if l.Arrive(now, liveness.Beat{Sent: now, Pledge: time.Second, Learning: now < time.Second}, true); now > 6*time.Second {
			l.Self.Peers = 250
		}
		if now/time.Second%4 == 3 && now%(3*ms) == 0 {
			spoke(l.Write(now, true))
		}
		if now >= l.Next(now) && l.Poll(now, func() bool { return false }).Beat {
			spoke(l.Datagram(now))
		}
	}
	if len(pledges) != 4 {
		t.Errorf("it pledged %v", pledges)
	}
}

func TestAnEarLearnsFromLongGapsButNotFromAPause(t *testing.T) {
	e, now := liveness.Detector{Pledge: timing.ClientBeat}, time.Duration(0)
	after := func(gap time.Duration, times int) time.Duration {
		for range times {
			now += gap
			e.Hear(now)
		}
		return e.Patience()
	}
	after(timing.ClientBeat, 1000)
	paused, soon, later := after(40*time.Second, 1), after(420*ms, 1), after(timing.ClientBeat, 6000)
	if paused != timing.Margin || soon != timing.Margin+400*ms || later != timing.Margin {
		t.Errorf("after a pause the patience is %v, after a long gap %v, and later %v", paused, soon, later)
	}
}
