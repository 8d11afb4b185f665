package program

import (
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// The worker's error quotes its request, as many a traceback does. See journal/bugs/worker-stuck-at-its-pin.md.
func TestAWorkersErrorShowsNoSecretThatHasBeenReplaced(t *testing.T) {
	if t.Parallel(); known.Bug(t, "errors has the former secret") {
		return
	}
	const secret, attributes = "correct-horse-battery-staple", "type = int\nstate = string\nsecret_env = { KEY = \"key\" }"
	const script = ":" + saysReady + `
		while IFS=',:}' read -r _ id _ _ _ _ _ value _ state _
		do
			test $value = 1 && echo "{\"id\":$id,\"emit\":[1],\"state\":\"$KEY\"}" >&3 || echo "{\"id\":$id,\"error\":$state}" >&3
		done`
	d := withWorker(t, script, attributes)
	Expect(t, 0, "", secret, "secret", "set", "key", "--dir", d.Dir)
	d.Send("in", "1")
	Values(t, d.Dir, "out", "1")
	Expect(t, 0, "", "another-secret-altogether", "secret", "set", "key", "--dir", d.Dir)
	d.Host.Stop()
	d.Run().Send("in", "2")
	if report := d.Do("recv", "errors", "--count", "1"); strings.Contains(report, secret) {
		t.Errorf("errors has the former secret: %s", report)
	}
}
