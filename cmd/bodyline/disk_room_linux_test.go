package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// withTenant returns a device with a small disk, on which a Body of its own has saved a value, and the check that it still gives that.
func withTenant(t *testing.T, mib int) (d *device, unharmed func()) {
	if t.Parallel(); testkit.Raced {
		t.Skip("the full run has it")
	}
	d = cramped(t, "small", mib).found("storage")
	tenant := d.await("a Body", settled).Body
	d.deploy(relayProgram)
	d.send("in", `"precious"`)
	return d, func() {
		t.Helper()
		d.host.stop()
		expect(t, 0, "precious", "", "recv", "out", "--count", "1", "--body", tenant, "--dir", d.run().dir)
	}
}

func TestACopyThatDoesNotFitHarmsNoOtherBody(t *testing.T) {
	small, unharmed := withTenant(t, 110)
	// A member that is too small already is not asked to hold, so the Body grows while it is away.
	large := withBacklog(t, 1)
	body := fetch[bodyline.Membership](t, "join", large.invite(), "--name", "small", "--dir", small.dir).Body
	large.await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	small.host.stop()
	large.hoard(130)
	small.run()
	large.await("a disk without room", func(s bodyline.Status) bool {
		return len(s.Members) == 2 && strings.Contains(s.Members[1].Disk, "full")
	})
	eventually(t, "the copy has ended", func() bool { return !strings.Contains(small.do("status", "--json", "--body", body), `"copy"`) })
	unharmed()
}

func TestABackupThatDoesNotFitHarmsNoOtherBody(t *testing.T) {
	small, unharmed := withTenant(t, 110)
	backup := filepath.Join(t.TempDir(), "backup")
	withBacklog(t, 130).do("backup", backup)
	expect(t, 1, "nearly full", "", "recover", backup, "--name", "heir", "--dir", small.dir)
	unharmed()
}

func TestManyBodiesDoNotEachTakeTheHeadroom(t *testing.T) {
	d, unharmed := withTenant(t, 110)
	program := write(t, "relay.hcl", relayProgram)
	for range 10 {
		body := fetch[bodyline.Membership](t, "init", "--another", "--name", "small", "--dir", d.dir).Body
		d.do("deploy", program, "--body", body)
		attempt(t, noise(15_000_000), "send", "in", "--body", body, "--dir", d.dir, "--timeout", "1s")
	}
	unharmed()
}

func TestFailingValuesDoNotFillADisk(t *testing.T) {
	d, unharmed := withTenant(t, 100)
	body := fetch[bodyline.Membership](t, "init", "--another", "--name", "small", "--dir", d.dir).Body
	d.do("deploy", write(t, "parse.hcl", "input \"in\" { type = string }\nparse \"read\" {\nfrom = in\ntype = int\n}"), "--body", body)
	for range 12 {
		var lines strings.Builder
		for range 300 {
			lines.WriteString(noise(30_000))
		}
		attempt(t, lines.String(), "send", "in", "--body", body, "--dir", d.dir, "--timeout", "1s")
	}
	unharmed()
}

func TestAnswersStopAtTheLimit(t *testing.T) {
	t.Parallel()
	const orders, limit = 400, 4 << 20
	camera := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, strings.Repeat("x", 100_000)) }))
	defer camera.Close()
	d := newDevice(t, "pi").found("storage")
	d.do("set", "limit", "4MiB")
	d.deploy(fmt.Sprintf("input \"in\" { type = int }\nrequest \"picture\" {\nfrom = in\nurl = %q\n}\noutput \"out\" { from = picture }", camera.URL))
	expect(t, 0, "saved", numbers(1, orders), "send", "in", "--dir", d.dir)
	var last int64
	d.await("a pause", func(s bodyline.Status) bool {
		before := last
		last = d.traffic().StoredBytes
		return len(s.Paused) > 0 && last == before
	})
	if last > orders*100_000*3/4 {
		t.Fatalf("the Body stores %d bytes, with a limit of %d", last, limit)
	}
	if got := strings.Count(d.do("recv", "out", "--count", fmt.Sprint(orders)), "\n"); got != orders {
		t.Errorf("%d answers came", got)
	}
}

