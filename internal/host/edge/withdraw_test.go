package edge

import (
	"errors"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
)

func TestLastReadingsAreSavedBeforeTheHostWithdraws(t *testing.T) {
	m := newMeter(t)
	m.edges.Unable = func(map[string]string) { m.moveAway() }
	m.take(3)
	m.feed.End(errors.New("its output ended"))
	m.run(500 * time.Millisecond)
	equal(t, "saved", m.saved, upTo(3))
	if len(m.losses) != 1 {
		t.Fatalf("the tenure did not end: %v", m.losses)
	}
}

func TestASourceThatNeverWorkedIsWithdrawnHoweverLongItRan(t *testing.T) {
	m := newMeter(t)
	m.run(time.Minute)
	m.feed.End(component.Failed(errors.New("no answer")))
	if len(m.unable) != 1 {
		t.Fatalf("withdrawals: %v", m.unable)
	}
}
