package device_test

import "testing"

func TestACommandThatIsKilledMayHaveActed(t *testing.T) {
	r := newRig(t, `exec "it" { ; from = in ; command = ["sh", "-c", "kill -$1 $$", "script"] ; args = [value] ; }`)
	for signal, outcome := range map[string]string{"KILL": "unsure", "TERM": "unsure", "SEGV": "failed"} {
		mentions(t, r.expect(signal, outcome), "signal")
	}
}
