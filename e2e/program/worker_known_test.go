package program

import (
	"fmt"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// The worker's logger prints to standard output. It answers there too, as the first workers had to.
// See journal/bugs/worker-log-line-taken-for-answer.md.
func TestADraftThatAWorkerLogsIsNotItsAnswer(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the answer is 0, not 7") {
		return
	}
	answerAfterADraft(t, "exec 3>&1"+saysReady)
}

func TestNothingThatAWorkerPrintsIsTakenForAnAnswerOnItsOwnDescriptor(t *testing.T) {
	t.Parallel()
	answerAfterADraft(t, "echo loading"+saysReady)
	answerAfterADraft(t, "exec >/dev/null"+saysReady)
	answerAfterADraft(t, `echo 'the server says {"ready":true}'; sleep 0.3`+saysReady+"; sleep 0.3") // Two pipes have no order between them.
}

const saysReady = `; echo '{"ready":true}' >&3`

func answerAfterADraft(t *testing.T, first string) {
	script := first + `
		while IFS=',:}' read -r _ id _
		do
			echo "draft: {\"id\":$id,\"emit\":[0]}"
			echo "{\"id\":$id,\"emit\":[7]}" >&3
		done`
	d := NewDevice(t, "pi").Found("storage,exec")
	d.Deploy(fmt.Sprintf(`input "in" { type = int }
worker "it" {
  from    = in
  command = ["sh", "-c", %q]
  type    = int
}
output "out" { from = it }`, script))
	d.Send("in", "1")
	if got := strings.TrimSpace(Attempt(t, "", "recv", "out", "--count", "1", "--dir", d.Dir).Stdout); got != "7" {
		t.Errorf("the answer is %s, not 7", got)
	}
}
