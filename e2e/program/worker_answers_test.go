package program

import (
	"fmt"
	"strings"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Its logger prints a draft where it answers, and nothing could tell the two apart.
func TestAWorkerThatAnswersOnStandardOutputIsRefused(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d := withWorker(t, "exec 4>&3 3>&1"+saysReady+drafts, "type = int")
	d.Send("in", "1")
	time.Sleep(time.Minute) // It has that long to get ready.
	d.AwaitRefusal("it", "must write that and its answers to descriptor 3")
	time.Sleep(3 * time.Second)
	if r := Attempt(t, "", "health", "--dir", d.Dir); r.Status != 1 || !strings.Contains(r.Stdout, "descriptor 3") {
		t.Errorf("the refusal has not lasted: %+v", r)
	}
	d.Do("deploy", "--discard", "it", Write(t, "mended.hcl", workerProgram(":"+saysReady+drafts, "type = int"))) // The waiting value is to meet the mended one.
	Values(t, d.Dir, "out", "7")
}

func TestNothingThatAWorkerPrintsIsTakenForAnAnswerOnItsOwnDescriptor(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	answerAfterADraft(t, "echo loading"+saysReady)
	answerAfterADraft(t, "exec >/dev/null"+saysReady)
	answerAfterADraft(t, `echo 'the server says {"ready":true}'; sleep 0.3`+saysReady+"; sleep 0.3") // Two pipes have no order between them.
}

const saysReady = `; echo '{"ready":true}' >&3`

const drafts = `
	while IFS=',:}' read -r _ id _
	do
		echo "draft: {\"id\":$id,\"emit\":[0]}"
		echo "{\"id\":$id,\"emit\":[7]}" >&3
	done`

func workerProgram(script, attributes string) string {
	return fmt.Sprintf(`input "in" { type = int }
worker "it" {
  from    = in
  command = ["sh", "-c", %q]
  %s
}
output "out" { from = it }`, script, attributes)
}

func withWorker(t *testing.T, script, attributes string) *Device {
	d := NewDevice(t, "pi").Found("storage,exec")
	d.Deploy(workerProgram(script, attributes))
	return d
}

func answerAfterADraft(t *testing.T, first string) {
	d := withWorker(t, first+drafts, "type = int")
	d.Send("in", "1")
	if got := strings.TrimSpace(Attempt(t, "", "recv", "out", "--count", "1", "--dir", d.Dir).Stdout); got != "7" {
		t.Errorf("the answer is %s, not 7", got)
	}
}

// See journal/bugs/worker-stuck-at-its-pin.md.
func TestAWorkerCountsPastItsPIN(t *testing.T) {
	t.Parallel()
	d := withWorker(t, ":"+saysReady+`
		while IFS=',:}' read -r _ id _ _ _ _ _ _ _ state _
		do
			n=$(( $${state:-1232} + 1 ))
			echo "{\"id\":$id,\"emit\":[$n],\"state\":$n}" >&3
		done`, "type = int\nstate = int\nsecret_env = { PIN = \"pin\" }")
	Expect(t, 0, "", "1234", "secret", "set", "pin", "--dir", d.Dir)
	d.Send("in", "1", "2", "3")
	Values(t, d.Dir, "out", "1233", "1234", "1235")
}

func TestAWorkersSecretStaysOutOfErrorsLogsAndTraces(t *testing.T) {
	t.Parallel()
	const secret = "correct-horse-battery-staple"
	d := withWorker(t, ":"+saysReady+`
		long=$(printf '%0170d' 0)
		while IFS=',:}' read -r _ id _ _ _ _ _ value _ state _
		do
			case $value in
			1) answer="\"emit\":[\"my $KEY\"],\"state\":\"$KEY\"" ;;
			2) test "$state" = "\"$KEY\"" && answer='"emit":["kept"]' || answer='"emit":["changed"]' ;;
			3) answer="\"error\":\"bad $KEY\"" ;;
			4) answer="\"state\":{\"$KEY\":1}" ;;
			5) answer="\"emit\":[[\"$KEY\"]]" ;;
			6) answer="$(echo $long | cut -c 13-) $KEY" ;;
			7) echo "$KEY"; echo "$KEY" >&2; echo "$KEY" >&3; exit 1 ;;
			esac
			echo "{\"id\":$id,$answer}" >&3
		done`, "type = string\nstate = string\nsecret_env = { KEY = \"key\" }")
	Expect(t, 0, "", secret, "secret", "set", "key", "--dir", d.Dir)
	d.Send("in", "1", "2", "3", "4", "5", "6", "7")
	Values(t, d.Dir, "out", `"my [secret]"`, `"kept"`)
	for where, text := range map[string]string{
		"errors": d.Do("recv", "errors", "--count", "5"), "why": d.Do("why", "out"),
		"status": d.Do("status"), "the state": d.Do("why", "it", "--json"), "the log": d.Host.Stderr.String(),
	} {
		if strings.Contains(text, secret[:7]) {
			t.Errorf("%s has the secret: %s", where, text)
		}
	}
}

func TestAnEditShowsNoSecretInAWorkersState(t *testing.T) {
	t.Parallel()
	const secret, given = "correct-horse-battery-staple", "\nsecret_env = { KEY = \"key\" }"
	const script = ":" + saysReady + `
		while IFS=',:}' read -r _ id _ _ _ _ _ value _
		do
			test $value = 1 && state=",\"state\":[\"$KEY\",\"other\"]" || state=
			echo "{\"id\":$id,\"emit\":[$value]$state}" >&3
		done`
	d := withWorker(t, script, "type = int\nstate = list(string)"+given)
	Expect(t, 0, "", secret, "secret", "set", "key", "--dir", d.Dir)
	d.Send("in", "1")
	Values(t, d.Dir, "out", "1")
	asks := func(attributes, question string) string {
		r := Attempt(t, "", "deploy", Write(t, "program.hcl", workerProgram(script, "type = int\n"+attributes)), "--dir", d.Dir)
		if r.Status == 0 || !strings.Contains(r.Stdout, question) {
			t.Errorf("the deploy did not ask about %s: %s%s", question, r.Stdout, r.Stderr)
		}
		return r.Stdout + r.Stderr
	}
	shown := map[string]string{"a new type": asks("state = int"+given, "state"), "no secret": asks("state = list(string)", "secret")}
	d.Deploy(workerProgram(script, "type = int\nstate = int\nmigrate = int(state[0])"+given))
	d.Send("in", "2")
	Values(t, d.Dir, "out", "2")
	shown["status"], shown["errors"] = d.Do("status"), d.Do("recv", "errors", "--count", "1")
	for where, text := range shown {
		if strings.Contains(text, secret[:7]) {
			t.Errorf("%s has the secret: %s", where, text)
		}
	}
	if !strings.Contains(shown["errors"], `["[secret]","other"]`) {
		t.Errorf("the rest of the state is lost: %s", shown["errors"])
	}
}
