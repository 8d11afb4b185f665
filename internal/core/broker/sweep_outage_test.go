package broker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// See journal/bugs/two-cold-starts-age-timers.md.
func TestOnlyAnOutputsQueuedMessageExpiresAtAnOutageOfDoubtfulLength(t *testing.T) {
	const off = int64(48 * time.Hour)
	for now, plans := range map[int64][]view.Retiming{
		off: {{Fresh: true, Gap: 1, Soon: true}, {By: off}},
		1:   {{Fresh: true, Gap: 1, Unsynced: true}},
	} {
		b := &Broker{facts: Facts{View: new(view.View), Time: now}}
		for n, retiming := range plans {
			b.facts.View.Clock = b.facts.View.Clock.After(&view.Plan{Epoch: uint64(2 + n), Retiming: &retiming})
		}
		for _, commanded := range []bool{false, true} {
			if got := b.expired(&item{expires: view.Noted{At: int64(time.Hour), Epoch: 1}, commanded: commanded}); got != commanded {
				t.Errorf("after %+v, expired is %v where commanded is %v", plans, got, commanded)
			}
		}
	}
}

// See journal/bugs/expiry-forgets-outage-behind-a-map.md.
func TestACommandThatWasQueuedOnTheWrongDateExpiresOnceThatIsSet(t *testing.T) {
	for _, c := range []struct {
		// run is that of a command which has ended a wait since the outage.
		run uint64
		// unsynced leaves the outage's length in doubt, which not even such a command outlasts.
		unsynced bool
		set      time.Duration
		want     []string
	}{
		{0, false, 3 * time.Hour, nil}, {2, false, 3 * time.Hour, nil}, {2, true, 3 * time.Hour, nil}, {2, true, 0, nil}, {0, true, 0, nil},
		{0, false, 0, []string{"door=open q1 for 600s"}}, {2, false, 0, []string{"door=open q1 for 600s"}},
	} {
		r, lock := newRig(t), lasting("lock")
		r.client(lock, filter{Text: "door", QoS: 1}).leave()
		v, born := r.facts.View, view.Noted{At: r.facts.Time, Epoch: 1, Run: c.run}
		v.Plan = view.Plan{Epoch: 2, Retiming: &view.Retiming{Fresh: true, Gap: 1, Unsynced: c.unsynced}}
		v.Clock = v.Clock.After(&v.Plan)
		command := record.SavedOrigin{Origin: record.Origin{Birth: record.Birth{Noted: born}}, HasBirth: true}
		value := wire.AppendBytes(wire.AppendBool(wire.AppendInt(wire.AppendBytes(wire.AppendBool(nil, false), "open"), 1), false), "door")
		r.broker.program.Metadata().Graph, r.broker.program.Metadata().Flows = graph.Empty, slices.Grow(r.broker.program.Metadata().Flows, 1)[:1]
		output := &session{terms: terms{Port: &port{expiry: 10 * time.Minute}}, isReady: true, isChanged: true} // So it is neither tended nor stored.
		r.broker.publishValue(output, &record.Chunk{First: 1, Count: 1, Origins: command.AppendRun(nil, 1)}, value)
		if reported := strings.Contains(output.cause, `"open" to "door", because it expired: it waited through an outage`); reported != c.unsynced {
			t.Errorf("for %+v, the output's report is %q", c, output.cause)
		}
		r.settle()
		if c.set != 0 {
			v.Plan = view.Plan{Epoch: 3, Retiming: &view.Retiming{By: int64(c.set), Synced: true}}
			v.Clock, r.facts.Time = v.Clock.After(&v.Plan), r.facts.Time+int64(c.set)
		}
		r.elect()
		r.client(lock).expect(c.want...)
	}
}
