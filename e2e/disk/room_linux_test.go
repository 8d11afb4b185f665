package disk

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestACopyThatDoesNotFitHarmsNoOtherBody(t *testing.T) {
	testkit.Long(t)
	small, unharmed := WithTenant(t, 110)
	// A member that is too small already is not asked to hold, so the Body grows while it is away.
	large := WithBacklog(t, 1)
	body := Fetch[bodyline.Membership](t, "join", large.Invite(), "--name", "small", "--dir", small.Dir).Body
	large.Await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	small.Host.Stop()
	large.Hoard(130)
	small.Run()
	large.Await("a disk without room", func(s bodyline.Status) bool {
		return len(s.Members) == 2 && strings.Contains(s.Members[1].Disk, "full")
	})
	Eventually(t, "the copy has ended", func() bool { return !strings.Contains(small.Do("status", "--json", "--body", body), `"copy"`) })
	unharmed()
}

func TestABackupThatDoesNotFitHarmsNoOtherBody(t *testing.T) {
	testkit.Long(t)
	small, unharmed := WithTenant(t, 110)
	backup := filepath.Join(t.TempDir(), "backup")
	WithBacklog(t, 130).Do("backup", backup)
	Expect(t, 1, "nearly full", "", "recover", backup, "--name", "heir", "--dir", small.Dir)
	unharmed()
}

func TestManyBodiesDoNotEachTakeTheHeadroom(t *testing.T) {
	testkit.Long(t)
	d, unharmed := WithTenant(t, 110)
	program := Write(t, "relay.hcl", RelayProgram)
	for range 10 {
		body := Fetch[bodyline.Membership](t, "init", "--another", "--name", "small", "--dir", d.Dir).Body
		d.Do("deploy", program, "--body", body)
		Attempt(t, Noise(15_000_000), "send", "in", "--body", body, "--dir", d.Dir, "--timeout", "1s")
	}
	unharmed()
}

func TestFailingValuesDoNotFillADisk(t *testing.T) {
	testkit.Long(t)
	d, unharmed := WithTenant(t, 100)
	body := Fetch[bodyline.Membership](t, "init", "--another", "--name", "small", "--dir", d.Dir).Body
	d.Do("deploy", Write(t, "parse.hcl", "input \"in\" { type = string }\nparse \"read\" {\nfrom = in\ntype = int\n}"), "--body", body)
	for range 12 {
		var lines strings.Builder
		for range 300 {
			lines.WriteString(Noise(30_000))
		}
		Attempt(t, lines.String(), "send", "in", "--body", body, "--dir", d.Dir, "--timeout", "1s")
	}
	unharmed()
}

func TestAnswersStopAtTheLimit(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const orders, limit = 400, 4 << 20
	camera := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, strings.Repeat("x", 100_000)) }))
	defer camera.Close()
	d := NewDevice(t, "pi").Found("storage")
	d.Do("set", "limit", "4MiB")
	d.Deploy(fmt.Sprintf("input \"in\" { type = int }\nrequest \"picture\" {\nfrom = in\nurl = %q\n}\noutput \"out\" { from = picture }", camera.URL))
	Expect(t, 0, "saved", Numbers(1, orders), "send", "in", "--dir", d.Dir)
	var last int64
	d.Await("a pause", func(s bodyline.Status) bool {
		before := last
		last = d.Traffic().StoredBytes
		return len(s.Paused) > 0 && last == before
	})
	if last > orders*100_000*3/4 {
		t.Fatalf("the Body stores %d bytes, with a limit of %d", last, limit)
	}
	if got := strings.Count(d.Do("recv", "out", "--count", fmt.Sprint(orders)), "\n"); got != orders {
		t.Errorf("%d answers came", got)
	}
}

func TestASurvivorRecoversWithRoomForTwoMoreCopies(t *testing.T) {
	testkit.Long(t)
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
	d := Cramped(t, "small", 400).Found("storage")
	d.Deploy(RelayProgram)
	var lines strings.Builder
	for range bodyMiB * 30 {
		lines.WriteString(Noise(35_000))
	}
	Expect(t, 0, "saved", lines.String(), "send", "in", "--dir", d.Dir)
	d.Host.Stop() // or its compactions would change the room while that is measured
	d.LeaveFree(freeMiB << 20)
	d.Do("recover", "--yes")
	if got := d.Run().Do("recv", "out", "--count", fmt.Sprint(bodyMiB*30)); got != lines.String() {
		t.Errorf("%d of %d bytes came back, or others", len(got), lines.Len())
	}
}

func TestABackupNeedsNoRoomForACheckpoint(t *testing.T) {
	testkit.Long(t)
	backUpFromAFullDisk(t, func(d *Device) {
		d.Await("the news of a full disk", func(s bodyline.Status) bool { return s.Members[0].Disk != "" })
	})
}

func TestABackupSucceedsOnADiskThatHasOnlyJustFilled(t *testing.T) {
	testkit.Long(t)
	backUpFromAFullDisk(t, func(*Device) {})
}

func backUpFromAFullDisk(t *testing.T, onceFull func(*Device)) {
	t.Parallel()
	d := Cramped(t, "small", 200).Found("storage")
	d.Deploy(RelayProgram)
	var lines strings.Builder
	for range 80 {
		lines.WriteString(Noise(10_000))
	}
	Expect(t, 0, "saved", lines.String(), "send", "in", "--dir", d.Dir)
	d.LeaveFree(3 << 20)
	onceFull(d)
	heir, file := NewDevice(t, "heir"), filepath.Join(t.TempDir(), "backup")
	d.Do("backup", file)
	heir.Do("recover", file, "--offer", "storage", "--listen", heir.Listen)
	if got := heir.Run().Do("recv", "out", "--count", "80"); got != lines.String() {
		t.Errorf("%d of %d bytes came back, or others", len(got), lines.Len())
	}
}

func TestRoomComesBackAfterAFloodThatLeavesLittle(t *testing.T) {
	testkit.Long(t)
	d, _ := WithTenant(t, 110)
	d.Deploy(RelayProgram + "input \"flood\" { type = string }\nmap \"size\" {\nfrom = flood\nto = length(value)\n}")
	var lines strings.Builder
	for range 1500 {
		lines.WriteString(Noise(20_000))
	}
	Attempt(t, lines.String(), "send", "flood", "--dir", d.Dir)
	segments := fmt.Sprintf("/proc/%d/root%s/data/current/log/*.seg", d.Host.Cmd.Process.Pid, d.Dir)
	Eventually(t, "the log is short again", func() bool {
		found, err := filepath.Glob(segments)
		Must(t, err)
		return len(found) > 0 && len(found) <= 3
	})
}
