package disk

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// randomLine is a line of JSON that does not compress.
func randomLine(size int) string {
	text := make([]byte, size/2)
	_, _ = rand.Read(text)
	return fmt.Sprintf("\"%x\"\n", text)
}

func TestAStalledBackupDoesNotKeepTheStoreFromReopening(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := LabDevice(t, "pi", 0).Found("storage")
	pi.Deploy(PassOnText)
	Expect(t, 0, "", strings.Repeat(randomLine(12_000), 1500), "send", "in", "--dir", pi.Dir)
	stalled := Issue(t, pi.Dir, "owner").Dial().Ask("GET /v1/backup", "")
	_, err := stalled.Read(make([]byte, 1))
	Must(t, err)

	saves := func() bool {
		return Attempt(t, "\"x\"\n", "send", "in", "--timeout", "1s", "--dir", pi.Dir).Status == 0
	}
	pi.Impose("disk_full", true)
	Eventually(t, "the store fails", func() bool { return !saves() })
	pi.Impose("disk_full", false)
	Eventually(t, "the store is open again", saves)
}

func TestABackupPassesOverAHolderWhoseDiskHasStalled(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	laptop.Await("a copy", func(s bodyline.Status) bool { return s.Settled && slices.Contains(s.Standbys, "laptop") })
	laptop.Impose("disk_stalled", true)
	pi.Send("in", "1")
	laptop.Do("backup", filepath.Join(t.TempDir(), "other.backup"))

	laptop.Kill()
	pi.Impose("disk_stalled", true)
	Expect(t, 1, "", "", "backup", filepath.Join(t.TempDir(), "none.backup"), "--timeout", "1s", "--dir", pi.Dir)
	pi.Kill()
}

// largeLine sends one, and returns the host's answer.
func largeLine(c Caller, query string) string {
	_, answer := c.Dial().Ask("POST /v1/send/in?"+query, randomLine(400_000)).Answer()
	return answer
}

func TestALargeLineWaitsBehindStalledUploadsOnlyForItsTimeout(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := LabDevice(t, "pi", 0).Found("storage")
	pi.Deploy(PassOnText)
	owner := Issue(t, pi.Dir, "owner")
	trickling, stall := context.WithCancel(t.Context())
	defer stall()
	for range 2 {
		// The host asks for the content only once the upload has its turn.
		w := owner.Dial()
		fmt.Fprintf(w, "POST /v1/deploy HTTP/1.1\r\nHost: body\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 900000\r\n\r\n", w.Token)
		w.Answer()
		go func() {
			for ; trickling.Err() == nil; time.Sleep(100 * time.Millisecond) {
				fmt.Fprint(w, " ")
			}
		}()
	}
	if answer := largeLine(owner, "timeout=200ms"); !strings.Contains(answer, `"outcome":"refused"`) {
		t.Errorf("behind the uploads, a line got %s", answer)
	}
	// An earlier run may have saved a named sender's line, so it is not called refused.
	if answer := largeLine(owner, "timeout=2s&sender=camera"); !strings.Contains(answer, `"code":"busy"`) {
		t.Errorf("a named sender got %s", answer)
	}
	stall()
	if answer := largeLine(owner, "timeout=25s"); !strings.Contains(answer, `"saved"`) {
		t.Errorf("once the uploads are cut, a line got %s", answer)
	}
}

