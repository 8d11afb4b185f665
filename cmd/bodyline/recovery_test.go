package main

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
)

// calling makes an effect that sends the name of what it reads as its Key.
func (l *listener) calling(name, from, extra string) string {
	return fmt.Sprintf("http %q {\n from = %s\n url = %q\n headers = { Key = %[2]q }\n%[4]s\n}\n", name, from, l.URL, extra)
}

func delaying(name, from, span string) string {
	return fmt.Sprintf("delay %q {\n from = %s\n for = %q\n}\n", name, from, span)
}

func (d *device) backUp() string {
	file := filepath.Join(d.t.TempDir(), "backup")
	eventually(d.t, "the delay holds the value", func() bool { return d.traffic().Components["later"].In == 1 })
	d.do("backup", file)
	return file
}

func TestARecoveredBodyIsHeldAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	server := listen(t)
	home := newDevice(t, "home").found("storage,sensor")
	home.deploy(`
		input "in" { type = int }
		input "now" { type = int }
		sensor "ticks" {
		  every    = "20ms"
		  simulate = n
		}
		` + delaying("later", "in", "4s") + server.calling("once", "later", "") +
		server.calling("again", "later", "repeatable = true") + server.calling("fresh", "now", ""))
	home.send("in", "1")
	file := home.backUp()
	server.expect("later")
	server.expect("later")
	home.host.stop()
	connections := server.connections.Load()

	heir := newDevice(t, "heir")
	expect(t, 0, "bodyline release", "", "recover", file, "--dir", heir.dir, "--offer", "storage,sensor", "--listen", heir.listen)
	heir.run().send("now", "1")
	taken := heir.traffic().Components["ticks"]
	readings := taken.Out + taken.Waiting // The backup can have a reading that the sensor has yet to emit.
	heir.kill()
	heir.run().await("a held Body", func(s bodyline.Status) bool { return s.Settled && len(s.Troubles) > 0 && s.Troubles[0].Kind == "held" })
	expect(t, 1, "bodyline release", "", "health", "--dir", heir.dir)
	expect(t, 1, "--yes", "", "release", "--dir", heir.dir)
	time.Sleep(300 * time.Millisecond)
	if made, now := server.connections.Load()-connections, heir.traffic().Components["ticks"].Out; made != 0 || now != readings {
		t.Fatalf("a held Body has made %d connections, and gone from %d readings to %d", made, readings, now)
	}

	heir.do("release", "--yes")
	heir.send("now", "2")
	server.expect("now")
	eventually(t, "three doubts and new readings", func() bool {
		return len(fetch[bodyline.Losses](t, "losses", "--dir", heir.dir).Doubts) == 3 && heir.traffic().Components["ticks"].Out > readings
	})
	if len(server.keys) > 0 {
		t.Fatalf("%s was done twice", <-server.keys)
	}
	heir.do("settle", "once", "1", "retry")
	server.expect("later")
}

func TestReleaseWaitsForWhatTheOldBodyMayHaveDone(t *testing.T) {
	t.Parallel()
	server := listen(t)
	home := newDevice(t, "home").found("storage,attic")
	home.deploy(`input "in" { type = int }` + "\n" + delaying("later", "in", "2s") + delaying("last", "later", "1h") +
		server.calling("call", "last", "") + server.calling("far", "later", `needs = ["attic"]`))
	home.send("in", "1")
	file := home.backUp()
	server.expect("later")
	home.host.stop()

	heir := newDevice(t, "heir")
	heir.do("recover", file, "--listen", heir.listen)
	heir.run().await("a settled Body", settled)
	expect(t, 1, "far cannot catch up: no live member offers attic", "", "release", "--yes", "--dir", heir.dir)
	heir.do("offer", "--add", "attic")
	expect(t, 1, "last set timers since the recovery", "", "release", "--yes", "--dir", heir.dir)
	expect(t, 0, "1 action in doubt", "", "release", "--yes", "--with-timers", "--dir", heir.dir)
}

func TestReleaseRefusesTimersAfterASecondRecoveryOrUnderASlowCalendar(t *testing.T) {
	t.Parallel()
	server := listen(t)
	recovered := func(name, file string, offset time.Duration) *device {
		d := labDevice(t, name, offset)
		d.do("recover", file, "--listen", d.listen)
		d.run().await("a settled Body", settled)
		return d
	}
	home := labDevice(t, "home", 24*time.Hour)
	home.found("storage").deploy(`input "in" { type = int }` + "\n" + delaying("later", "in", "1h") + delaying("last", "later", "100h") + server.calling("call", "last", ""))
	home.send("in", "1")
	file := home.backUp()
	home.host.stop()
	expect(t, 1, "the calendar was behind the backup", "", "release", "--yes", "--dir", recovered("slow", file, 0).dir)

	laptop := recovered("laptop", file, 26*time.Hour)
	eventually(t, "the second delay has the value", func() bool { return laptop.traffic().Components["last"].In == 1 })
	expect(t, 1, "last set timers since the recovery", "", "release", "--yes", "--dir", recovered("server", laptop.backUp(), 27*time.Hour).dir)
}

func TestALaterDeployIsHeldAndItsPresentValueEndsInDoubt(t *testing.T) {
	t.Parallel()
	server := listen(t)
	const program = "input \"in\" { type = int }\nchanged \"later\" { from = in }\n"
	home := newDevice(t, "home").found("storage")
	home.deploy(program)
	home.send("in", "7")
	heir := newDevice(t, "heir")
	heir.do("recover", home.backUp(), "--listen", heir.listen)
	heir.run().await("a settled Body", settled)
	heir.deploy(program + server.calling("pump", "later", `needs = ["attic"]`))
	expect(t, 1, "pump cannot catch up", "", "release", "--yes", "--dir", heir.dir)

	server.Close() // so the effect withdraws once it is released
	heir.do("offer", "--add", "attic")
	expect(t, 0, "1 action in doubt", "", "release", "--yes", "--dir", heir.dir)
	if doubts := fetch[bodyline.Losses](t, "losses", "--dir", heir.dir).Doubts; len(doubts) != 1 || len(server.keys) > 0 {
		t.Fatalf("%d actions, and in doubt: %+v", len(server.keys), doubts)
	}
}

