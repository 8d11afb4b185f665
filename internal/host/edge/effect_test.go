package edge

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// lamp is an effect that notes what it did, and checks that each action was claimed.
type lamp struct {
	w      *world
	acted  []int64
	tokens []string
	expiry time.Duration
	// oneByOne makes it claim as an effect does by default.
	oneByOne bool
	// during, if set, runs in each attempt and gives its error.
	during func(seq uint64) error
	// lease is that of the latest attempt.
	lease func() error
	// beforeOutage is too.
	beforeOutage component.Stamp
}

func (l *lamp) Expiry() time.Duration { return l.expiry }

func (l *lamp) ClaimsAhead() bool { return !l.oneByOne }

func (l *lamp) Act(_ context.Context, _ component.Site, action component.Action) ([]component.Value, error) {
	if action.Seq > l.w.claimed {
		l.w.t.Errorf("acted on %d, but claimed only %d", action.Seq, l.w.claimed)
	}
	if l.w.now >= l.w.leased {
		l.w.t.Errorf("acted on %d at %v, but the recorded lease ended at %v", action.Seq, l.w.now, l.w.leased)
	}
	l.tokens, l.lease, l.beforeOutage = append(l.tokens, action.Token), action.Lease, action.BeforeOutage
	if l.during != nil {
		if err := l.during(action.Seq); err != nil {
			return nil, err
		}
	}
	l.acted = append(l.acted, action.Value.Int())
	return []component.Value{action.Value}, nil
}

func newLamp(t *testing.T, repeatable bool) (*world, *lamp) {
	l := &lamp{}
	l.w = newWorld(t, shape.Component{Edge: shape.Effect, Repeatable: repeatable}, component.Instance{Effect: l})
	return l.w, l
}

func TestEffectActsOnceInOrderThroughFailedRequests(t *testing.T) {
	for seed := range uint64(100) {
		w, l := newLamp(t, false)
		l.oneByOne = seed >= 50
		w.random, w.flaky = rand.New(rand.NewPCG(seed, 0)), 0.3
		l.during = func(uint64) error {
			if w.random.IntN(100) == 0 {
				return component.NotDone(errors.New("refused"))
			}
			return nil
		}
		w.place()
		for range 20 {
			w.hand(50)
			w.place()
			w.run(50 * time.Millisecond)
		}
		w.run(time.Minute)
		equal(t, "actions", l.acted, upTo(1000))
		results := 0
		for _, ack := range w.acks {
			results += len(ack.Results)
		}
		if w.cursor != 1000 || results != 1000 {
			t.Fatalf("seed %d: %d confirmed, with %d results", seed, w.cursor, results)
		}
	}
}

func TestEffectSharesClaimsBetweenFastActions(t *testing.T) {
	w, l := newLamp(t, false)
	w.place()
	w.hand(10_000)
	w.run(time.Second)
	if len(l.acted) != 10_000 || w.claims > 200 {
		t.Fatalf("%d actions under %d claims", len(l.acted), w.claims)
	}
}

func TestEffectClaimsSlowActionsOneByOne(t *testing.T) {
	w, l := newLamp(t, false)
	l.during = func(seq uint64) error {
		if w.claimed != seq {
			t.Errorf("claimed %d while acting on %d", w.claimed, seq)
		}
		w.now += 3 * time.Second
		return nil
	}
	w.place()
	w.hand(5)
	w.run(time.Minute)
	equal(t, "actions", l.acted, upTo(5))
}

func TestPausedHostStopsActingAndSettles(t *testing.T) {
	w, l := newLamp(t, false)
	l.during = func(seq uint64) error {
		if seq == 300 {
			w.now += 40 * time.Second
			w.moveAway()
		}
		return nil
	}
	w.place()
	w.hand(1000)
	w.run(time.Minute)
	equal(t, "actions", l.acted, upTo(300))
	late := w.lates[0]
	equal(t, "done, with an answer", late.Late.Failed, span(w.doubts[0].Seq, 300))
	equal(t, "not done", late.Late.Undone[:w.claimed-300], span(301, w.claimed))
	if last := late.Failures[len(late.Failures)-1]; string(last.Value) != "300" || !strings.Contains(last.Cause, "was done") {
		t.Fatalf("the last answer is reported as %+v", last)
	}
}

func TestLeaseCountsFromSendingTheClaim(t *testing.T) {
	w, l := newLamp(t, false)
	w.place()
	w.hand(1)
	w.run(commitTime / 2)
	w.now, w.cut = w.now+timing.FirstLease, true // the claim is saved, but its answer is late
	w.run(time.Second)
	equal(t, "actions on an old claim", l.acted, nil)
	w.cut = false
	w.run(time.Second)
	equal(t, "actions after a renewal", l.acted, upTo(1))
}

