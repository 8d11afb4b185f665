package host

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
)

func TestBodiesThatRecoverGoFirstAndThoseThatCatchUpLast(t *testing.T) {
	const at = time.Hour
	rank := func(used, sinceLoss, sinceMeeting time.Duration, mending bool) time.Duration {
		a := account{used: used, era: at / halfLife, mending: mending}
		a.lostAt.Store(int64(at - sinceLoss))
		a.metAt.Store(int64(at - sinceMeeting))
		a.rate(at)
		return a.rank
	}
	const used, long = 10 * time.Millisecond, time.Minute
	ranks := []time.Duration{
		rank(used, long, time.Second, true),           // it is back, and has no leader yet
		rank(2*used, time.Second, long, false),        // it has just lost a peer
		rank(used, long, long, false),                 // it is undisturbed
		rank(4*used, long, long, false),               // and busier
		rank(used, time.Second, time.Second/2, false), // its peer is back
		rank(100*used, long, long, true),              // no claim excuses hogging
	}
	if !slices.IsSorted(ranks) || len(slices.Compact(ranks)) != 6 {
		t.Errorf("the ranks are %v", ranks)
	}
}

func TestABodyThatHasHadMuchWaitsForOneThatHasHadLittle(t *testing.T) {
	t.Parallel()
	options := testOptions(t, "host1")
	options.Workers = 1
	hosts := []*Host{run(t, options)}
	hog, light := form(t, hosts)[0].Current(), form(t, hosts)[0].Current()
	turns := make(chan string, 2)
	hog.Do(func(*body.Member) {
		hog.account.used += time.Hour
		hog.Do(func(*body.Member) { turns <- "hog" })
		light.Do(func(*body.Member) { turns <- "light" })
	})
	if first := <-turns; first != "light" {
		t.Error("the hog went first")
	}
}

func TestAStarvedLoopIsGivenLongerThanAStuckOne(t *testing.T) {
	checksTaken := func(late ...time.Duration) (checks int) {
		var s sighting
		for late = append(late, make([]time.Duration, 20)...); !s.stuck(1, late[checks]); {
			checks++
		}
		if !s.stuck(1, time.Second) || s.stuck(3, 0) {
			t.Error("a loop is stuck until it moves, and no longer")
		}
		return checks
	}
	if calm, starved := checksTaken(), checksTaken(0, 0, 2*starvation); calm != 3 || starved != 8 {
		t.Errorf("it took %d checks, and %d when starved", calm, starved)
	}
}

func TestCatchingUpRestsOnlyBesideBodiesAtWork(t *testing.T) {
	const at, turn = time.Hour, 20 * time.Millisecond
	var b budget
	returned, other := &account{class: working}, &account{class: working}
	b.charge(returned, at-time.Millisecond, at)
	returned.class = catchingUp
	if b.charge(returned, at, at+turn); returned.restUntil != 0 {
		t.Error("a Body rests although it has the worker to itself")
	}
	b.charge(other, at+turn, at+2*turn)
	if b.charge(returned, at+2*turn, at+3*turn); returned.restUntil != at+6*turn || other.restUntil != 0 {
		t.Errorf("they rest until %v and %v", returned.restUntil-at, other.restUntil)
	}
	if hog, light := b.due(&account{lastTurn: turn}), b.due(&account{}); hog != at+4*turn || light != 0 {
		t.Errorf("another hog waits until %v, and a light Body until %v", hog-at, light)
	}
	if returned.class = recovering; b.binds(returned, at+3*turn) {
		t.Error("a Body that has lost its leader goes on resting")
	}
}

func TestARestingBodyHasItsTurnAfterwards(t *testing.T) {
	t.Parallel()
	b := form(t, runHosts(t, 1))[0]
	l, early := b.Current(), make(chan time.Duration, 1)
	await(t, b, "it has a plan", func(s body.Status) bool { return s.View.Plan.Epoch > 0 })
	l.account.metAt.Store(int64(now()))
	l.Do(func(*body.Member) {
		l.account.restUntil = now() + 50*time.Millisecond
		l.worker.budget = budget{worked: &account{}, workedAt: now()}
		l.Do(func(*body.Member) { early <- l.account.restUntil - now() })
	})
	if by := <-early; by > 0 {
		t.Errorf("its turn came %v early", by)
	}
}

func TestABodyWithMuchToDoIsNotStarvedByManyWithLittle(t *testing.T) {
	const turn, began = time.Millisecond, time.Hour
	var b budget
	heavy := account{used: 100 * turn, era: began / halfLife}
	for at := began; at < began+110*turn; at += turn {
		light := account{used: turn / 10, era: at / halfLife}
		heavy.rate(at)
		if light.rate(at); heavy.rank < light.rank {
			b.charge(&heavy, at, at+100*turn)
			if heavy.rate(at + 100*turn); heavy.rank < light.rank {
				t.Error("it goes first again straight after its turn")
			}
			return
		}
	}
	t.Error("it waited for longer than its own last turn took")
}

func TestWaitingForItsOwnTurnOrRestIsNoStrainOnABody(t *testing.T) {
	events := []event{{posted: time.Since(origin) - time.Hour}, {posted: time.Since(origin)}}
	if wait := new(account).wait(events); wait < time.Hour {
		t.Errorf("behind others, its events waited %v", wait)
	}
	if wait := (&account{lastTurn: time.Hour}).wait(events); wait > time.Minute {
		t.Errorf("behind itself, its events waited %v", wait)
	}
	if wait := (&account{class: catchingUp}).wait(events); wait > time.Hour/restPerTurn {
		t.Errorf("with its rests, its events waited %v", wait)
	}
}
