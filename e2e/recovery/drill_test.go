package recovery

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func isHeld(s bodyline.Status) bool {
	return s.Majority && slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool { return t.Kind == api.Held })
}

func TestADrillWithoutEffectsWritesNoBackupUntilItsRelease(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	home, drill, nas := NewDevice(t, "home").Found("storage"), NewDevice(t, "drill"), t.TempDir()
	key, recipient := BackupKey(t)
	home.Deploy(MeterProgram)
	home.Do("folder", "add", nas)
	home.Do("backup", "schedule", nas, "--recipient", recipient)
	drill.Do("recover", nas, "--identity", key, "--listen", drill.Listen)
	drill.Run().Do("folder", "add", nas)
	files := func() int {
		entries, err := os.ReadDir(nas)
		Must(t, err)
		return len(entries)
	}
	if time.Sleep(4 * time.Second); files() != 1 {
		t.Fatal("the drill has written among the home's backups")
	}
	drill.Await("the hold", isHeld)
	drill.Do("release", "--yes")
	Eventually(t, "the new Body's backup", func() bool { return files() == 2 })
}

func TestASharedTokenIsTheHomesUntilItsHeirIsReleased(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	home, drill, webhooks := NewDevice(t, "home").Found("storage"), NewDevice(t, "drill"), VacantAddr(t)
	home.Host.Stop()
	old := home.Run("--webhooks", webhooks).Await("the home", Settled).Body
	home.Deploy(MeterProgram)
	token := Fetch[api.Token](t, "token", "issue", "meter", "--role", "hook", "--dir", home.Dir).Token
	post := func(query string) {
		t.Helper()
		response, err := http.Get("http://" + webhooks + "/v1/hook/meter?token=" + token + query)
		Must(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Fatalf("%s: %s", query, response.Status)
		}
	}
	file := filepath.Join(t.TempDir(), "backup")
	home.Do("backup", file)
	drill.Do("recover", file, "--keep-devices", "--name", "drill", "--listen", drill.Listen)
	heir := drill.Run().Await("the drill", Settled).Body
	home.Do("join", Fetch[struct{ Code string }](t, "invite", "--dir", drill.Dir).Code, "--beside", "--name", "home")
	Eventually(t, "the host in the drill", func() bool {
		return Fetch[bodyline.Status](t, "status", "--wait", "--body", heir, "--dir", home.Dir).Settled
	})

	post("&value=1")
	post("&value=2&body=" + heir)
	home.Do("release", "--yes", "--body", heir)
	post("&value=3")
	for body, want := range map[string]struct{ count, values string }{old: {"1", "1\n"}, heir: {"2", "2\n3\n"}} {
		if got := home.Do("recv", "readings", "--count", want.count, "--body", body); got != want.values {
			t.Errorf("Body %.8s has %q, and should have %q", body, got, want.values)
		}
	}
}

func TestAWorkerCatchesUpWhileItsBodyIsHeld(t *testing.T) {
	t.Parallel()
	server, file := Listen(t), filepath.Join(t.TempDir(), "backup")
	home, heir := NewDevice(t, "home").Found("storage"), NewDevice(t, "heir")
	const answers = `exec >&3; echo '{"ready": true}'; while read -r line; do echo "$line" | sed 's/.*"id": *\([0-9]*\).*/{"id": \1, "emit": [1]}/'; done`
	home.Deploy(fmt.Sprintf("input \"in\" { type = int }\nworker \"judge\" {\n from = in\n type = int\n command = [\"sh\", \"-c\", %q]\n}\n", answers) + calling(server, "call", "judge", ""))
	home.Send("in", "1")
	home.Do("backup", file)
	heir.Do("recover", file, "--offer", "storage,exec", "--listen", heir.Listen)
	heir.Run().Await("the hold", isHeld)
	Eventually(t, "the release", func() bool { return Attempt(t, "", "release", "--yes", "--dir", heir.Dir).Status == 0 })
	if doubts := Fetch[bodyline.Losses](t, "losses", "--dir", heir.Dir).Doubts; len(doubts) != 1 || len(server.Keys) > 0 {
		t.Fatalf("%d actions, and in doubt: %+v", len(server.Keys), doubts)
	}
}