func TestSuccessorWaitsOutTheLeaseAndSkipsConfirmedValues(t *testing.T) {
	w, l := newLamp(t, false)
	w.hand(5)
	w.cursor = 3
	w.plan(view.Tenure{ID: 1, Host: here, Wait: true})
	w.run(timing.FirstLease - 1)
	equal(t, "actions during the lease", l.acted, nil)
	w.run(time.Second)
	equal(t, "actions", l.acted, []int64{4, 5})
}

func TestBlockedEffectGivesItsClaimBackAndValuesExpire(t *testing.T) {
	w, l := newLamp(t, false)
	l.expiry = time.Hour
	l.during = func(uint64) error { return component.NotDone(errors.New("refused")) }
	w.place()
	w.hand(2)
	w.run(50 * time.Millisecond)
	if len(l.tokens) != 1 || w.claimed != 0 {
		t.Fatalf("after %d attempts, %d is claimed", len(l.tokens), w.claimed)
	}
	w.run(2 * time.Hour)
	if w.cursor != 2 || len(w.acks[0].Unsure) > 0 || !strings.HasPrefix(w.acks[0].Failures[0].Cause, "expired") {
		t.Fatalf("acknowledgements: %+v", w.acks)
	}
}

func TestAValueThatExpiresDuringASlowConnectIsNotActedOn(t *testing.T) {
	for _, repeatable := range []bool{false, true} {
		w, l := newLamp(t, repeatable)
		l.expiry = 100 * time.Millisecond
		l.during = func(uint64) error {
			w.now += l.expiry // which the lease outlasts
			return l.lease()
		}
		w.place()
		w.hand(1)
		w.run(time.Minute)
		equal(t, "late actions", l.acted, nil)
		if len(l.tokens) != 1 || w.cursor != 1 || len(w.acks[0].Unsure) > 0 || !strings.HasPrefix(w.acks[0].Failures[0].Cause, "expired") {
			t.Fatalf("after %d attempts: %+v", len(l.tokens), w.acks)
		}
	}
}

func TestAValueDoesNotExpireOnceItsActionIsUnderWay(t *testing.T) {
	w, l := newLamp(t, false)
	l.expiry = 100 * time.Millisecond
	l.during = func(uint64) error {
		before := l.lease()
		w.now += l.expiry // which the lease outlasts
		return errors.Join(before, l.lease())
	}
	w.place()
	w.hand(1)
	w.run(time.Minute)
	equal(t, "actions", l.acted, []int64{1})
}

func TestACorrectedTimeDoesNotAgeAnAction(t *testing.T) {
	w, l := newLamp(t, false)
	l.expiry = time.Hour
	w.hand(2)
	const step = int64(24 * time.Hour)
	w.view.Clock = view.Clock{Skew: step, Corrections: []view.Correction{{Before: 100, By: step}}}
	w.place()
	w.run(time.Second)
	equal(t, "actions", l.acted, upTo(2))
}

func TestAnActionThatTheAncestorMayHaveDoneIsNotRepeated(t *testing.T) {
	w, l := newLamp(t, false)
	w.view.Inherited = 100
	w.hand(1)
	w.place()
	w.run(time.Second)
	if len(l.acted) > 0 || len(w.acks) != 1 {
		t.Fatalf("it did %v, and acknowledged %+v", l.acted, w.acks)
	}
	equal(t, "values in doubt", w.acks[0].Unsure, []uint64{1})
}

func TestAValueKeepsItsTokenThroughARecovery(t *testing.T) {
	var tokens []string
	for _, recovered := range []bool{false, true} {
		w, l := newLamp(t, true)
		if recovered {
			w.view.Ancestor, w.view.Body, w.view.Inherited = w.view.Body, ident.Body{99}, 100
		}
		w.hand(1)
		w.place()
		w.run(time.Second)
		tokens = append(tokens, l.tokens...)
	}
	equal(t, "tokens", tokens, []string{tokens[0], tokens[0]})
}

func TestUncertainActionIsRepeatedOnlyIfRepeatable(t *testing.T) {
	for _, repeatable := range []bool{false, true} {
		w, l := newLamp(t, repeatable)
		l.during = func(uint64) error {
			if len(l.tokens) == 1 {
				return errors.New("timed out")
			}
			return nil
		}
		w.place()
		w.hand(2)
		w.run(time.Second)
		if repeatable {
			equal(t, "actions", l.acted, upTo(2))
			equal(t, "distinct tokens", slices.Compact(slices.Clone(l.tokens)), l.tokens[1:])
		} else {
			equal(t, "actions", l.acted, []int64{2})
			equal(t, "doubts", w.acks[0].Unsure, []uint64{1})
		}
	}
}

