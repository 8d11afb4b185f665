package transport

import (
	"testing"
	"time"
)

const millisecond = time.Millisecond

// proven returns a detector that has heard 12 s of punctual heartbeats, and the time of the last.
func proven(period time.Duration) (d Detector, at time.Duration) {
	d.Start(0)
	for at < 12*time.Second {
		at += period
		d.Arrive(at, period, Beat{Quiet: period, Pledge: period})
	}
	return d, at
}

func TestAPunctualLinkIsAllowedItsPledgeAndTheMargin(t *testing.T) {
	for period, want := range map[time.Duration]time.Duration{briskBeat: 195, beatEvery: 275, sparseBeat: 475} {
		if d, _ := proven(period); d.Tolerance() != want*millisecond {
			t.Errorf("with a beat every %v, the tolerance is %v", period, d.Tolerance())
		}
	}
}

func TestOnlyAPeerThatWasThereAllAlongEarnsPatience(t *testing.T) {
	for away, patient := range map[time.Duration]bool{400 * millisecond: true, time.Second: false, time.Hour: false} {
		d, at := proven(beatEvery)
		before := d.Tolerance()
		d.GiveUp()
		if d.Resume(at + away); d.Tolerance() > before != patient {
			t.Errorf("back after %v: the tolerance went from %v to %v", away, before, d.Tolerance())
		}
	}
}

func TestABadLinkIsStillBadAfterAnAbsence(t *testing.T) {
	d, at := proven(beatEvery)
	d.Arrive(at+time.Second, time.Second, Beat{Quiet: beatEvery, Pledge: beatEvery})
	if d.Resume(at + time.Hour); d.Tolerance() != mostTolerance {
		t.Errorf("the tolerance is %v", d.Tolerance())
	}
}

func TestAHostAsksPatienceForStallsButNotForAbsences(t *testing.T) {
	var s strain
	s.note(0, harmless)
	if s.note(0, time.Second); s.allowance(0) != 0 {
		t.Fatalf("it asks for %v", s.allowance(0))
	}
	s.note(0, 110*millisecond)
	s.note(0, 50*millisecond)
	if now, later := s.allowance(0), s.allowance(2*time.Minute); now != 300*millisecond || later > millisecond {
		t.Fatalf("it asks for %v, and later for %v", now, later)
	}
}

func TestSilenceCountsOnlyWhileTheSocketIsSeenEmpty(t *testing.T) {
	for name, c := range map[string]struct {
		unread bool
		paused time.Duration
		want   time.Duration
	}{
		"the link stalled":   {want: 200*millisecond + harmless},
		"the reader starved": {unread: true},
		"the host paused":    {paused: 200 * millisecond},
	} {
		s, wire, _ := stillSession(t)
		heard := now() - time.Second
		s.detector.charge(s.began, suspicious)
		s.socket.heard.Store(int64(heard))
		s.socket.listening.Store(int64(heard))
		wire.unread = c.unread
		s.look(round{at: heard + 200*millisecond, paused: c.paused})
		_, _ = s.socket.Read(make([]byte, 1))
		if got := s.socket.takeSilence(); got != c.want {
			t.Errorf("%s: %v of silence, want %v", name, got, c.want)
		}
	}
}

func TestASessionKeepsEveryPledge(t *testing.T) {
	r, pledges := rhythm{period: beatEvery}, map[time.Duration]int{}
	var last Beat
	write := func(at time.Duration) {
		beat := r.wrote(at)
		if last.Pledge > 0 && beat.Quiet > last.Pledge*5/4 {
			t.Fatalf("at %v: quiet for %v after pledging %v", at, beat.Quiet, last.Pledge)
		}
		last = beat
		pledges[beat.Pledge]++
	}
	var previous time.Time
	for at, wake := millisecond, millisecond; at < 4*time.Second; at += millisecond {
		if at > time.Second && at < 2*time.Second && at%(3*millisecond) == 0 {
			write(at)
		}
		if at == wake {
			round := round{at: at, calendar: time.Time{}.Add(at), previous: previous, crowded: at > 3*time.Second}
			if r.due(round) {
				write(at)
			}
			previous, wake = round.calendar, min(round.next(beatEvery), round.next(r.period))
		}
	}
	if pledges[briskBeat] < 250 || pledges[briskBeat] > 350 || pledges[beatEvery] == 0 || pledges[sparseBeat] == 0 || pledges[sparseBeat] > 5 {
		t.Errorf("writes by pledge: %v", pledges)
	}
}

func TestALateLinkIsWatchedCloselyOnlyWhileAWriteMayBeDue(t *testing.T) {
	for _, c := range []struct{ quiet, since, want time.Duration }{
		{quiet: 5, since: 20, want: 40},
		{quiet: 100, since: 20, want: 100},
		{quiet: 100, since: 100, want: 120},
	} {
		s, _, _ := stillSession(t)
		s.detector.Arrive(s.began, time.Second, Beat{Quiet: c.quiet * millisecond, Pledge: beatEvery})
		since := c.since * millisecond
		if next := s.look(round{at: s.began + since, calendar: time.Time{}.Add(since)}) - s.began; next != c.want*millisecond {
			t.Errorf("%+v: the next look is at %v", c, next)
		}
	}
}
