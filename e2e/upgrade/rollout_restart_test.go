package upgrade

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAHostOnTrialStartsThoughTheKilledOneIsStillEnding(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, maker := NewDevice(t, "one").Found("storage"), NewSigner(t)
	d.Do("upgrade", "trust", maker.Key)
	Start(t, "upgrade", maker.Release("v1.1.0", "exec BODYLINE"), "--soak", "1h", "--dir", d.Dir)
	awaitBinary(d, "v1.1.0", api.OnTrial)
	d.Kill()

	// That has killed the guard. This lock stands for a child that is slow to follow it.
	lock, err := os.Open(filepath.Join(d.Dir, "lock"))
	Must(t, err)
	Must(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	time.AfterFunc(500*time.Millisecond, func() { lock.Close() })
	awaitBinary(d.Run(), "v1.1.0", api.OnTrial)
}