func TestAStuckEffectSaysWhyAndGoesOnOnceItsValueIsGivenUp(t *testing.T) {
	for _, duringAnAttempt := range []bool{false, true} {
		w, l := newLamp(t, true)
		giveUp := false
		l.during = func(seq uint64) error {
			if seq != 2 {
				return nil
			}
			if giveUp {
				// A renewal of the claim brings the news while the round still runs.
				w.cursor = 2
				w.edges.drivers["it"].(*effect).passOver(2)
			}
			return errors.New("too large")
		}
		w.place()
		w.hand(3)
		w.run(time.Minute)
		equal(t, "the obstacle", []record.Obstacle{*w.obstacle}, []record.Obstacle{{Seq: 2, Cause: "too large"}})
		if giveUp = duringAnAttempt; !giveUp {
			w.cursor = 2
		}
		w.run(time.Minute)
		if equal(t, "actions", l.acted, []int64{1, 3}); w.obstacle != nil {
			t.Errorf("claims still carry %+v", w.obstacle)
		}
	}
}

func TestFailedAndPanickingActionsGoToTheErrorStream(t *testing.T) {
	w, l := newLamp(t, true)
	l.during = func(seq uint64) error {
		if seq == 1 {
			panic("bug")
		}
		return component.Failed(errors.New("no such lamp"))
	}
	w.place()
	w.hand(2)
	w.run(time.Second)
	var causes []string
	for _, ack := range w.acks {
		for _, failure := range ack.Failures {
			causes = append(causes, string(failure.Value)+" "+failure.Cause)
		}
	}
	equal(t, "failures", causes, []string{"1 panic: bug", "2 no such lamp"})
}

// flood gives more results than one request can carry.
type flood struct{}

func (flood) Act(context.Context, component.Site, component.Action) ([]component.Value, error) {
	return slices.Repeat([]component.Value{component.Int(1 << 62)}, 1_200_000), nil
}

func TestResultsThatCannotBeSavedDoNotHoldUpTheEffect(t *testing.T) {
	w := newWorld(t, shape.Component{Edge: shape.Effect}, component.Instance{Effect: flood{}})
	w.place()
	w.hand(1)
	w.run(time.Second)
	if len(w.acks) != 1 || len(w.acks[0].Results) > 0 || len(w.acks[0].Failures) != 1 {
		t.Errorf("%d acknowledgements; want one, with a failure in place of the results", len(w.acks))
	}
}

func TestDrainLeavesNothingInDoubt(t *testing.T) {
	w, l := newLamp(t, false)
	w.place()
	w.hand(10_000)
	w.run(100 * time.Millisecond)
	w.edges.Drain(w.moveAway)
	w.run(time.Second)
	if w.view.Tenures["it"].ID != 2 || len(w.doubts) > 0 || len(l.acted) == 10_000 || uint64(len(l.acted)) != w.cursor {
		t.Fatalf("%d actions, %d confirmed, %d in doubt", len(l.acted), w.cursor, len(w.doubts))
	}
}

func TestTokenIsTheSameInTheNextTenure(t *testing.T) {
	w, l := newLamp(t, true)
	l.during = func(uint64) error { return errors.New("timed out") }
	w.place()
	w.hand(1)
	w.run(time.Second)
	l.during = nil
	w.plan(view.Tenure{ID: 3, Host: here, Wait: true}) // delivered again, with another time
	w.run(time.Minute)
	equal(t, "actions", l.acted, upTo(1))
	equal(t, "distinct tokens", slices.Compact(slices.Clone(l.tokens)), l.tokens[:1])
}

func TestASlowActionKeepsItsLeaseOnlyWhileTheBodyAnswers(t *testing.T) {
	for _, cut := range []bool{false, true} {
		w, l := newLamp(t, false)
		var late error
		l.during = func(uint64) error {
			l.during, w.cut = nil, cut
			w.run(3 * timing.FirstLease) // The loop goes on while the effect connects.
			late = l.lease()
			return late
		}
		w.place()
		w.hand(1)
		w.run(timing.FirstLease)
		if errors.Is(late, component.ErrNotDone) != cut {
			t.Errorf("cut off: %v, but the lease said %v", cut, late)
		}
		w.cut = false
		w.run(time.Minute)
		equal(t, "actions", l.acted, upTo(1))
	}
}
