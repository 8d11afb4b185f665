package disk

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/host/store"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// damageLastWrite has a stopped device's log end in a write that was synced, and in which a bit has since flipped.
func damageLastWrite(d *Device) {
	data, text := filepath.Join(d.Dir, "data"), []byte("the last write")
	s, err := store.Open(data, store.Options{MarkerDir: d.Conditions["marker_dir"].(string), MachineDir: d.Conditions["machine_dir"].(string)})
	Must(d.T, err)
	manifest := filepath.Join(data, "current", "manifest")
	running := Read(d.T, manifest)
	s.Share(1).Log.Append(disk.Batch{Meta: text}, func(error) {})
	Must(d.T, s.Close())
	Must(d.T, os.WriteFile(manifest, []byte(running), 0o600)) // A power cut leaves no record of a clean stop.
	segments, _ := filepath.Glob(filepath.Join(data, "current", "log", "*.seg"))
	for _, path := range segments {
		Must(d.T, os.WriteFile(path, bytes.Replace([]byte(Read(d.T, path)), text, []byte("The last write"), 1), 0o600))
	}
}

// journal/bugs/torn-end-votes.md
func TestATornLogVotesOnlyAfterTheHoldersThatCouldHaveItsEnd(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, name := range []string{"another disk is lost", "reboots are trusted"} {
		t.Run(name, func(t *testing.T) {
			a, b, c := HoldersWithSums(t)
			if name == "reboots are trusted" {
				a.Do("set", "trust-reboots", "true")
			}
			SendNumbers(t, b.Dir, 4, 6)
			KillTogether(a, b, c)
			damageLastWrite(a)
			if name == "another disk is lost" {
				Must(t, os.RemoveAll(filepath.Join(c.Dir, "data")))
				c.Reboot()
			}
			b.Reboot()
			for range 2 { // A second reboot finds the log whole.
				s := a.Reboot().Await("a majority, or a wait", func(s bodyline.Status) bool {
					return s.Majority || strings.Contains(s.Reason, "a rebooted, so the Body waits for c (with the data that it had") && (c.Host.HasEnded() || s.Members[2].Up)
				})
				if s.Majority {
					t.Fatal("the torn log has made a majority")
				}
				a.Kill()
			}
			a.Run().Await("advice", func(s bodyline.Status) bool {
				return strings.Contains(s.Reason, "waits for c (") && strings.Contains(s.Advice, "bodyline vouch") && (c.Host.HasEnded() || s.Members[2].Up)
			})
			a.Do("vouch")
			a.Await("a majority", HasMajority)
			ReceiveSums(t, a.Dir, 1, 6)
		})
	}
}

// journal/bugs/lost-last-write-runs-nothing.md
func TestALoneHolderRunsAfterLosingAViewThatItsHostHasSaved(t *testing.T) {
	t.Parallel()
	a := Mains(t, "a").Found("storage,sensor,display")
	a.Do("deploy", Sums)
	SendNumbers(t, a.Dir, 1, 3)
	loseAViewSavedBy(a, a)
	SendNumbers(t, a.Reboot().Dir, 4, 6)
	ReceiveSums(t, a.Dir, 1, 6)
}

// Not any trouble will do, since a host that has just started lists its lack of a majority.
func reportsLostWrite(s bodyline.Status) bool {
	return strings.Contains(fmt.Sprint(s.Troubles), "last write before a reboot is unreadable")
}

func TestALoneHolderReportsItsUnreadableLastWrite(t *testing.T) {
	t.Parallel()
	a := Mains(t, "a").Found("storage,sensor,display")
	a.Do("deploy", Sums)
	SendNumbers(t, a.Dir, 1, 3)
	a.Kill()
	damageLastWrite(a)
	a.Reboot().Await("a report", reportsLostWrite)
	Expect(t, 1, "last write before a reboot is unreadable", "", "health", "--dir", a.Dir)
	ReceiveSums(t, a.Dir, 1, 3)
}

// loseAViewSavedBy takes from a holder's log a change that a member has saved beside its identity.
func loseAViewSavedBy(d *Device, member *Device) {
	d.Signal(syscall.SIGSTOP)
	loseLaterWrites := d.TakeImage()
	d.Signal(syscall.SIGCONT)
	d.Do("token", "issue", "lost-token", "--role", "watch")
	Eventually(d.T, "the view is saved", func() bool {
		return exec.Command("grep", "-rq", "lost-token", filepath.Join(member.Dir, "identity")).Run() == nil
	})
	loseLaterWrites()
}
