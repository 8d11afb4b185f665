package holders

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// returnToABacklog has a holder come back, over a slow link, to 20 MB of unread values while another is off.
// The Body has then saved one more value, and the holder is still without most of the rest.
func returnToABacklog(t *testing.T) (leader, off, back *Device, values []string) {
	return returnAfter(t, RelayProgram, func(*Device) {})
}

// returnAfter is returnToABacklog for a longer program, and more that the holder misses.
func returnAfter(t *testing.T, program string, missed func(leader *Device)) (leader, off, back *Device, values []string) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("20 MB take 20 s under the race detector")
	}
	t.Parallel()
	leader = NewDevice(t, "a").Found("storage")
	off, back = NewDevice(t, "off").Join(leader, "storage"), LabDevice(t, "back", 0)
	back.Join(leader, "storage")
	leader.HeldBy("a", "off", "back")
	leader.Deploy(program)
	for range 600 {
		values = append(values, strings.TrimSpace(Noise(35_000)))
	}
	leader.Send("in", values[:10]...)
	leader.Outlive(back)
	if leader.Await("a leader", HasMajority).Leader == "off" {
		leader, off = off, leader
	}
	missed(leader)
	leader.Send("in", values[10:]...)
	off.Kill()
	back.Impose("link", "100ms")
	back.Run()
	leader.Await("a majority", HasMajority)
	values = append(values, `"new"`)
	leader.Send("in", `"new"`)
	status := back.Await("its state", HasMajority)
	if status.Fetching < 5<<20 || status.Survives != 0 {
		t.Fatalf("it lacks only %d bytes once a value is saved, and the Body is said to survive %d losses", status.Fetching, status.Survives)
	}
	return leader, off, back, values
}

func requireValues(t *testing.T, d *Device, count string, values []string) {
	t.Helper()
	if got := d.Do("recv", "out", "--count", count); got != strings.Join(values, "\n")+"\n" {
		t.Errorf("%d lines came, which are not the %d that were saved", strings.Count(got, "\n"), len(values))
	}
}

// The holder that is back has the longest log that is left, and only the one that was off has the backlog.
func TestABacklogOutlivesALeaderThatIsLostJustAfterAReturn(t *testing.T) {
	leader, off, back, values := returnToABacklog(t)
	leader.Kill()
	back.Impose("link", "0s")
	off.Run()
	back.Await("a new leader", func(s bodyline.Status) bool { return s.Majority && s.Leader != leader.Name })
	requireValues(t, back, "601", values)
}

func TestABackupOfAHolderThatHasJustReturnedIsWhole(t *testing.T) {
	_, _, back, values := returnToABacklog(t)
	file, heir := filepath.Join(t.TempDir(), "backup"), NewDevice(t, "heir")
	back.Impose("link", "20ms")
	back.Do("backup", file)
	heir.Do("recover", file, "--name", "heir", "--listen", heir.Listen)
	heir.Run().Do("release", "--yes")
	requireValues(t, heir, "601", values)
}

func TestRecoverGivesUpNoWaitingValueThatAnotherSurvivorMayHave(t *testing.T) {
	leader, off, back, values := returnToABacklog(t)
	KillTogether(leader, back)
	off.Run().Await("its own log's end", func(s bodyline.Status) bool { return len(s.Members) > 0 && !s.Majority })
	Expect(t, 1, "lacks waiting values that "+off.Name+" may have", "", "recover", "--yes", "--dir", back.Dir)
	back.Do("recover", "--yes", "--without", "a,off")
	back.Impose("link", "0s")
	back.Run().Do("release", "--yes")
	requireValues(t, back, "10", values[:10])
	Expect(t, 0, "waiting values had not reached", "", "recv", "errors", "--count", "1", "--dir", back.Dir)
	back.Send("in", `"later"`)
	for got := ""; got != "\"later\"\n"; {
		got = back.Do("recv", "out", "--count", "1")
	}
}

// deployWhileFetching adds a reader behind a queue of keyed values, of which the holder that is back lacks most.
func deployWhileFetching(t *testing.T) (leader, off, back *Device) {
	const program = RelayProgram + `
		input "rooms" { type = { room = string, text = string } }
		changed "news" {
		  from = rooms
		  key  = value.room
		}
		map "shown" {
		  from  = news
		  to    = value
		  needs = ["display"]
		}
		output "wall" { from = shown }
		`
	leader, off, back, _ = returnAfter(t, program, func(leader *Device) {
		var values []string
		for i := range 60 {
			values = append(values, fmt.Sprintf(`{"room": "%d", "text": %s}`, i%2, strings.TrimSpace(Noise(35_000))))
		}
		leader.Send("rooms", values...)
	})
	leader.Do("deploy", Write(t, "2.hcl", program+`output "also" { from = shown }`), "--discard", "also")
	leader.Send("in", `"after"`)
	return leader, off, back
}

func TestADeployLeavesAHolderThatIsStillFetchingSound(t *testing.T) {
	leader, _, back := deployWhileFetching(t)
	back.Impose("link", "0s")
	back.Await("all values", func(s bodyline.Status) bool { return s.Majority && s.Fetching == 0 })
	leader.Do("offer", "--add", "display")
	leader.Send("rooms", `{"room": "0", "text": "last"}`)
	// Both keys are among the values that wait, so neither comes again as a present value.
	if lines := strings.Split(strings.TrimSpace(back.Do("recv", "also", "--count", "61")), "\n"); !strings.Contains(lines[60], "last") {
		t.Errorf("the 61st value is %.50s", lines[60])
	}
}

func TestAHolderThatWasStillFetchingAtADeployCanBeRecovered(t *testing.T) {
	leader, _, back := deployWhileFetching(t)
	KillTogether(leader, back)
	back.Do("recover", "--yes", "--without", "a,off")
}

// move leaves a stopped device with a copy of its folder.
func move(t *testing.T, d *Device) {
	moved := filepath.Join(t.TempDir(), "moved")
	Must(t, os.CopyFS(moved, os.DirFS(d.Dir)))
	Must(t, os.RemoveAll(d.Dir))
	Must(t, os.Rename(moved, d.Dir))
}

// The survivor with the backlog has been moved. Only together do the two have every value.
func TestSurvivorsThatCannotVoteStillExchangeTheirBacklog(t *testing.T) {
	for _, other := range []string{"restarted", "rebooted", "moved"} {
		t.Run(other, func(t *testing.T) {
			leader, off, back, values := returnToABacklog(t)
			KillTogether(leader, back)
			move(t, off)
			if back.Impose("link", "0s"); other == "rebooted" {
				back.OnBoard("")
			} else if other == "moved" {
				move(t, back)
			}
			back.Run().Await("what it lacks", func(s bodyline.Status) bool { return s.Fetching > 0 })
			off.Run()
			back.Await("all values", func(s bodyline.Status) bool { return len(s.Members) > 0 && !s.Majority && s.Fetching == 0 })
			back.Host.Stop()
			back.Do("recover", "--yes")
			off.Kill()
			back.Run().Do("release", "--yes")
			requireValues(t, back, "601", values)
		})
	}
}