func TestBodiesWithoutAMajorityLeaveTheTurnsToOthers(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	shared, far := LabDevice(t, "shared", 0).Found("storage"), LabDevice(t, "far", 0).Found("storage")
	shared.Deploy(PassOnText)
	healthy := Issue(t, shared.Dir, "use")
	var cameras []Wire
	for range 3 {
		id := Fetch[bodyline.Membership](t, "init", "--another", "--name", "far", "--dir", far.Dir).Body
		far.Do("deploy", Write(t, "p.hcl", PassOnText), "--body", id)
		shared.Do("join", strings.TrimSpace(far.Do("invite", "--body", id)), "--name", "shared")
		shared.Do("status", "--wait", "--body", id)
		camera := healthy
		camera.Token = Fetch[bodyline.Token](t, "token", "issue", "camera", "--dir", shared.Dir, "--body", id).Token
		for range 2 {
			w := camera.Dial().Begin("POST /v1/send/in?timeout=5m", 1<<20)
			fmt.Fprintln(w, `"opened"`)
			_, err := w.Read(make([]byte, 1))
			Must(t, err)
			cameras = append(cameras, w)
		}
	}
	// The values reach a leader that will never answer, and so stay in doubt.
	far.Impose("disk_stalled", true)
	for _, w := range cameras {
		fmt.Fprint(w, randomLine(400_000))
	}
	time.Sleep(500 * time.Millisecond)
	far.Signal(syscall.SIGSTOP)
	if answer := largeLine(healthy, "timeout=20s"); !strings.Contains(answer, `"saved"`) {
		t.Errorf("the healthy Body's line got %s", answer)
	}
	far.Kill()
}

func TestStrangersCannotUseUpAHostsDescriptors(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const limit = 256
	if _, err := os.Stat("/usr/bin/prlimit"); err != nil {
		t.Skip("needs prlimit")
	}
	pi := NewDevice(t, "pi", "prlimit", fmt.Sprintf("--nofile=%d", limit)).Found("storage")
	pi.Deploy(PassOnText)
	user := Issue(t, pi.Dir, "use")
	stream := user.Dial().Begin("POST /v1/send/in", len(`"first"`+"\n"+randomLine(600_000)))
	fmt.Fprintln(stream, `"first"`)
	Eventually(t, "the stream is open", func() bool { return pi.Traffic().Components["in"].In == 1 })
	var last Wire
	for range limit {
		last = user.Dial().Begin("GET /healthz", 10)
	}
	fmt.Fprint(stream, randomLine(600_000))
	if _, answer := stream.Answer(); strings.Count(answer, `"saved"`) != 2 {
		t.Errorf("beside the strangers, a stream got %s", answer)
	}
	if _, err := io.Copy(io.Discard, last); os.IsTimeout(err) {
		t.Error("a request whose content never came has kept its connection")
	}
}

func TestOneTokenCannotUseUpAHostsDescriptors(t *testing.T) {
	t.Parallel()
	const limit = 256
	if _, err := os.Stat("/usr/bin/prlimit"); err != nil {
		t.Skip("needs prlimit")
	}
	pi := NewDevice(t, "pi", "prlimit", fmt.Sprintf("--nofile=%d", limit)).Found("storage")
	greedy, user := Issue(t, pi.Dir, "watch"), Issue(t, pi.Dir, "use")
	var held []Wire
	streams := func() bool {
		conn := greedy.Dial()
		fmt.Fprintf(conn, "GET /v1/stream HTTP/1.1\r\nHost: pi\r\nAuthorization: Bearer %s\r\nUpgrade: %s\r\n\r\n", greedy.Token, protocol.Upgrade)
		held = append(held, conn)
		status, _ := bufio.NewReader(conn).ReadString('\n')
		return strings.Contains(status, " 101 ")
	}
	for streams() {
		if len(held) > limit/2 {
			t.Fatalf("one token has %d of %d descriptors", len(held), limit)
		}
	}
	greedy.Expect("GET /v1/status", "", 503, "no room")
	user.Expect("GET /v1/status", "", 200, "pi")
	pi.Deploy(PassOnText)
	for _, conn := range held {
		conn.Close()
	}
	Eventually(t, "the seats are free again", streams)
}

func TestARemovedHostSendsCallersToOtherMembers(t *testing.T) {
	t.Parallel()
	pi, laptop := WithLaptop(t)
	user := Issue(t, laptop.Dir, "use")
	pi.Do("remove", "laptop", "--keep-tokens")
	laptop.Await("its removal", func(s bodyline.Status) bool { return strings.Contains(s.Reason, "removed") })
	user.Expect("GET /v1/traffic", "", 503, "ask another member")
}
