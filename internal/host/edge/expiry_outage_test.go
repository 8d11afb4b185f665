package edge

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// See journal/bugs/two-cold-starts-age-timers.md and small-step-early-timer.md.
func TestAnActionExpiresIfAnOutageMayHaveOutlastedIt(t *testing.T) {
	const hour, margin = int64(time.Hour), int64(timing.OutageMargin)
	for name, c := range map[string]struct {
		plans   []view.Retiming
		expires bool
	}{
		"just too long":            {[]view.Retiming{{Fresh: true, Gap: hour, Margin: margin}}, true},
		"short enough":             {[]view.Retiming{{Fresh: true, Gap: hour - int64(time.Minute), Margin: margin}}, false},
		"after a short run":        {[]view.Retiming{{Fresh: true, Gap: 1, Soon: true}, {By: 48 * hour}}, true},
		"before the date has come": {[]view.Retiming{{Fresh: true, Gap: 1, Unsynced: true}}, true},
		"confirmed to be short":    {[]view.Retiming{{Fresh: true, Gap: 1, Unsynced: true}, {Synced: true}}, false},
		"only a step":              {[]view.Retiming{{By: 48 * hour}}, false},
	} {
		w, l := newLamp(t, false)
		l.expiry, l.during = time.Hour, func(uint64) error { return component.NotDone(errors.New("refused")) }
		w.place()
		w.hand(1)
		w.run(50 * time.Millisecond)
		for _, retiming := range c.plans {
			w.view.Clock = w.view.Clock.After(&view.Plan{Epoch: w.view.Plan.Epoch + 1, Retiming: &retiming})
			w.view.Clock.Skew += retiming.Gap // This world's steady time never starts again.
			w.place()
		}
		l.during = nil
		w.run(10 * time.Second)
		if expired := len(l.acted) == 0 && strings.HasPrefix(w.acks[0].Failures[0].Cause, "expired"); expired != c.expires {
			t.Errorf("%s: it acted on %v", name, l.acted)
		}
	}
}

// See journal/bugs/expiry-forgets-outage-behind-a-map.md.
func TestAnActionFromBeforeAnOutageNamesItsFirstEpoch(t *testing.T) {
	w, l := newLamp(t, false)
	l.during = func(uint64) error { return component.NotDone(errors.New("refused")) }
	w.place()
	w.hand(1)
	if w.run(50 * time.Millisecond); l.beforeOutage.Epoch != 0 {
		t.Errorf("without an outage, it has %+v", l.beforeOutage)
	}
	w.view.Clock = w.view.Clock.After(&view.Plan{Epoch: 2, Retiming: &view.Retiming{Fresh: true, Gap: 1}})
	w.place()
	if w.run(10 * time.Second); l.beforeOutage.Epoch != 1 {
		t.Errorf("it has %+v, and is from epoch 1", l.beforeOutage)
	}
}

func TestOnlyAnActionWithAnExpiryIsDroppedBehindAWaitThatEndedOnTheWrongDate(t *testing.T) {
	for _, c := range []struct {
		expiry, outage time.Duration
		cause          string
	}{{0, 3 * time.Hour, ""}, {0, 0, ""}, {time.Hour, 3 * time.Hour, "expired: it waited 3h"}, {time.Hour, 0, "expired: it waited through an outage"}} {
		w, l := newLamp(t, false)
		l.expiry = c.expiry
		w.view.Clock = w.view.Clock.After(&view.Plan{Epoch: 2, Retiming: &view.Retiming{Fresh: true, Gap: 1, Unsynced: true}})
		if c.outage > 0 {
			w.view.Clock = w.view.Clock.After(&view.Plan{Epoch: 3, Retiming: &view.Retiming{By: int64(c.outage), Synced: true}})
		}
		w.place()
		w.run(time.Second)
		shut := record.SavedOrigin{Origin: record.Origin{Birth: record.Birth{Noted: view.Noted{At: int64(w.now), Epoch: 1, Run: 2}}}, HasBirth: true}
		w.deliver(record.Chunk{First: 1, Count: 1, Values: wire.AppendBytes(nil, value.IntType.Append(nil, value.Int(1))), Origins: shut.AppendRun(nil, 1)})
		w.run(time.Second)
		if c.cause != "" {
			if len(l.acted) > 0 || !strings.HasPrefix(w.acks[0].Failures[0].Cause, c.cause) {
				t.Errorf("%+v: it acted on %v, and reports %+v", c, l.acted, w.acks)
			}
		} else if len(l.acted) != 1 || l.beforeOutage.Epoch != -1 {
			t.Errorf("%+v: it acted on %v, as from %+v", c, l.acted, l.beforeOutage)
		}
	}
}
