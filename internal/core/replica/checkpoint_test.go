package replica

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestReplicasThatStartTogetherCheckpointApart(t *testing.T) {
	const limit = 1 << 20
	dues, outgrown := map[time.Duration]bool{}, 0
	for boot := range uint64(50) {
		r := &Replica{Config: Config{Boot: 2*boot + 1, CheckpointBytes: limit}, ledger: &ledger.Ledger{}}
		r.log.reset(Position{})
		r.log.extend(1, 1)
		r.ledger.Index = 1
		dues[r.pollCheckpoint(time.Hour)] = true
		r.log.extend(1, lightStretch*limit/2)
		if r.ledger.Index = 2; r.outgrown() {
			outgrown++
		}
		if r.staggered = true; r.outgrown() {
			t.Error("a later checkpoint comes early too")
		}
	}
	if len(dues) < 40 || outgrown < 15 || outgrown > 35 {
		t.Errorf("50 replicas are due at %d moments, and half the log is enough for %d", len(dues), outgrown)
	}
}

func TestALargeStoreGetsLargerCheckpoints(t *testing.T) {
	const least = 1 << 10
	for _, c := range []struct {
		stored, keyed int64
		piling        bool
		want          int
	}{
		{0, 0, false, least},
		{2 * storedShare * least, 0, false, 2 * least},
		{1 << 40, 0, false, lightStretch * least},
		{1 << 40, 0, true, least},
		{1 << 40, 2 * storedShare * least, true, 2 * least},
	} {
		saved, err := ledger.New(nil, 0, record.Found{Founder: view.Member{Name: "a", Offers: []string{view.Storage}}}, 1)
		if err != nil {
			t.Fatal(err)
		}
		r := &Replica{Config: Config{CheckpointBytes: least}, ledger: saved, checkpointer: checkpointer{staggered: true, storedBytes: c.stored, keyedBytes: c.keyed, piling: c.piling}}
		r.log.reset(Position{})
		for saved.Index = 0; !r.outgrown(); saved.Index++ {
			r.log.extend(1, 1)
		}
		if r.unwritten() != c.want {
			t.Errorf("with %+v, a checkpoint is due after %d", c, r.unwritten())
		}
	}
}

func TestOnlyATricklePutsItsCheckpointOff(t *testing.T) {
	const least = 1 << 20
	saved, err := ledger.New(nil, 0, record.Found{Founder: view.Member{Name: "a", Offers: []string{view.Storage}}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	r := &Replica{Config: Config{CheckpointBytes: least}, ledger: saved, checkpointer: checkpointer{staggered: true, trickleUntil: trickleDelay}}
	r.log.reset(Position{})
	r.log.extend(1, 100)
	saved.Index = 1
	for now := time.Duration(1); now < trickleDelay; {
		if now = r.pollCheckpoint(now); r.checkpointing {
			t.Fatal("a trickle got a checkpoint within the hour")
		}
	}
	if r.trickling(trickleDelay) {
		t.Error("it is put off for ever")
	}
	if r.storedBytes = least; r.trickling(0) {
		t.Error("it is put off although it would free much")
	}
}
