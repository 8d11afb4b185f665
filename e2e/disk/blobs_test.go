package disk

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// In each archive two frames are in the checkpoint and the backup, and two only in the log.
// The host of format 1 was killed with 0.9 MB of a fifth in its log.
func TestLargeValuesOfEveryFormatOpen(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	archives, _ := filepath.Glob("../testdata/formats/large/*.zip")
	if len(archives) == 0 {
		t.Fatal("there are no archives")
	}
	for _, path := range archives {
		t.Run(filepath.Base(path), func(t *testing.T) { carryOnWithFrames(t, Unpack(t, path)) })
	}
}

func carryOnWithFrames(t *testing.T, root string) {
	dir := filepath.Join(root, "host")
	run := func() *Process {
		host := Start(t, "run", "--dir", dir, "--listen", "127.0.0.1:0", "--json", "--tethered")
		host.Line()
		return host
	}
	host := run()
	Await(t, dir, "doubt about the copy", func(s bodyline.Status) bool { return s.Vouchable })
	Succeed(t, "vouch", "--dir", dir)
	// Nothing is converted, so no moment of the first runs is a bad one to be killed at.
	for _, lifetime := range []time.Duration{0, 5, 20, 80} {
		time.Sleep(lifetime * time.Millisecond)
		Must(t, host.Cmd.Process.Signal(syscall.SIGKILL))
		host.Wait()
		host = run()
	}
	Await(t, dir, "a settled Body", Settled)
	SendFrames(t, dir, 6)
	SendFrames(t, dir, 7) // which compares values that were logged whole, and blobs
	ReceiveFrames(t, dir, 7)

	heir := filepath.Join(root, "heir")
	Succeed(t, "recover", filepath.Join(root, "backup"), "--dir", heir, "--offer", "storage", "--listen", "127.0.0.1:0")
	RunHost(t, heir)
	SendFrames(t, heir, 3)
	ReceiveFrames(t, heir, 3)
}

func TestBlobsOutlastDamageBackupsAndRecovery(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	remarks := strings.Repeat("# "+strings.Repeat("remark ", 15)+"\n", 4000)
	k := Up(t, t.TempDir(), Write(t, "frames.hcl", Frames+remarks))
	SendFrames(t, k.Dir("host5"), 3)
	// The last frame is state as well, and the program is the fourth.
	for _, name := range []string{"host1", "host2", "host3"} {
		AwaitBlobs(t, k.Dir(name), 4)
	}
	if source := Succeed(t, "program", "--dir", k.Dir("host4")); source != Frames+remarks {
		t.Errorf("the program came back with %d bytes", len(source))
	}

	for _, path := range BlobFiles(k.Dir("host1")) {
		Must(t, os.Truncate(path, 100_000))
	}
	file := filepath.Join(t.TempDir(), "backup")
	Await(t, k.Dir("host1"), "a backup, once the damage is mended", func(bodyline.Status) bool {
		return Attempt(t, "", "backup", file, "--force", "--dir", k.Dir("host1")).Status == 0 && !slices.ContainsFunc(BlobFiles(k.Dir("host1")), func(path string) bool {
			return len(Read(t, path)) < 400_000
		})
	})
	k.Stop()

	fresh := filepath.Join(t.TempDir(), "fresh")
	for dir, args := range map[string][]string{fresh: {file, "--listen", "127.0.0.1:0"}, k.Dir("host1"): {"--yes"}} {
		Succeed(t, append([]string{"recover", "--dir", dir, "--offer", "storage"}, args...)...)
		RunHost(t, dir)
		SendFrames(t, dir, 4)
		ReceiveFrames(t, dir, 4)
		Succeed(t, "backup", filepath.Join(t.TempDir(), "backup"), "--dir", dir) // which takes a checkpoint
		AwaitBlobs(t, dir, 2)
	}

	for _, path := range BlobFiles(k.Dir("host2")) {
		if strings.HasSuffix(path, "-400002") {
			Must(t, os.Remove(path))
		}
	}
	Succeed(t, "recover", "--dir", k.Dir("host2"), "--offer", "storage", "--yes")
	RunHost(t, k.Dir("host2"))
	Expect(t, 0, "1 large values had not reached the copy", "", "recv", "errors", "--count", "1", "--dir", k.Dir("host2"))
	if got := Succeed(t, "recv", "kept", "--count", "2", "--dir", k.Dir("host2")); got != Frame(1)+Frame(3) {
		t.Errorf("without the second frame, %d bytes came", len(got))
	}
}

func TestALargeResultAndALargePresentValueAreBlobs(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	page := strings.Repeat("p", 900_000)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, page) }))
	t.Cleanup(server.Close)
	source := fmt.Sprintf(`input "asks" { type = int }
request "page" {
  from = asks
  url  = %q
  type = string
}
fold "newest" {
  from  = page
  start = ""
  next  = value
}
output "pages" { from = page }
`, server.URL)
	k := Up(t, t.TempDir(), Write(t, "1.hcl", source))
	dir := k.Dir("host4")
	Expect(t, 0, "saved", "1", "send", "asks", "--dir", dir)
	AwaitBlobs(t, k.Dir("host1"), 1)
	Values(t, dir, "pages", Quote(page))
	Succeed(t, "deploy", Write(t, "2.hcl", source+`output "present" { from = newest }`), "--dir", dir)
	Values(t, dir, "present", Quote(page))
}
