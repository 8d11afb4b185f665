package replica

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// busyOwner never gets round to what is posted.
type busyOwner struct{ Owner }

func (busyOwner) Now() time.Duration { return 0 }
func (busyOwner) Post(func())        {}

// heldLog leaves it to the test to finish an append.
type heldLog struct {
	disk.Log
	finish func(error)
}

func (l *heldLog) Append(_ disk.Batch, done func(error)) { l.finish = done }

func TestABusyLoopIsNotAStalledDisk(t *testing.T) {
	held := &heldLog{}
	r := &Replica{Config: Config{Owner: busyOwner{}, Storage: disk.Storage{Log: held}, Witnesses: &Witnesses{}}}
	r.write(disk.Batch{}, nil)
	if waited := r.Stalled(time.Minute); waited != time.Minute {
		t.Errorf("an unfinished write has waited %v", waited)
	}
	if held.finish(nil); r.Stalled(time.Minute) != 0 {
		t.Error("a finished write counts as stalled")
	}
}
