package main

import (
	"fmt"
	"path/filepath"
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
	readings := heir.traffic().Components["ticks"].Out
	heir.kill()
	heir.run().await("a held Body", func(s bodyline.Status) bool { return s.Settled && len(s.Troubles) > 0 && s.Troubles[0].Kind == "held" })
	expect(t, 1, "bodyline release", "", "health", "--dir", heir.dir)
	expect(t, 1, "--yes", "", "release", "--dir", heir.dir)
	time.Sleep(300 * time.Millisecond)
	if server.connections.Load() != connections || heir.traffic().Components["ticks"].Out != readings {
		t.Fatal("a held Body has touched the world")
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
