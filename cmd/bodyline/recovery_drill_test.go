package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// meterProgram has no source and no effect.
const meterProgram = "input \"meter\" { type = int }\noutput \"readings\" { from = meter }\n"

func isHeld(s bodyline.Status) bool {
	return s.Majority && slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool { return t.Kind == protocol.Held })
}

func TestADrillWithoutEffectsWritesNoBackupUntilItsRelease(t *testing.T) {
	t.Parallel()
	home, drill, nas := newDevice(t, "home").found("storage"), newDevice(t, "drill"), t.TempDir()
	key, recipient := backupKey(t)
	home.deploy(meterProgram)
	home.do("folder", "add", nas)
	home.do("backup", "schedule", nas, "--recipient", recipient)
	drill.do("recover", nas, "--identity", key, "--listen", drill.listen)
	drill.run().do("folder", "add", nas)
	files := func() int {
		entries, err := os.ReadDir(nas)
		must(t, err)
		return len(entries)
	}
	if time.Sleep(4 * time.Second); files() != 1 {
		t.Fatal("the drill has written among the home's backups")
	}
	drill.await("the hold", isHeld)
	drill.do("release", "--yes")
	eventually(t, "the new Body's backup", func() bool { return files() == 2 })
}

func TestASharedTokenIsTheHomesUntilItsHeirIsReleased(t *testing.T) {
	t.Parallel()
	home, drill, webhooks := newDevice(t, "home").found("storage"), newDevice(t, "drill"), vacantAddr(t)
	home.host.stop()
	old := home.run("--webhooks", webhooks).await("the home", settled).Body
	home.deploy(meterProgram)
	token := fetch[protocol.Token](t, "token", "issue", "meter", "--role", "hook", "--dir", home.dir).Token
	post := func(query string) {
		t.Helper()
		response, err := http.Get("http://" + webhooks + "/v1/hook/meter?token=" + token + query)
		must(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Fatalf("%s: %s", query, response.Status)
		}
	}
	file := filepath.Join(t.TempDir(), "backup")
	home.do("backup", file)
	drill.do("recover", file, "--keep-devices", "--name", "drill", "--listen", drill.listen)
	heir := drill.run().await("the drill", settled).Body
	home.do("join", fetch[struct{ Code string }](t, "invite", "--dir", drill.dir).Code, "--beside", "--name", "home")
	eventually(t, "the host in the drill", func() bool {
		return fetch[bodyline.Status](t, "status", "--wait", "--body", heir, "--dir", home.dir).Settled
	})

	post("&value=1")
	post("&value=2&body=" + heir)
	home.do("release", "--yes", "--body", heir)
	post("&value=3")
	for body, want := range map[string]struct{ count, values string }{old: {"1", "1\n"}, heir: {"2", "2\n3\n"}} {
		if got := home.do("recv", "readings", "--count", want.count, "--body", body); got != want.values {
			t.Errorf("Body %.8s has %q, and should have %q", body, got, want.values)
		}
	}
}

func TestAWorkerCatchesUpWhileItsBodyIsHeld(t *testing.T) {
	t.Parallel()
	server, file := listen(t), filepath.Join(t.TempDir(), "backup")
	home, heir := newDevice(t, "home").found("storage"), newDevice(t, "heir")
	const answers = `echo '{"ready": true}'; while read -r line; do echo "$line" | sed 's/.*"id": *\([0-9]*\).*/{"id": \1, "emit": [1]}/'; done`
	home.deploy(fmt.Sprintf("input \"in\" { type = int }\nworker \"judge\" {\n from = in\n type = int\n command = [\"sh\", \"-c\", %q]\n}\n", answers) + server.calling("call", "judge", ""))
	home.send("in", "1")
	home.do("backup", file)
	heir.do("recover", file, "--offer", "storage,exec", "--listen", heir.listen)
	heir.run().await("the hold", isHeld)
	eventually(t, "the release", func() bool { return attempt(t, "", "release", "--yes", "--dir", heir.dir).status == 0 })
	if doubts := fetch[bodyline.Losses](t, "losses", "--dir", heir.dir).Doubts; len(doubts) != 1 || len(server.keys) > 0 {
		t.Fatalf("%d actions, and in doubt: %+v", len(server.keys), doubts)
	}
}
