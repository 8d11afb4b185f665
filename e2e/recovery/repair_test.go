package recovery

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestVouchingForFilesWithANewMode(t *testing.T) {
	t.Parallel()
	d := Mains(t, "one").Found("storage,sensor,display")
	d.Do("deploy", Sums)
	SendNumbers(t, d.Dir, 1, 3)
	d.Kill()
	d.ChangeMode().Run().Await("doubt about the folder", func(s bodyline.Status) bool { return s.Vouchable && !s.Majority })
	Expect(t, 0, "bodyline vouch", "", "status", "--dir", d.Dir)
	d.Do("vouch")
	d.Await("a settled Body", Settled)
	ReceiveSums(t, d.Dir, 1, 3)
}

func TestAVouchForFilesIsOnDiskWhenItReturns(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d := Mains(t, "one").Found("storage")
	d.Await("a settled Body", Settled)
	d.Kill()
	d.ChangeMode()
	d.Impose("sync_delay", "300ms")
	d.Impose("disk_volatile", true)
	d.Run().Await("doubt about the files", func(s bodyline.Status) bool { return s.Vouchable })
	d.Do("vouch")
	d.Kill()
	d.Impose("sync_delay", "0s")
	if s := d.Run().Await("a verdict", func(s bodyline.Status) bool { return s.Vouchable || s.Majority }); s.Vouchable {
		t.Errorf("it still says %q", s.Disk)
	}
}

func TestSettlingAValueInDoubt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	calls := make(chan string, 8)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		content, _ := io.ReadAll(r.Body)
		calls <- string(content)
		<-r.Context().Done()
	}))
	t.Cleanup(server.Close)
	expectCall := func() {
		t.Helper()
		select {
		case content := <-calls:
			if content != "42" {
				t.Fatalf("the call carried %q", content)
			}
		case <-time.After(Patience):
			t.Fatal("no call came")
		}
	}
	dir, host := Alone(t)
	source := fmt.Sprintf("input \"numbers\" { type = int }\nhttp \"call\" {\n from = numbers\n url = %q\n timeout = \"1m\"\n}\n", server.URL)
	Succeed(t, "deploy", Write(t, "calling.hcl", source), "--dir", dir, "--yes")
	SendNumbers(t, dir, 42, 42)
	expectCall()
	Must(t, host.Cmd.Process.Kill())
	host.Wait()

	host = RunHost(t, dir)
	Await(t, dir, "a settled Body", Settled)
	if doubts := Fetch[bodyline.Losses](t, "losses", "--dir", dir).Doubts; len(doubts) != 1 || !strings.Contains(string(doubts[0].Value), `"42"`) {
		t.Fatalf("in doubt: %+v", doubts)
	}
	Expect(t, 2, "the verdict is", "", "settle", "call", "1", "maybe", "--dir", dir)
	Succeed(t, "settle", "call", "1", "retry", "--dir", dir)
	expectCall()
	Expect(t, 0, "Nothing is lost", "", "losses", "--dir", dir)
	Must(t, host.Cmd.Process.Kill())
}

func TestBackupAndRecovery(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	k := Up(t, t.TempDir(), Sums)
	SendNumbers(t, k.Dir("host1"), 1, 5)
	file := filepath.Join(t.TempDir(), "backup")
	Succeed(t, "backup", file, "--dir", k.Dir("host5"))
	Expect(t, 1, "--force", "", "backup", file, "--dir", k.Dir("host5"))
	Expect(t, 1, "stop this host", "", "recover", "--yes", "--dir", k.Dir("host2"))
	k.Stop()

	fresh := filepath.Join(t.TempDir(), "fresh")
	whole := Read(t, file)
	Expect(t, 1, "damaged", "", "recover", Write(t, "short", whole[:len(whole)-1]), "--dir", fresh)
	Expect(t, 1, "--yes", "", "recover", "--dir", k.Dir("host2"))
	for dir, args := range map[string][]string{fresh: {file, "--listen", "127.0.0.1:0"}, k.Dir("host2"): {"--yes"}} {
		heir := Fetch[bodyline.Membership](t, append([]string{"recover", "--dir", dir, "--offer", "storage,sensor,display"}, args...)...)
		if heir.Ancestor != k.Body || heir.Body == k.Body {
			t.Fatalf("recovered %s as %+v", k.Body, heir)
		}
		RunHost(t, dir)
		SendNumbers(t, dir, 6, 6)
		if first := Fetch[bodyline.Delivery](t, "recv", "screen", "--dir", dir, "--count", "1"); first.Seq != 1 || first.Host != "" {
			t.Fatalf("a value from the ancestor came as %+v", first)
		}
		ReceiveSums(t, dir, 2, 6)
	}
}

func TestARecoveredBodyDoesNotRepeatQueuedActions(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	calls, release := make(chan string, 8), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		content, _ := io.ReadAll(r.Body)
		calls <- string(content)
		select {
		case <-release:
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	expectCalls := func(contents ...string) {
		t.Helper()
		for _, want := range contents {
			select {
			case got := <-calls:
				if got != want {
					t.Fatalf("the call carried %s, want %s", got, want)
				}
			case <-time.After(Patience):
				t.Fatalf("no call with %s came", want)
			}
		}
	}
	dir, host := Alone(t)
	source := fmt.Sprintf("input \"numbers\" { type = int }\nhttp \"call\" {\n from = numbers\n url = %q\n timeout = \"1m\"\n}\n", server.URL)
	Succeed(t, "deploy", Write(t, "calling.hcl", source), "--dir", dir, "--yes")
	SendNumbers(t, dir, 1, 3)
	expectCalls("1")
	Eventually(t, "the actions queued", func() bool {
		return Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["call"].In == 3
	})
	file, heir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "heir")
	Succeed(t, "backup", file, "--dir", dir)
	close(release)
	expectCalls("2", "3")
	host.Stop()

	Succeed(t, "recover", file, "--dir", heir, "--listen", "127.0.0.1:0")
	RunHost(t, heir)
	Await(t, heir, "a settled Body", Settled)
	Expect(t, 1, "release it first", "", "settle", "call", "3", "retry", "--dir", heir)
	Succeed(t, "release", "--yes", "--dir", heir)
	SendNumbers(t, heir, 4, 4)
	expectCalls("4")
	if doubts := Fetch[bodyline.Losses](t, "losses", "--dir", heir).Doubts; len(doubts) != 3 {
		t.Fatalf("in doubt: %+v", doubts)
	}
	Succeed(t, "settle", "call", "3", "retry", "--dir", heir)
	expectCalls("3")
}

func TestAForcedBackupFollowsALinkAndReplacesOnlyAFile(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	target, link := Write(t, "on a drive", "stale"), filepath.Join(t.TempDir(), "link")
	Must(t, os.Symlink(target, link))
	if Succeed(t, "backup", link, "--force", "--dir", dir); Read(t, target) == "stale" {
		t.Fatal("the link's target is stale")
	}
	Must(t, os.Remove(target))
	Expect(t, 1, "cannot follow the link", "", "backup", link, "--force", "--dir", dir)
	Must(t, syscall.Mkfifo(target, 0o600))
	for _, path := range []string{link, target} {
		Expect(t, 1, "not a regular file", "", "backup", path, "--force", "--dir", dir)
	}
}
