package main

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
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/host/store"
)

// damageLastWrite has a stopped device's log end in a write that was synced, and in which a bit has since flipped.
func (d *device) damageLastWrite() {
	data, text := filepath.Join(d.dir, "data"), []byte("the last write")
	s, err := store.Open(data, store.Options{MarkerDir: d.conditions["marker_dir"].(string), MachineDir: d.conditions["machine_dir"].(string)})
	must(d.t, err)
	manifest := filepath.Join(data, "current", "manifest")
	running := read(d.t, manifest)
	s.Share(1).Log.Append(disk.Batch{Meta: text}, func(error) {})
	must(d.t, s.Close())
	must(d.t, os.WriteFile(manifest, []byte(running), 0o600)) // A power cut leaves no record of a clean stop.
	segments, _ := filepath.Glob(filepath.Join(data, "current", "log", "*.seg"))
	for _, path := range segments {
		must(d.t, os.WriteFile(path, bytes.Replace([]byte(read(d.t, path)), text, []byte("The last write"), 1), 0o600))
	}
}

// journal/bugs/torn-end-votes.md
func TestATornLogVotesOnlyAfterTheHoldersThatCouldHaveItsEnd(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"another disk is lost", "reboots are trusted"} {
		t.Run(name, func(t *testing.T) {
			a, b, c := holdersWithSums(t)
			if name == "reboots are trusted" {
				a.do("set", "trust-reboots", "true")
			}
			sendNumbers(t, b.dir, 4, 6)
			killTogether(a, b, c)
			a.damageLastWrite()
			if name == "another disk is lost" {
				must(t, os.RemoveAll(filepath.Join(c.dir, "data")))
				c.reboot()
			}
			b.reboot()
			for range 2 { // A second reboot finds the log whole.
				s := a.reboot().await("a majority, or a wait", func(s bodyline.Status) bool {
					return s.Majority || strings.Contains(s.Reason, "a rebooted, so the Body waits for c (with the data that it had") && (c.host.hasEnded() || s.Members[2].Up)
				})
				if s.Majority {
					t.Fatal("the torn log has made a majority")
				}
				a.kill()
			}
			a.run().await("advice", func(s bodyline.Status) bool {
				return strings.Contains(s.Reason, "waits for c (") && strings.Contains(s.Advice, "bodyline vouch") && (c.host.hasEnded() || s.Members[2].Up)
			})
			a.do("vouch")
			a.await("a majority", hasMajority)
			receiveSums(t, a.dir, 1, 6)
		})
	}
}

// journal/bugs/lost-last-write-runs-nothing.md
func TestALoneHolderRunsAfterLosingAViewThatItsHostHasSaved(t *testing.T) {
	t.Parallel()
	a := mains(t, "a").found("storage,sensor,display")
	a.do("deploy", sums)
	sendNumbers(t, a.dir, 1, 3)
	a.loseAViewSavedBy(a)
	sendNumbers(t, a.reboot().dir, 4, 6)
	receiveSums(t, a.dir, 1, 6)
}

// Not any trouble will do, since a host that has just started lists its lack of a majority.
func reportsLostWrite(s bodyline.Status) bool {
	return strings.Contains(fmt.Sprint(s.Troubles), "last write before a reboot is unreadable")
}

func TestALoneHolderReportsItsUnreadableLastWrite(t *testing.T) {
	t.Parallel()
	a := mains(t, "a").found("storage,sensor,display")
	a.do("deploy", sums)
	sendNumbers(t, a.dir, 1, 3)
	a.kill()
	a.damageLastWrite()
	a.reboot().await("a report", reportsLostWrite)
	expect(t, 1, "last write before a reboot is unreadable", "", "health", "--dir", a.dir)
	receiveSums(t, a.dir, 1, 3)
}

// loseAViewSavedBy takes from a holder's log a change that a member has saved beside its identity.
func (d *device) loseAViewSavedBy(member *device) {
	d.signal(syscall.SIGSTOP)
	loseLaterWrites := d.takeImage()
	d.signal(syscall.SIGCONT)
	d.do("token", "issue", "lost-token", "--role", "watch")
	eventually(d.t, "the view is saved", func() bool {
		return exec.Command("grep", "-rq", "lost-token", filepath.Join(member.dir, "identity")).Run() == nil
	})
	loseLaterWrites()
}
