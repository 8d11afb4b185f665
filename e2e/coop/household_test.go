package coop

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/client/ashost"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const askHousehold = "bodyline coop agree"

// rule writes a program that has one input of this name.
func rule(t *testing.T, name string) string {
	return Write(t, name+".hcl", `input "`+name+`" { type = int }`+"\n")
}

func rollOut(e *Coop, status int, saying, name string, flags ...string) {
	e.Helper()
	e.Coop(status, saying, append([]string{"deploy", rule(e.T, name), "--all", "--soak", "0s"}, flags...)...)
}

func runs(e *Coop, home, name string) {
	e.Helper()
	if text := e.On(home, "program"); !strings.Contains(text, `"`+name+`"`) {
		e.Fatalf("%s does not run %s, but %s", home, name, text)
	}
}

func TestARolloutLeavesAHouseholdsProgramUntilItAgrees(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("maple")
	e.Found("oak")
	e.On("maple", "deploy", rule(t, "siren"))
	rollOut(e, 1, askHousehold, "first", "--despite-trouble")
	runs(e, "maple", "siren")
	runs(e, "oak", "first")

	// An agreement is for one text.
	e.On("maple", "coop", "agree")
	e.On("maple", "deploy", rule(t, "louder"))
	rollOut(e, 1, askHousehold, "first")
	runs(e, "maple", "louder")

	// It is also for one rollout.
	e.On("maple", "coop", "agree")
	rollOut(e, 0, "done", "first")
	runs(e, "maple", "first")
	e.On("maple", "rollback")
	rollOut(e, 1, askHousehold, "second")
	runs(e, "maple", "louder")
	runs(e, "oak", "second")

	// To go back to the co-op's earlier program is the household's choice too.
	e.On("oak", "rollback")
	rollOut(e, 1, "2 skipped", "third")
	runs(e, "oak", "first")
}

func TestARolloutLeavesAProgramThatIsEditedDuringIt(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("maple")
	e.Found("oak")
	rollOut(e, 0, "done", "first")
	job := Start(t, "coop", "deploy", rule(t, "second"), "--all", "--first", "1", "--soak", "1s", "--operator", e.Dir("operator"))
	job.LineWith("maple: done")
	Must(t, job.Cmd.Process.Signal(syscall.SIGSTOP))
	e.On("oak", "deploy", rule(t, "siren"))
	Must(t, job.Cmd.Process.Signal(syscall.SIGCONT))
	if said := job.LineWith("oak"); !strings.Contains(said, askHousehold) {
		t.Errorf("it says %s", said)
	}
	runs(e, "oak", "siren")
}

func TestADeployIsRefusedIfAnotherProgramHasComeSinceTheLook(t *testing.T) {
	e := NewCoop(t)
	e.Found("maple")
	identity, err := hostdir.Require(e.Dir("maple"))
	Must(t, err)
	c := ashost.Connect(identity, "")
	defer c.Close()
	replace := func(version string) error {
		_, err := c.Deploy(t.Context(), api.DeployRequest{Source: Read(t, rule(t, "late")), Replaces: version})
		return err
	}
	e.On("maple", "deploy", rule(t, "first"))
	first, err := c.Program(t.Context(), api.Running)
	Must(t, err)
	e.On("maple", "deploy", rule(t, "siren"))
	for _, version := range []string{api.NoProgram, first.Version.Version} {
		if err := replace(version); err == nil || !strings.Contains(err.Error(), "nothing was deployed") {
			t.Errorf("a deploy in place of %s gave %v", version, err)
		}
	}
	runs(e, "maple", "siren")
}

func TestAnOperatorAdoptsOnlyTheTextThatItGives(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("maple")
	e.Found("oak")
	rollOut(e, 0, "done", "first")
	e.On("oak", "deploy", rule(t, "siren"))
	Must(t, os.Remove(e.Dir("operator/inventory.json")))
	e.Add("maple")
	e.Add("oak")
	rollOut(e, 1, "2 skipped", "second")
	rollOut(e, 1, "1 skipped", "first", "--adopt")
	rollOut(e, 1, "1 skipped", "second")
	runs(e, "maple", "second")
	runs(e, "oak", "siren")
}
