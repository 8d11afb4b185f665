package bodytime

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestANewLeaderPrefersTheTimeAsTheLastOneToldIt(t *testing.T) {
	_, set, _ := coretest.Member()
	view := &view.View{Plan: view.Plan{Term: 7}, Clock: view.Clock{Term: 2}}
	clock := Clock{peers: set, term: 2, teller: 6, earliest: 500, latest: 600}
	for _, c := range []struct {
		term, teller uint64
		offset, want time.Duration
	}{{1, 7, 900, 500 - timing.QuickTrip}, {2, 7, 300, 300}, {2, 8, 200, 300}, {2, 8, 400, 400}, {2, 5, 800, 400}} {
		set.All = append(set.All, &peers.Peer{Greeted: true, TimeOffset: c.offset, Greeting: msg.Greeting{Presence: msg.Presence{TimeTerm: c.term}, Teller: c.teller}})
		if got, _, found := clock.keptOffset(view); got != c.want || !found {
			t.Errorf("after %+v the offset is %d", c, got)
		}
	}
}

func TestAnOldBoundTakesTheSetbacksThatItMissed(t *testing.T) {
	_, set, _ := coretest.Member()
	view := &view.View{Plan: view.Plan{Term: 7}, Clock: view.Clock{Term: 2, Setbacks: 2}}
	for _, c := range []struct{ teller, taken, want uint64 }{{3, 0, 3}, {6, 2, 3}, {7, 2, 2}, {8, 3, 3}} {
		clock := Clock{peers: set, term: 2, teller: c.teller, setbacks: c.taken}
		if offset, setbacks, _ := clock.keptOffset(view); setbacks != c.want || offset != -time.Duration(c.want-c.taken)*timing.QuickTrip {
			t.Errorf("%+v gave %v and %d setbacks", c, offset, setbacks)
		}
	}
}

func TestALeaderThatWasDeposedUnawaresTakesItsSuccessorsTime(t *testing.T) {
	clock := newClock()
	clock.teller = 8
	if toldBy(clock, 10, 500); !clock.checked || clock.earliest != 500 {
		t.Errorf("it can run nothing by %+v", clock)
	}
}

func TestTheTimeOfADeposedLeaderIsNotTaken(t *testing.T) {
	clock := newClock()
	toldBy(clock, 3, 500)
	if toldBy(clock, 2, 900); clock.earliest != 500 || clock.teller != 3 {
		t.Errorf("the clock went back to %+v", clock)
	}
}

func TestOneCalendarThatHasStoppedDoesNotMoveTheTime(t *testing.T) {
	for others := 1; others <= 4; others++ {
		clock := newClock()
		right := time.Duration(earliestWall) + time.Hour
		clock.earliest, clock.wallOffset = right, right-timing.ClockTolerance-time.Millisecond
		for range others { // their readings are as old as their way here
			clock.peers.All = append(clock.peers.All, &peers.Peer{Greeted: true, WallOffset: right - 5*time.Millisecond})
		}
		if r := clock.Retiming(ledger.NewSpeculative(&ledger.Ledger{Metadata: judge.Metadata{View: &view.View{}}}, 1)); r.Moves() {
			t.Errorf("beside %d true ones it gave %+v", others, r)
		}
	}
}

func newClock() *Clock {
	m, set, _ := coretest.Member()
	return New(m, set)
}

// toldBy has another member, which leads a term, tell the time on a new leader stream.
func toldBy(c *Clock, term uint64, steady int64) {
	c.StreamOpened()
	c.Take(leaderstream.New(c.member, c.peers, &peers.Peer{}, msg.KindToLeader, term, 1), steady, 0, 0, 2)
}

func TestAnIdleBodyWasNotDownWhileItHadALeader(t *testing.T) {
	const idle = 10 * time.Minute
	for _, told := range []bool{false, true} {
		clock := newClock()
		clock.term = 1
		saved := &ledger.Ledger{Metadata: judge.Metadata{View: &view.View{Clock: view.Clock{Term: 1}}, Time: clock.Steady(clock.member.Now)}}
		clock.member.Now += idle
		if clock.Led(); told { // by a peer, since it has restarted
			greeting := msg.Greeting{Presence: msg.Presence{TimeTerm: 1}, Led: clock.led}
			clock.peers.All, clock.led = append(clock.peers.All, &peers.Peer{Greeted: true, Greeting: greeting}), 0
		}
		clock.member.Now += time.Second
		log := ledger.NewSpeculative(saved, 2)
		clock.Lead(log, 2)
		if from, _ := log.Down(); from != saved.Time+int64(idle) {
			t.Errorf("it was down from %v after its last record", time.Duration(from-saved.Time))
		}
	}
}
