package edge

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// No host can keep such an action from coming late. See journal/bugs/late-action.md.
func TestAHostThatIsPausedAfterItsLastCheckReportsTheLateAction(t *testing.T) {
	for _, repeatable := range []bool{false, true} {
		for outcome, overran := range map[error]uint64{nil: 1, errors.New("no answer"): 1, component.NotDone(errors.New("refused")): 0} {
			w, l := newLamp(t, repeatable)
			l.during = func(uint64) error {
				err := l.lease()
				w.now += time.Minute
				w.moveAway()
				return errors.Join(err, outcome)
			}
			w.place()
			w.hand(3)
			w.run(time.Hour)
			if len(l.tokens) != 1 || len(w.lates) != 1 || w.lates[0].Late.Overran != overran {
				t.Errorf("repeatable: %v, outcome: %v; %d attempts, and the reports are %+v", repeatable, outcome, len(l.tokens), w.lates)
			}
		}
	}
}

func TestAnOverrunThatNoSuccessorCouldPassIsNotReportedLater(t *testing.T) {
	w, l := newLamp(t, false)
	l.during = func(seq uint64) error {
		if seq == 1 {
			w.now += time.Minute
		} else {
			w.moveAway()
		}
		return nil
	}
	w.place()
	w.hand(2)
	if w.run(time.Hour); len(w.lates) != 1 || w.lates[0].Late.Overran != 0 {
		t.Errorf("the reports are %+v", w.lates)
	}
}

func TestAValueThatExpiresAfterAnUnsureAttemptIsNotReportedAsMerelyLate(t *testing.T) {
	for _, moves := range []bool{false, true} {
		for outcome, unsure := range map[error]bool{errors.New("no answer came"): true, component.NotDone(errors.New("refused")): false} {
			w, l := newLamp(t, true)
			l.expiry = 50 * time.Millisecond
			l.during = func(uint64) error { return outcome }
			w.place()
			w.hand(2)
			if w.run(l.expiry); moves {
				l.expiry = 1 // the values are delivered again, with a later time
				w.plan(view.Tenure{ID: 3, Host: here})
			}
			w.run(time.Minute)
			var told []bool
			for _, ack := range w.acks {
				for _, failure := range ack.Failures {
					told = append(told, strings.HasPrefix(failure.Cause, "expired") && strings.Contains(failure.Cause, "may have taken effect"))
				}
			}
			equal(t, "the failures that tell of an attempt", told, []bool{unsure, false})
		}
	}
}
