package upgrade

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/version"
)

var keepSealed = flag.String("keep-sealed", "", "with -released, write that binary's sealed copy and its key to this folder")

const lastText = `
input "texts" { type = string }
fold "last" {
  from  = texts
  start = ""
  next  = length(value) > 1 ? value : state
  emit  = length(state)
}
output "size" { from = last }
`

const textBytes = 330_000 // just enough for a blob

// requireSealed restores a copy that has the numbers 1 to last, and a large state.
func requireSealed(t *testing.T, file, key string, last int) {
	t.Helper()
	heir := Mains(t, "heir")
	Succeed(t, "recover", file, "--identity", key, "--name", heir.Name, "--offer", "storage,sensor,display", "--listen", heir.Listen, "--dir", heir.Dir)
	ReceiveSums(t, heir.Run().Dir, 1, last)
	Expect(t, 0, "saved", `"x"`, "send", "texts", "--dir", heir.Dir)
	Values(t, heir.Dir, "size", "330000", "330000")
	heir.Host.Stop()
}

// The file is never rewritten. Its key opens nothing else.
func TestASealedCopyOfFormat6Restores(t *testing.T) {
	t.Parallel()
	requireSealed(t, "../testdata/formats/sealed/6.sealed", "../testdata/formats/sealed/6.key", 5)
}

func TestASealedCopyRestoresAtEachStepAmidAnUpgrade(t *testing.T) {
	if *released == "" {
		t.Skip("only with -released")
	}
	t.Parallel()
	server, pi, coop := Mains(t, "server"), Mains(t, "pi"), Mains(t, "coop")
	present := map[*Device]any{}
	for _, d := range []*Device{server, pi, coop} {
		present[d], _ = Launchers.Load(d.Dir)
		old := slices.Clone(present[d].([]string)) // with the same markers, so that no change of binary is a reboot
		old[len(old)-1] = *released
		Launchers.Store(d.Dir, old)
	}
	pi.Join(server.Found("storage,sensor,display"), "storage,sensor,display")
	server.Deploy(Read(t, Sums) + lastText)
	SendNumbers(t, server.Dir, 1, 3)
	key, recipient := BackupKey(t)
	server.Do("set", "backup-key", recipient)
	coop.Enrol(strings.TrimSpace(server.Do("invite", "--remote")), "storage")
	coop.Run()
	server.Await("a margin", Whole)
	Expect(t, 0, "saved", Quote(strings.Repeat("g", textBytes)), "send", "texts", "--dir", server.Dir)

	sent := 4
	// One host is away, so the co-op has all that is saved. The other then takes over with nothing but the co-op's log.
	step := func(away, other *Device) (file string) {
		away.Kill()
		other.AwaitAway(away.Name)
		SendNumbers(t, other.Dir, sent, sent+1)
		sent += 2
		other.Kill()
		file = filepath.Join(t.TempDir(), "sealed")
		coop.Do("backup", file)
		requireSealed(t, file, key, sent-1)
		Launchers.Store(away.Dir, present[away])
		away.Run().Await("a majority", HasMajority)
		other.Run().Await("a margin", Whole)
		return file
	}
	if file := step(pi, server); *keepSealed != "" {
		Must(t, os.WriteFile(filepath.Join(*keepSealed, "6.sealed"), []byte(Read(t, file)), 0o644))
		Must(t, os.WriteFile(filepath.Join(*keepSealed, "6.key"), []byte(Read(t, key)), 0o644))
	}
	coop.Host.Stop()
	Launchers.Store(coop.Dir, present[coop])
	coop.Run()
	server.Await("a margin", Whole)
	step(server, pi)
	pi.Await("the newest version", func(s bodyline.Status) bool { return s.Version == version.Newest && Whole(s) })
	step(pi, server)
}
