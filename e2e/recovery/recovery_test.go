package recovery

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// calling makes an effect that sends the name of what it reads as its Key.
func calling(l *Listener, name, from, extra string) string {
	return fmt.Sprintf("http %q {\n from = %s\n url = %q\n headers = { Key = %[2]q }\n%[4]s\n}\n", name, from, l.URL, extra)
}

func delaying(name, from, span string) string {
	return fmt.Sprintf("delay %q {\n from = %s\n for = %q\n}\n", name, from, span)
}

func backUp(d *Device) string {
	file := filepath.Join(d.T.TempDir(), "backup")
	Eventually(d.T, "the delay holds the value", func() bool { return d.Traffic().Components["later"].In == 1 })
	d.Do("backup", file)
	return file
}

func TestARecoveredBodyIsHeldAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	server := Listen(t)
	home := NewDevice(t, "home").Found("storage,sensor")
	home.Deploy(`
		input "in" { type = int }
		input "now" { type = int }
		sensor "ticks" {
		  every    = "20ms"
		  simulate = n
		}
		` + delaying("later", "in", "4s") + calling(server, "once", "later", "") +
		calling(server, "again", "later", "repeatable = true") + calling(server, "fresh", "now", ""))
	home.Send("in", "1")
	file := backUp(home)
	server.Expect("later")
	server.Expect("later")
	home.Host.Stop()
	connections := server.Connections.Load()

	heir := NewDevice(t, "heir")
	Expect(t, 0, "bodyline release", "", "recover", file, "--dir", heir.Dir, "--offer", "storage,sensor", "--listen", heir.Listen)
	heir.Run().Send("now", "1")
	taken := heir.Traffic().Components["ticks"]
	readings := taken.Out + taken.Waiting // The backup can have a reading that the sensor has yet to emit.
	heir.Kill()
	heir.Run().Await("a held Body", func(s bodyline.Status) bool { return s.Settled && len(s.Troubles) > 0 && s.Troubles[0].Kind == "held" })
	Expect(t, 1, "bodyline release", "", "health", "--dir", heir.Dir)
	Expect(t, 1, "--yes", "", "release", "--dir", heir.Dir)
	time.Sleep(300 * time.Millisecond)
	if made, now := server.Connections.Load()-connections, heir.Traffic().Components["ticks"].Out; made != 0 || now != readings {
		t.Fatalf("a held Body has made %d connections, and gone from %d readings to %d", made, readings, now)
	}

	heir.Do("release", "--yes")
	heir.Send("now", "2")
	server.Expect("now")
	Eventually(t, "three doubts and new readings", func() bool {
		return len(Fetch[bodyline.Losses](t, "losses", "--dir", heir.Dir).Doubts) == 3 && heir.Traffic().Components["ticks"].Out > readings
	})
	if len(server.Keys) > 0 {
		t.Fatalf("%s was done twice", <-server.Keys)
	}
	heir.Do("settle", "once", "1", "retry")
	server.Expect("later")
}

func TestReleaseWaitsForWhatTheOldBodyMayHaveDone(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := Listen(t)
	home := NewDevice(t, "home").Found("storage,attic")
	home.Deploy(`input "in" { type = int }` + "\n" + delaying("later", "in", "2s") + delaying("last", "later", "1h") +
		calling(server, "call", "last", "") + calling(server, "far", "later", `needs = ["attic"]`))
	home.Send("in", "1")
	file := backUp(home)
	server.Expect("later")
	home.Host.Stop()

	heir := NewDevice(t, "heir")
	heir.Do("recover", file, "--listen", heir.Listen)
	heir.Run().Await("a settled Body", Settled)
	Expect(t, 1, "far cannot catch up: no live member offers attic", "", "release", "--yes", "--dir", heir.Dir)
	heir.Do("offer", "--add", "attic")
	Expect(t, 1, "last set timers since the recovery", "", "release", "--yes", "--dir", heir.Dir)
	Expect(t, 0, "1 action in doubt", "", "release", "--yes", "--with-timers", "--dir", heir.Dir)
}

