package process_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

func TestACommandThatIsKilledMayHaveActed(t *testing.T) {
	r := rig.New(t, `exec "it" { ; from = in ; command = ["sh", "-c", "kill -$1 $$", "script"] ; args = [value] ; }`)
	for signal, outcome := range map[string]string{"KILL": "unsure", "TERM": "unsure", "SEGV": "failed"} {
		rig.Mentions(t, r.Expect(signal, outcome), "signal")
	}
}

func TestAScriptWhoseChildIsKilledMayHaveActed(t *testing.T) {
	r := rig.New(t, `exec "it" { ; from = in ; command = ["sh", "-c", "sh -c \"kill -$1 \\$$\"; exit $?", "script"] ; args = [value] ; }`)
	for signal, outcome := range map[string]string{"KILL": "unsure", "TERM": "unsure", "SEGV": "failed"} {
		rig.Mentions(t, r.Expect(signal, outcome), "exit status 1")
	}
}
