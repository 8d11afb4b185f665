package holders

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// journal/bugs/election-restarts-five-minutes.md
func TestANewLeaderGoesOnCountingAHoldersSleep(t *testing.T) {
	var s Steward
	f := household(3)
	f.lose(3)
	f.OpenedAt = f.Now
	f.View.Plan.AwaySince = map[uint64]int64{f.View.Members[2].ReplicaID: f.Time - int64(timing.SleeperAfter)}
	if s.flags(f) {
		t.Error("it is flagged before it could have reached the new leader")
	}
	if f.Now += timing.RedialTime; !s.flags(f) {
		t.Error("the election has begun its five minutes again")
	}
}
