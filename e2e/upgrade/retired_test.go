package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/component"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// dialRelease is the variable that gives a command the kind dial. If it is "new", the setting legacy is retired.
const dialRelease = "TEST_DIAL"

func runWithDial() {
	if release := os.Getenv(dialRelease); release != "" {
		bodyline.Main(component.Kind{Name: "dial", Build: func(b component.Builder) component.Processor {
			if component.Optional(b, "legacy", false) && release == "new" {
				b.Retire("legacy", "legacy is retired; delete that line")
			}
			b.Port("", b.From())
			return component.Forward{}
		}})
	}
}

const (
	dialProgram = `input "in" { type = int }
dial "it" {
  from   = in
  legacy = true
}
output "dialled" { from = it }
output "plain" { from = in }
`
	dialEdit = "program.hcl:4:12: legacy is retired; delete that line"
)

// under makes each command that has this argument one of a release.
func under(release, argument string) string {
	Launchers.Store(argument, []string{"env", dialRelease + "=" + release, os.Args[0]})
	return argument
}

func homeWithDial(t *testing.T) *Device {
	d := NewDevice(t, "server", "env", dialRelease+"=old").Found("storage")
	d.Deploy(dialProgram)
	return d
}

func TestAStoredProgramRunsWithoutItsRetiredBlock(t *testing.T) {
	t.Parallel()
	d := homeWithDial(t)
	d.Host.Stop()
	under("new", d.Dir)
	d.Run().AwaitRefusal("it", dialEdit)
	AwaitHealth(t, d.Dir, 1, dialEdit)
	d.Send("in", "7")
	Values(t, d.Dir, "plain", "7")

	for _, command := range []string{"check", "deploy"} {
		if r := Attempt(t, "", command, Write(t, "program.hcl", dialProgram), "--dir", d.Dir); r.Status == 0 || !strings.Contains(r.Stderr, dialEdit) {
			t.Errorf("%s gave %+v", command, r)
		}
	}
	d.Deploy(strings.Replace(dialProgram, "legacy = true", "", 1))
	Values(t, d.Dir, "dialled", "7")
}

func TestAnUpgradeNamesARetiredSettingBeforeAnyHostRestarts(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	d, maker := homeWithDial(t), NewSigner(t)
	d.Do("upgrade", "trust", maker.Key)
	admitted := Fetch[struct{ Addr, Key string }](t, "coop", "admit", e.Key, "--dir", d.Dir)
	e.Coop(0, "", "add", admitted.Addr, admitted.Key)
	binary := under("new", maker.Release("v1.1.0", dialRelease+"=new exec BODYLINE"))
	for _, command := range [][]string{{"upgrade", "--dir", d.Dir}, {"coop", "upgrade", "--all", "--operator", e.Dir("operator")}} {
		if out := Expect(t, 1, dialEdit, "", slices.Concat(command, []string{"--soak", "0s", binary})...); strings.Contains(out, "trying") {
			t.Fatalf("%s restarted a host: %s", command[0], out)
		}
	}
	d.Deploy(strings.Replace(dialProgram, "legacy = true", "", 1))
	Expect(t, 0, "done v1.1.0", "", "upgrade", "--dir", d.Dir, "--soak", "0s", binary)
}

func TestATrialFailsBesideARetiredSettingThatTheCommandDoesNotKnow(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server, maker := homeWithDial(t), NewSigner(t)
	spare := NewDevice(t, "spare", "env", dialRelease+"=old").Join(server, "display") // It could run the block meanwhile.
	server.AwaitUp("spare")
	for _, d := range []*Device{server, spare} {
		d.Do("upgrade", "trust", maker.Key)
	}
	binary := maker.Release("v1.1.0", dialRelease+"=new exec BODYLINE")
	Expect(t, 1, dialEdit, "", "upgrade", binary, "--dir", server.Dir, "--soak", "0s")
	for _, d := range []*Device{server, spare} {
		awaitBinary(d, api.BuildVersion(), api.Steady)
	}
	server.Send("in", "7")
	Values(t, server.Dir, "dialled", "7")
}

// Only a run shows where a worker answers. This one does so on standard output under the new release alone.
func TestATrialFailsBesideAWorkerThatAnswersOnStandardOutput(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, maker, mark := NewDevice(t, "pi").Found("storage,exec"), NewSigner(t), filepath.Join(t.TempDir(), "new")
	const script = `test -e "$0" || exec >&3; echo '{"ready": true}'; cat >/dev/null`
	d.Deploy(fmt.Sprintf("input \"in\" { type = int }\nworker \"it\" {\nfrom = in\ntype = int\ncommand = [\"sh\", \"-c\", %q, %q]\n}", script, mark))
	d.Do("upgrade", "trust", maker.Key)
	Expect(t, 1, "descriptor 3", "", "upgrade", maker.Release("v1.1.0", "touch '"+mark+"'; exec BODYLINE"), "--dir", d.Dir, "--soak", "2s")
	awaitBinary(d, api.BuildVersion(), api.Steady)
}

func TestATrialWaitsForAWorkerThatLoadsForLongerThanTheSoak(t *testing.T) {
	testkit.Long(t)
	for name, c := range map[string]struct {
		to, says string
		status   int
	}{"a sound one": {"3", "pi: done", 0}, "one that prints": {"1", "descriptor 3", 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, maker, mark := NewDevice(t, "pi").Found("storage,exec"), NewSigner(t), filepath.Join(t.TempDir(), "new")
			script := `exec 4>&3; test -e "$0" && sleep 4 && exec 4>&` + c.to + `; echo '{"ready": true}' >&4; cat >/dev/null`
			d.Deploy(fmt.Sprintf("input \"in\" { type = int }\nworker \"it\" {\nfrom = in\ntype = int\ncommand = [\"sh\", \"-c\", %q, %q]\n}", script, mark))
			d.Do("upgrade", "trust", maker.Key)
			Expect(t, c.status, c.says, "", "upgrade", maker.Release("v1.1.0", "touch '"+mark+"'; exec BODYLINE"), "--dir", d.Dir, "--soak", "1s")
		})
	}
}
