package holders

import (
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestALoneHolderWithASlowDiskCanBeReplaced(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	slow := LabDevice(t, "slow", 0)
	slow.Impose("sync_delay", "100ms")
	slow.Found("storage").Deploy(`input "in" { type = int }`)
	heir := NewDevice(t, "heir").Join(slow, "storage")
	slow.Await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	heir.Do("remove", "slow", "--timeout", "40s")
	heir.HeldBy("heir")
}