func TestASurvivorRecoversWithRoomForTwoMoreCopies(t *testing.T) {
	if t.Parallel(); testkit.Raced {
		t.Skip("the full run has it")
	}
	recoverWithRoom(t, 40, 80)
}

func TestASurvivorRecoversWithoutRoomForAnotherCopy(t *testing.T) {
	if t.Parallel(); testkit.Raced {
		t.Skip("the full run has it")
	}
	if !known.Bug(t, "copy this folder to a larger disk") {
		recoverWithRoom(t, 100, 40) // The room is enough for a Body to work, and no copy fits even if opening the store frees some more.
	}
}

func recoverWithRoom(t *testing.T, bodyMiB, freeMiB int) {
	d := cramped(t, "small", 400).found("storage")
	d.deploy(relayProgram)
	var lines strings.Builder
	for range bodyMiB * 30 {
		lines.WriteString(noise(35_000))
	}
	expect(t, 0, "saved", lines.String(), "send", "in", "--dir", d.dir)
	d.host.stop() // or its compactions would change the room while that is measured
	d.leaveFree(freeMiB << 20)
	d.do("recover", "--yes")
	if got := d.run().do("recv", "out", "--count", fmt.Sprint(bodyMiB*30)); got != lines.String() {
		t.Errorf("%d of %d bytes came back, or others", len(got), lines.Len())
	}
}

// leaveFree fills a device's small disk with something else.
func (d *device) leaveFree(bytes int) {
	var room syscall.Statfs_t
	must(d.t, syscall.Statfs(d.smallDisk, &room))
	photos, err := os.OpenFile(filepath.Join(d.smallDisk, "photos"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	must(d.t, err)
	defer photos.Close()
	_, err = photos.Write(make([]byte, max(int(room.Bavail)*int(room.Bsize)-bytes, 0)))
	must(d.t, err)
}

func TestABackupNeedsNoRoomForACheckpoint(t *testing.T) {
	backUpFromAFullDisk(t, func(d *device) {
		d.await("the news of a full disk", func(s bodyline.Status) bool { return s.Members[0].Disk != "" })
	})
}

func TestABackupSucceedsOnADiskThatHasOnlyJustFilled(t *testing.T) {
	backUpFromAFullDisk(t, func(*device) {})
}

func backUpFromAFullDisk(t *testing.T, onceFull func(*device)) {
	t.Parallel()
	d := cramped(t, "small", 200).found("storage")
	d.deploy(relayProgram)
	var lines strings.Builder
	for range 80 {
		lines.WriteString(noise(10_000))
	}
	expect(t, 0, "saved", lines.String(), "send", "in", "--dir", d.dir)
	d.leaveFree(3 << 20)
	onceFull(d)
	heir, file := newDevice(t, "heir"), filepath.Join(t.TempDir(), "backup")
	d.do("backup", file)
	heir.do("recover", file, "--offer", "storage", "--listen", heir.listen)
	if got := heir.run().do("recv", "out", "--count", "80"); got != lines.String() {
		t.Errorf("%d of %d bytes came back, or others", len(got), lines.Len())
	}
}

func TestRoomComesBackAfterAFloodThatLeavesLittle(t *testing.T) {
	d, _ := withTenant(t, 110)
	d.deploy(relayProgram + "input \"flood\" { type = string }\nmap \"size\" {\nfrom = flood\nto = length(value)\n}")
	var lines strings.Builder
	for range 1500 {
		lines.WriteString(noise(20_000))
	}
	attempt(t, lines.String(), "send", "flood", "--dir", d.dir)
	segments := fmt.Sprintf("/proc/%d/root%s/data/current/log/*.seg", d.host.cmd.Process.Pid, d.dir)
	eventually(t, "the log is short again", func() bool {
		found, err := filepath.Glob(segments)
		must(t, err)
		return len(found) > 0 && len(found) <= 3
	})
}
