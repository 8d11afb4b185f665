package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestALedgerStopsAtAVersionThatItCannotRead(t *testing.T) {
	r := newRig(t)
	entry := wire.AppendBytes(record.BeginEntry(nil, 1, 0), r.Encode(record.Command{Raise: version.Newest + 1}))
	r.Apply(r.Index+1, r.term, wire.AppendBytes(entry, []byte{99}), func(record.Result, *record.Rejection) {})
	tooNew := version.TooNew{Needed: version.Newest + 1, Newest: version.Newest}
	if !errors.Is(r.Err(), tooNew) || r.Dissent.Index != 0 {
		t.Fatalf("it failed with %v, and dissents by %+v", r.Err(), r.Dissent)
	}
	if err := r.BeginCheckpoint().Write(r.disk); err != nil { // as a newer build would
		t.Fatal(err)
	}
	if _, err := Open(r.disk, 0); !errors.Is(err, tooNew) || errors.Is(err, disk.ErrDamaged) {
		t.Errorf("opening the newer checkpoint gave %v", err)
	}
}

func TestUnknownRulesAndLowerVersionsAreRejected(t *testing.T) {
	r := newRig(t)
	for _, c := range []record.Command{{Rules: view.MendedRules + 1}, {Raise: version.Oldest - 1}} {
		if _, rejection := r.command(c); rejection == nil {
			t.Errorf("%s was accepted", wire.MustJSON(c))
		}
	}
}

// See journal/timers-on-time.md.
func TestTimersAllowForTheStampsOfAnEarlierVersion(t *testing.T) {
	for from, slack := range map[version.Number]time.Duration{5: timing.HoldTime, 6: timing.StampTime} {
		r := newRig(t)
		r.View.Version, r.View.OldStamps = from, false
		r.restart()
		r.must(record.Command{Raise: record.StampsSince})
		raised := record.TimerSlack(r.View)
		testkit.Must(t, r.Refound(record.Found{Founder: view.Member{Name: "heir", Offers: []string{view.Storage}}}, 2))
		if recovered := record.TimerSlack(r.View); raised != slack || recovered != slack {
			t.Errorf("from version %d, timers allow %v, and after a recovery %v", from, raised, recovered)
		}
	}
}

func TestAHoleInAnOutputsBacklogIsDamageAndNotExpiry(t *testing.T) {
	for missing := range uint64(3) {
		r := newRig(t)
		for range 3 {
			r.AppendValues(graph.ErrorStream, pack("a"))
			r.restart()
		}
		delete(r.disk, string(r.path(folder{chunkKeys, r.Flows[graph.ErrorStream].ID}, numberKey(missing+1))))
		for seq := range uint64(3) {
			r.Read(graph.ErrorStream, seq+1, 1<<20, nil)
		}
		if !errors.Is(r.Err(), disk.ErrDamaged) {
			t.Errorf("without value %d, reading gave %v", missing+1, r.Err())
		}
	}
}

func TestAProgramInALanguageAboveTheBodysVersionIsRejected(t *testing.T) {
	r, p := newRig(t), program()
	p.Language = r.View.Version + 1
	if _, rejection := r.command(record.Command{Deploy: &record.Deploy{Program: p}}); rejection == nil {
		t.Fatal("it was deployed")
	}
	p.Language--
	r.must(record.Command{Deploy: &record.Deploy{Program: p}})
}