func TestReleaseRefusesTimersAfterASecondRecoveryOrUnderASlowCalendar(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := Listen(t)
	recovered := func(name, file string, offset time.Duration) *Device {
		d := LabDevice(t, name, offset)
		d.Do("recover", file, "--listen", d.Listen)
		d.Run().Await("a settled Body", Settled)
		return d
	}
	home := LabDevice(t, "home", 24*time.Hour)
	home.Found("storage").Deploy(`input "in" { type = int }` + "\n" + delaying("later", "in", "1h") + delaying("last", "later", "100h") + calling(server, "call", "last", ""))
	home.Send("in", "1")
	file := backUp(home)
	home.Host.Stop()
	Expect(t, 1, "the calendar was behind the backup", "", "release", "--yes", "--dir", recovered("slow", file, 0).Dir)

	laptop := recovered("laptop", file, 26*time.Hour)
	Eventually(t, "the second delay has the value", func() bool { return laptop.Traffic().Components["last"].In == 1 })
	Expect(t, 1, "last set timers since the recovery", "", "release", "--yes", "--dir", recovered("server", backUp(laptop), 27*time.Hour).Dir)
}

func TestALaterDeployIsHeldAndItsPresentValueEndsInDoubt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := Listen(t)
	const program = "input \"in\" { type = int }\nchanged \"later\" { from = in }\n"
	home := NewDevice(t, "home").Found("storage")
	home.Deploy(program)
	home.Send("in", "7")
	heir := NewDevice(t, "heir")
	heir.Do("recover", backUp(home), "--listen", heir.Listen)
	heir.Run().Await("a settled Body", Settled)
	heir.Deploy(program + calling(server, "pump", "later", `needs = ["attic"]`))
	Expect(t, 1, "pump cannot catch up", "", "release", "--yes", "--dir", heir.Dir)

	server.Close() // so the effect withdraws once it is released
	heir.Do("offer", "--add", "attic")
	Expect(t, 0, "1 action in doubt", "", "release", "--yes", "--dir", heir.Dir)
	if doubts := Fetch[bodyline.Losses](t, "losses", "--dir", heir.Dir).Doubts; len(doubts) != 1 || len(server.Keys) > 0 {
		t.Fatalf("%d actions, and in doubt: %+v", len(server.Keys), doubts)
	}
}

func TestRecoverRefusesOnASurvivorThatHasSeenOneWithMore(t *testing.T) {
	testkit.Long(t)
	refusesBehind(t, false)
}

func TestASurvivorWhoseFolderWasCopiedCountsForRecover(t *testing.T) { refusesBehind(t, true) }

func refusesBehind(t *testing.T, copied bool) {
	t.Parallel()
	all := []*Device{NewDevice(t, "a").Found("storage")}
	for _, name := range []string{"b", "c", "d", "e"} {
		all = append(all, NewDevice(t, name).Join(all[0], "storage"))
	}
	a, d, e := all[0], all[3], all[4]
	a.HeldBy("a", "b", "c", "d", "e")
	d.Host.Stop()
	a.Deploy("input \"in\" { type = int }\noutput \"out\" { from = in }")
	e.Send("in", "1")
	e.Await("the program", func(s bodyline.Status) bool { return len(s.Placement) == 2 })
	e.Do("backup", filepath.Join(t.TempDir(), "backup")) // which e makes from its own copy
	if KillTogether(all[:3]...); copied {
		e.Host.Stop()
		moved := filepath.Join(t.TempDir(), "e")
		Must(t, exec.Command("cp", "-a", e.Dir, moved).Run())
		e.Dir = moved
		e.Run()
	}
	d.Run()
	Eventually(t, "d knows that it is behind", func() bool { return strings.Contains(d.Do("status"), "has less than e") })
	d.Host.Stop()
	e.Host.Stop()
	Expect(t, 1, "this host has less than e", "", "recover", "--yes", "--dir", d.Dir)
	e.Do("recover", "--yes")
	Values(t, e.Run().Dir, "out", "1")
	d.Do("recover", "--yes", "--without", "e")
}

