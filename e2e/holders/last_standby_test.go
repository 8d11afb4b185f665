package holders

import (
	"os"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func withStandby(t *testing.T) (holder, standby *Device) {
	t.Parallel()
	holder = NewDevice(t, "a").Found("storage")
	standby = NewDevice(t, "b").Join(holder, "storage")
	standby.Await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	return holder, standby
}

func TestTheLastStandbyOfADamagedHolderKeepsItsCopy(t *testing.T) {
	testkit.Long(t)
	a, b := withStandby(t)
	a.Deploy("input \"in\" { type = string }\noutput \"out\" { from = in }")
	a.Send("in", `"unread`+strings.Repeat(".", 10_000)+`"`)
	rotLog(t, a, "unread")
	Expect(t, 1, "", "", "remove", "b", "--timeout", "3s", "--dir", a.Dir)
	b.Host.Stop()
	b.Do("recover", "--yes")
}

func TestTheLastStandbyMendsALargeValueBeforeItGoes(t *testing.T) {
	a, b := withStandby(t)
	a.Deploy(Frames)
	SendFrames(t, a.Dir, 1)
	AwaitBlobs(t, b.Dir, 1)
	sound, err := os.ReadFile(BlobFiles(a.Dir)[0])
	Must(t, err)
	rotLargeValue(t, a)
	a.AwaitUp("b")
	b.Do("label", "works=yes")
	a.Do("remove", "b")
	if kept, _ := os.ReadFile(BlobFiles(a.Dir)[0]); string(kept) != string(sound) {
		t.Error("the only copy is damaged")
	}
}
