package recovery

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func requireBodies(d *Device, count int, withSecret string) {
	d.T.Helper()
	if bodies := d.Do("bodies"); strings.Count(bodies, "\n") != count || d.Do("secret", "list", "--body", withSecret) != "k\n" {
		d.T.Fatalf("want %d Bodies, and the secret in %.12s:\n%s", count, withSecret, bodies)
	}
}

// interruptRecovery leaves the folder as a kill does just after the new membership is saved, and returns the new Body.
func interruptRecovery(d *Device, old string) (heir string) {
	in := func(path ...string) string { return filepath.Join(d.Dir, "identity", filepath.Join(path...)) }
	var membership struct {
		Share uint64 `json:"share,string"`
	}
	Must(d.T, json.Unmarshal([]byte(Read(d.T, in("bodies", old+".json"))), &membership))
	note := in("unclaimed", strconv.FormatUint(membership.Share, 16))
	Must(d.T, os.MkdirAll(filepath.Join(note, "in the way"), 0o700))
	Expect(d.T, 1, note, "", "recover", "--yes", "--dir", d.Dir)
	Must(d.T, os.RemoveAll(note))
	files, err := os.ReadDir(in("bodies"))
	Must(d.T, err)
	for _, file := range files {
		if id := strings.TrimSuffix(file.Name(), ".json"); id != old {
			heir = id
		}
	}
	Must(d.T, os.Rename(in("premises", heir, "secrets"), in("premises", old, "secrets")))
	return heir
}

func TestAnInterruptedRecoveryIsFinished(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, by := range []string{"a start", "the same command", "one that names the old Body"} {
		t.Run(by, func(t *testing.T) {
			t.Parallel()
			d := NewDevice(t, "pi").Found("storage")
			old := d.Await("a settled Body", Settled).Body
			Expect(t, 0, "", "hunter22", "secret", "set", "k", "--dir", d.Dir)
			d.Deploy("input \"in\" { type = int }\noutput \"out\" { from = in }\n")
			d.Send("in", "7")
			d.Kill()
			heir := interruptRecovery(d, old)
			switch by {
			case "the same command":
				d.Do("recover", "--yes")
			case "one that names the old Body":
				Expect(t, 1, "recovery is unfinished", "hunter23", "secret", "set", "other", "--body", heir, "--dir", d.Dir)
				if got := Fetch[bodyline.Membership](t, "recover", "--yes", "--body", old, "--dir", d.Dir); got.Body != heir {
					t.Errorf("it founded a second successor, %s", got.Body)
				}
			}
			requireBodies(d.Run(), 1, heir)
			Values(t, d.Dir, "out", "7")
		})
	}
}

func TestADrillBesideItsAncestorDisplacesNothing(t *testing.T) {
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage")
	old := d.Await("a settled Body", Settled).Body
	Expect(t, 0, "", "hunter22", "secret", "set", "k", "--dir", d.Dir)
	file := filepath.Join(t.TempDir(), "backup")
	d.Do("backup", file)
	d.Host.Stop()
	d.Do("recover", file)
	requireBodies(d.Run(), 2, old)
}
