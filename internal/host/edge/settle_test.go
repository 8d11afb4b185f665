package edge

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

func TestEditsSkipNoValueAndDropNoAnswer(t *testing.T) {
	for seed := range uint64(100) {
		w, l := newLamp(t, false)
		l.oneByOne = seed >= 50
		w.random, w.flaky = rand.New(rand.NewPCG(seed, 0)), 0.2
		l.during = func(uint64) error {
			if w.random.IntN(20) == 0 {
				w.edit()
				w.run(time.Duration(w.random.IntN(300)) * time.Millisecond)
			}
			if w.random.IntN(50) == 0 {
				return component.NotDone(errors.New("refused"))
			}
			return nil
		}
		w.place()
		w.hand(300)
		w.run(time.Hour)
		equal(t, "actions", l.acted, upTo(300))
		equal(t, "answers", w.answers(), upTo(300))
		if len(w.doubts) > 0 {
			t.Fatalf("seed %d: in doubt: %+v", seed, w.doubts)
		}
	}
}

func TestAnswersThatPassedARefusedValueWaitForItThroughAnEdit(t *testing.T) {
	refuses := true
	w, s := newServer(t, 20, func(seq uint64) error {
		if seq == 4 && refuses {
			return component.NotDone(errors.New("refused"))
		}
		return nil
	})
	for range 2 {
		w.run(10 * time.Second)
		w.edit()
	}
	refuses = false
	w.run(time.Minute)
	equal(t, "actions", slices.Sorted(slices.Values(s.acted)), upTo(20))
	equal(t, "answers", w.answers(), upTo(20))
}

func TestAHungActionHoldsUpItsSuccessorOnlyForItsTimeout(t *testing.T) {
	w, l := newLamp(t, false)
	l.during = func(seq uint64) error {
		if seq == 5 {
			w.edit()
			w.run(unlimitedAction)
			equal(t, "actions within the timeout", l.acted, upTo(4))
			w.run(time.Minute)
		}
		return nil
	}
	w.place()
	w.hand(8)
	w.run(time.Hour)
	equal(t, "actions", l.acted, []int64{1, 2, 3, 4, 6, 7, 8, 5})
	if last := w.doubts[len(w.doubts)-1].Seq; last != 5 || !slices.Contains(w.lates[0].Late.Failed, 5) {
		t.Fatalf("in doubt up to %d, and then %+v", last, w.lates[0].Late)
	}
}

func TestRetryAfterOutlivesATenure(t *testing.T) {
	w, l := newLamp(t, false)
	l.during = func(uint64) error {
		l.during = nil
		return component.RetryAfter{Err: component.NotDone(errors.New("busy")), Wait: 10 * time.Minute}
	}
	w.place()
	w.hand(1)
	w.run(time.Minute)
	w.edit()
	w.run(8 * time.Minute)
	equal(t, "actions during the pause", l.acted, nil)
	w.run(2 * time.Minute)
	equal(t, "actions", l.acted, upTo(1))
}

func TestAStepOfTheTimeLeavesRetryAfterItsLength(t *testing.T) {
	for _, step := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		w, l := newLamp(t, false)
		l.during = func(uint64) error {
			l.during = nil
			return component.RetryAfter{Err: component.NotDone(errors.New("busy")), Wait: 10 * time.Minute}
		}
		w.place()
		w.hand(1)
		w.run(time.Minute)
		w.view.Clock = w.view.Clock.After(&view.Plan{Epoch: w.view.Plan.Epoch + 1, Retiming: &view.Retiming{By: int64(step)}})
		w.edit()
		w.run(8 * time.Minute)
		equal(t, "actions during the pause", l.acted, nil)
		w.run(2 * time.Minute)
		equal(t, "actions", l.acted, upTo(1))
	}
}

func TestAHugeCauseIsCutShort(t *testing.T) {
	for _, repeatable := range []bool{false, true} {
		w, l := newLamp(t, repeatable)
		l.during = func(uint64) error { return errors.New(strings.Repeat("\x00", 9<<20)) }
		w.place()
		w.hand(1)
		w.run(time.Second)
		var cause string
		if repeatable {
			cause = w.obstacle.Cause
		} else {
			cause = w.acks[0].Failures[0].Cause
		}
		if len(cause) > causeBytes {
			t.Errorf("a cause has %d bytes", len(cause))
		}
	}
}

func TestAValueAgesFromWhenItWasSavedThoughItIsHandedLater(t *testing.T) {
	w, l := newLamp(t, false)
	l.expiry = time.Minute
	w.place()
	w.run(time.Hour)
	chunk := record.Chunk{First: 1, Count: 3, Time: int64(w.now)}
	for n, age := range []time.Duration{time.Hour, 2 * time.Minute, time.Second} {
		chunk.Values = wire.AppendBytes(chunk.Values, value.IntType.Append(nil, value.Int(int64(n+1))))
		chunk.Origins = (&record.SavedOrigin{Origin: record.Origin{Time: int64(w.now - age), Now: int64(w.now)}}).AppendRun(chunk.Origins, 1)
	}
	w.deliver(chunk)
	w.run(time.Second)
	equal(t, "actions", l.acted, []int64{3})
}