func TestRecoverGivesUpNoLargeValueThatAnotherSurvivorMayHave(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	b, c := NewDevice(t, "b").Join(a, "storage"), NewDevice(t, "c").Join(a, "storage")
	a.HeldBy("a", "b", "c")
	a.Deploy(Frames)
	SendFrames(t, a.Dir, 2)
	AwaitBlobs(t, a.Dir, 2)
	a.Await("the lead", func(s bodyline.Status) bool { return s.Leader == "a" })
	KillTogether(b, c)
	a.Host.Stop()
	Must(t, os.Remove(BlobFiles(a.Dir)[0]))
	b.Run().Await("its own log's end", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Log != nil })
	})
	Expect(t, 1, "lacks large values that b may have", "", "recover", "--yes", "--dir", a.Dir)
	a.Do("recover", "--yes", "--without", "b")
}

func TestALargeValueThatNobodyHasIsATroubleAndHoldsUpNoNewHolder(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	a.Deploy(Frames)
	SendFrames(t, a.Dir, 2)
	AwaitBlobs(t, a.Dir, 2)
	a.Host.Stop()
	Must(t, os.Remove(BlobFiles(a.Dir)[0]))
	a.Run().Await("the lead", func(s bodyline.Status) bool { return s.Majority })
	b, c := NewDevice(t, "b").Join(a, "storage"), NewDevice(t, "c").Join(a, "storage")
	missing := func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool { return t.Kind == "missing" && t.Count == 1 })
	}
	b.Await("the trouble", missing)
	a.Await("the end of the change", func(s bodyline.Status) bool { return len(s.Holders) == 3 && len(s.Outgoing) == 0 })
	a.Kill()
	b.Await("a majority without a", func(s bodyline.Status) bool { return s.Majority && s.Leader != "a" && missing(s) })
	KillTogether(b, c)
	b.Do("recover", "--yes", "--without", "a,c")
	b.Run().Do("release", "--yes")
	b.Await("the report", func(s bodyline.Status) bool {
		return s.Majority && len(s.Troubles) == 1 && s.Troubles[0].Kind == "failed"
	})
}

func TestAHolderWhoseLargeValueIsMissingStaysUntilItCanBeRead(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	a.Deploy(Frames)
	SendFrames(t, a.Dir, 1)
	AwaitBlobs(t, a.Dir, 1)
	a.Host.Stop()
	file, aside := BlobFiles(a.Dir)[0], filepath.Join(t.TempDir(), "aside")
	Must(t, os.Rename(file, aside))
	a.Run().Await("the lead", func(s bodyline.Status) bool { return s.Majority })
	b := NewDevice(t, "b").Join(a, "storage")
	b.Await("the trouble", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && s.Troubles[0].Kind == "missing" })
	Expect(t, 1, "", "", "remove", "a", "--timeout", "3s", "--dir", b.Dir)
	a.Host.Stop()
	Must(t, os.Rename(aside, file))
	a.Run()
	b.HeldBy("b")
	AwaitBlobs(t, b.Dir, 1)
}

func TestARecoveredBodyKeepsItsNameAndLabels(t *testing.T) {
	t.Parallel()
	lost := NewDevice(t, "lost").Found("storage")
	lost.Do("label", "name=home", "street=maple")
	want, file := lost.Do("label", "--json"), filepath.Join(t.TempDir(), "backup")
	lost.Do("backup", file)
	lost.Kill()
	heir := NewDevice(t, "heir")
	heir.Do("recover", file, "--offer", "storage", "--listen", heir.Listen)
	if got := heir.Run().Do("label", "--json", "--body", "home"); got != want {
		t.Fatalf("the labels are %s, and were %s", got, want)
	}
}
