package program

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const slowPaths = `
name = "slow"
input "texts" { type = string }
map "address" {
  from = texts
  to   = matches("[A-Za-z0-9._+-]{1,64}@", value)
}
output "addresses" { from = address }

input "long" { type = int }
wasm "patient" {
  from    = long
  module  = "unruly.wasm"
  type    = int
  timeout = "2s"
}
input "many" { type = int }
wasm "hasty" {
  from    = many
  module  = "unruly.wasm"
  type    = int
  timeout = "300ms"
}
input "deep" { type = int }
wasm "recursive" {
  from    = deep
  module  = "branching.wasm"
  type    = int
  timeout = "2s"
}

input "in" { type = int }
wasm "sound" {
  from   = in
  module = "unruly.wasm"
  type   = int
  timeout = "2s"
}
output "out" { from = sound }
`

func TestSlowValuesHoldUpNothingElse(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("under the race detector, the match that should succeed takes half a minute of CPU")
	}
	t.Parallel()
	source := Write(t, "slow.hcl", slowPaths)
	for _, module := range []string{"unruly.wasm", "branching.wasm"} {
		code := Read(t, filepath.Join("../../internal/lang/kinds/wasm/testdata", module))
		Must(t, os.WriteFile(filepath.Join(filepath.Dir(source), module), []byte(code), 0o600))
	}
	k := Up(t, t.TempDir(), source)
	// Another Body runs on the host that has the slowest component.
	shared, dir := Await(t, k.Dir("host1"), "a plan", Settled).Placement["patient"], k.Dir("host1")
	if shared == "host1" {
		dir = k.Dir("host2")
	}
	guest := NewDevice(t, "guest").Found("storage")
	Succeed(t, "join", guest.Invite(), "--name", shared, "--offer", "here", "--dir", k.Dir(shared))
	guest.Deploy("input \"in\" { type = int }\noutput \"out\" {\nfrom = in\nneeds = [\"here\"]\n}")
	guest.Await("its output placed", func(s bodyline.Status) bool { return s.Placement["out"] == shared })
	before := Await(t, dir, "a plan", Settled)

	text := func(mib int) string { return fmt.Sprintf("%q\n", strings.Repeat("x", mib<<20)) }
	for input, lines := range map[string]string{"long": strings.Repeat("1\n", 5), "many": strings.Repeat("1\n", 10), "deep": "1\n1\n", "texts": text(1) + text(4)} {
		Expect(t, 0, "saved", lines, "send", input, "--dir", dir)
	}
	Expect(t, 0, "saved", "0\n", "send", "in", "--dir", dir)
	Expect(t, 0, "0", "", "recv", "out", "--count", "1", "--dir", dir)
	guest.Send("in", "7")
	Expect(t, 0, "7", "", "recv", "out", "--count", "1", "--dir", guest.Dir)
	// Those five take 10 s in all.
	status := Await(t, dir, "an answer", func(bodyline.Status) bool { return true })
	for _, trouble := range status.Troubles {
		if trouble.Component == "patient" && trouble.Count == 5 {
			t.Error("the sound path or the other Body waited for the slow one")
		}
	}

	Expect(t, 0, "false", "", "recv", "addresses", "--count", "1", "--dir", dir)
	failures := Succeed(t, "recv", "errors", "--count", "18", "--dir", dir)
	for cause, count := range map[string]int{"past its timeout of 2s": 7, "past its timeout of 300ms": 10, "too much work": 1} {
		if got := strings.Count(failures, cause); got != count {
			t.Errorf("%d values failed with %q, not %d", got, cause, count)
		}
	}
	if after := Await(t, dir, "a plan", Settled); after.Epoch != before.Epoch || after.Leader != before.Leader {
		t.Errorf("the Body went from epoch %d under %s to %d under %s", before.Epoch, before.Leader, after.Epoch, after.Leader)
	}
}
