package edge

import (
	"errors"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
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

func TestAStandbyThatFailsOnceInEachOutageIsSoonOfferedAgain(t *testing.T) {
	m := newMeter(t)
	for outage := range uint64(8) {
		m.feed.End(errors.New("connection refused"))
		m.moveAway()
		if m.run(2 * sourceRetry.first); len(m.unable[len(m.unable)-1]) > 0 {
			t.Fatalf("still withdrawn after outage %d", outage)
		}
		m.run(time.Minute)
		m.plan(view.Tenure{ID: 3 + outage, Host: here})
		m.run(100 * time.Millisecond)
	}
}

// redelivering is a source whose device gives the odd readings again.
type redelivering struct{ component.Source }

func (redelivering) Repeats(v component.Value) bool { return v.Int()%2 == 1 }

func TestReadingsThatTheDeviceRepeatsAreNotLost(t *testing.T) {
	m := &meter{world: newWorld(t, shape.Component{Edge: shape.Source}, component.Instance{Source: redelivering{}})}
	m.place()
	m.run(time.Second)
	m.take(2)
	m.run(time.Second)
	m.moveAway()
	m.take(5)
	m.run(time.Second)
	equal(t, "reports", m.losses, []record.LossReport{{Tenure: 1, Last: 2 + 2}})
}

// awaited is a source whose server is away until back is set.
type awaited struct {
	component.Source
	back bool
}

func (a *awaited) Probe(component.Site) error {
	if a.back {
		return nil
	}
	return component.RetryAfter{Err: errors.New("connection refused"), Wait: probeRetry.first}
}

func TestAProbeCanKeepItsPausesShort(t *testing.T) {
	server := &awaited{}
	w := newWorld(t, shape.Component{Edge: shape.Source}, component.Instance{Source: server})
	w.place()
	w.run(time.Minute)
	server.back = true
	if w.run(2 * probeRetry.first); len(w.unable) != 2 || len(w.unable[1]) > 0 {
		t.Fatalf("withdrawals: %v", w.unable)
	}
}
