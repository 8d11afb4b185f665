package program

import (
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/worker-stuck-at-its-pin.md.

const formerSecret = "correct-horse-battery-staple"

// quoter stores its secret for the value 1, and then quotes its state: in an error for 2, as many a traceback does, and otherwise in what it emits.
const quoter = ":" + saysReady + `
	while IFS=',:}' read -r _ id _ _ _ _ _ value _ state _
	do
		case $value in
		1) echo "{\"id\":$id,\"emit\":[\"stored\"],\"state\":\"key=$KEY\"}" ;;
		2) echo "{\"id\":$id,\"error\":$state}" ;;
		*) echo "{\"id\":$id,\"emit\":[$state],\"state\":$state}" ;;
		esac >&3
	done`

const withKey = "\ntype = string\nsecret_env = { KEY = \"key\" }"

func withReplacedSecret(t *testing.T) *Device {
	d := withWorker(t, quoter, "state = string"+withKey)
	Expect(t, 0, "", formerSecret, "secret", "set", "key", "--dir", d.Dir)
	d.Send("in", "1")
	Values(t, d.Dir, "out", `"stored"`)
	Expect(t, 0, "", "another-secret-altogether", "secret", "set", "key", "--dir", d.Dir)
	d.Host.Stop()
	return d.Run()
}

func expectHiddenError(d *Device, value string) {
	d.T.Helper()
	d.Send("in", value)
	if report := d.Do("recv", "errors", "--count", "1"); strings.Contains(report, formerSecret) || !strings.Contains(report, "key=[secret]") {
		d.T.Errorf("errors has the former secret, or lacks the rest: %s", report)
	}
}

func TestAWorkersErrorShowsNoSecretThatHasBeenReplaced(t *testing.T) {
	t.Parallel()
	expectHiddenError(withReplacedSecret(t), "2")
}

func TestAReplacedSecretStaysHiddenThroughAnswersAndEdits(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d := withReplacedSecret(t)
	d.Send("in", "3")
	Values(t, d.Dir, "out", `"key=[secret]"`)
	d.Deploy(workerProgram(quoter, "state = optional(string)"+withKey))
	expectHiddenError(d, "2")
	d.Deploy(workerProgram(quoter, "state = string\nmigrate = \"old ${coalesce(state, \"\")}\""+withKey))
	d.Send("in", "3")
	Values(t, d.Dir, "out", `"old key=[secret]"`)
	d.Deploy(workerProgram(quoter, "state = int\nmigrate = int(state)"+withKey))
	expectHiddenError(d, "1") // in the state that could not be converted
}

func TestAWorkerKeepsItsStateAsItGetsAndLosesASecret(t *testing.T) {
	t.Parallel()
	const without = "type = string\nstate = string"
	d := withWorker(t, quoter, without)
	Expect(t, 0, "", formerSecret, "secret", "set", "key", "--dir", d.Dir)
	d.Send("in", "1")
	d.Deploy(workerProgram(quoter, "state = string"+withKey))
	d.Send("in", "3")
	d.Do("deploy", "--yes", Write(t, "program.hcl", workerProgram(quoter, without)))
	d.Send("in", "3")
	Values(t, d.Dir, "out", `"stored"`, `"key="`, `"key="`)
}
