package ledger

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAKeyThatIsOverwrittenCountsOnceTowardACheckpoint(t *testing.T) {
	r := newRig(t)
	testkit.Must(t, r.BeginCheckpoint().Write(r.disk))
	for range 100 {
		r.put(r.stateFolder(count, false), []byte("key"), make([]byte, 1000))
	}
	if got := r.Unstored(); got != 1003 {
		t.Errorf("a checkpoint would write %d bytes", got)
	}
}