func TestRecoverRefusesOnASurvivorThatHasSeenOneWithMore(t *testing.T) { refusesBehind(t, false) }

func TestASurvivorWhoseFolderWasCopiedCountsForRecover(t *testing.T) { refusesBehind(t, true) }

func refusesBehind(t *testing.T, copied bool) {
	t.Parallel()
	all := []*device{newDevice(t, "a").found("storage")}
	for _, name := range []string{"b", "c", "d", "e"} {
		all = append(all, newDevice(t, name).join(all[0], "storage"))
	}
	a, d, e := all[0], all[3], all[4]
	a.heldBy("a", "b", "c", "d", "e")
	d.host.stop()
	a.deploy("input \"in\" { type = int }\noutput \"out\" { from = in }")
	e.send("in", "1")
	e.await("the program", func(s bodyline.Status) bool { return len(s.Placement) == 2 })
	e.do("backup", filepath.Join(t.TempDir(), "backup")) // which e makes from its own copy
	if killTogether(all[:3]...); copied {
		e.host.stop()
		moved := filepath.Join(t.TempDir(), "e")
		must(t, exec.Command("cp", "-a", e.dir, moved).Run())
		e.dir = moved
		e.run()
	}
	d.run()
	eventually(t, "d knows that it is behind", func() bool { return strings.Contains(d.do("status"), "has less than e") })
	d.host.stop()
	e.host.stop()
	expect(t, 1, "this host has less than e", "", "recover", "--yes", "--dir", d.dir)
	e.do("recover", "--yes")
	values(t, e.run().dir, "out", "1")
	d.do("recover", "--yes", "--without", "e")
}

func TestRecoverGivesUpNoLargeValueThatAnotherSurvivorMayHave(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	b, c := newDevice(t, "b").join(a, "storage"), newDevice(t, "c").join(a, "storage")
	a.heldBy("a", "b", "c")
	a.deploy(frames)
	sendFrames(t, a.dir, 2)
	awaitBlobs(t, a.dir, 2)
	a.await("the lead", func(s bodyline.Status) bool { return s.Leader == "a" })
	killTogether(b, c)
	a.host.stop()
	must(t, os.Remove(blobFiles(a.dir)[0]))
	b.run().await("its own log's end", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Log != nil })
	})
	expect(t, 1, "lacks large values that b may have", "", "recover", "--yes", "--dir", a.dir)
	a.do("recover", "--yes", "--without", "b")
}

func TestALargeValueThatNobodyHasIsATroubleAndHoldsUpNoNewHolder(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	a.deploy(frames)
	sendFrames(t, a.dir, 2)
	awaitBlobs(t, a.dir, 2)
	a.host.stop()
	must(t, os.Remove(blobFiles(a.dir)[0]))
	a.run().await("the lead", func(s bodyline.Status) bool { return s.Majority })
	b, c := newDevice(t, "b").join(a, "storage"), newDevice(t, "c").join(a, "storage")
	missing := func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool { return t.Kind == "missing" && t.Count == 1 })
	}
	b.await("the trouble", missing)
	a.await("the end of the change", func(s bodyline.Status) bool { return len(s.Holders) == 3 && len(s.Outgoing) == 0 })
	a.kill()
	b.await("a majority without a", func(s bodyline.Status) bool { return s.Majority && s.Leader != "a" && missing(s) })
	killTogether(b, c)
	b.do("recover", "--yes", "--without", "a,c")
	b.run().do("release", "--yes")
	b.await("the report", func(s bodyline.Status) bool {
		return s.Majority && len(s.Troubles) == 1 && s.Troubles[0].Kind == "failed"
	})
}

func TestAHolderWhoseLargeValueIsMissingStaysUntilItCanBeRead(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	a.deploy(frames)
	sendFrames(t, a.dir, 1)
	awaitBlobs(t, a.dir, 1)
	a.host.stop()
	file, aside := blobFiles(a.dir)[0], filepath.Join(t.TempDir(), "aside")
	must(t, os.Rename(file, aside))
	a.run().await("the lead", func(s bodyline.Status) bool { return s.Majority })
	b := newDevice(t, "b").join(a, "storage")
	b.await("the trouble", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && s.Troubles[0].Kind == "missing" })
	expect(t, 1, "", "", "remove", "a", "--timeout", "3s", "--dir", b.dir)
	a.host.stop()
	must(t, os.Rename(aside, file))
	a.run()
	b.heldBy("b")
	awaitBlobs(t, b.dir, 1)
}

func TestARecoveredBodyKeepsItsNameAndLabels(t *testing.T) {
	t.Parallel()
	lost := newDevice(t, "lost").found("storage")
	lost.do("label", "name=home", "street=maple")
	want, file := lost.do("label", "--json"), filepath.Join(t.TempDir(), "backup")
	lost.do("backup", file)
	lost.kill()
	heir := newDevice(t, "heir")
	heir.do("recover", file, "--offer", "storage", "--listen", heir.listen)
	if got := heir.run().do("label", "--json", "--body", "home"); got != want {
		t.Fatalf("the labels are %s, and were %s", got, want)
	}
}
