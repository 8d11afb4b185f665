package replica

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/ledger"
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
