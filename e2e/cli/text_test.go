package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestNoCommandPrintsWhatATerminalWouldObey(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const text, written, obeyed = "a\u009b2J\x7f\u202eb", `a\u009b2J\u007f\u202eb`, "\u009b\x7f\u202e"
	dir, _ := Alone(t)
	program := Write(t, "text.hcl", fmt.Sprintf(`
name = "%s"
input "words" { type = string }
output "echo" { from = words }
map "number" {
  from = words
  to   = int(value)
}`, written))
	mistaken := Write(t, text+".hcl", "map {")
	for _, args := range [][]string{
		{"deploy", program, "--yes"}, {"check", program}, {"check", mistaken}, {"send", "words"}, {"send", text},
		{"recv", "echo", "--count", "1"}, {"recv", "errors", "--count", "1"},
		{"status"}, {"plan"}, {"history"}, {"losses"}, {"health"}, {"metrics"}, {"bodies"},
	} {
		for _, format := range []string{"--json=false", "--json"} {
			r := Attempt(t, `"`+text+"\"\n"+text+"\n", append(args, "--dir", dir, format)...)
			if printed := r.Stdout + r.Stderr; printed == "" || strings.ContainsAny(printed, obeyed) {
				t.Errorf("%q %s printed %q", args, format, printed)
			}
		}
	}
	Expect(t, 0, "saved", strings.Repeat(`"`+text+"\"\n", 2), "send", "words", "--dir", dir)
	Expect(t, 0, written, "", "recv", "echo", "--count", "1", "--dir", dir)
	if d := Fetch[bodyline.Delivery](t, "recv", "echo", "--count", "1", "--dir", dir); Decode[string](t, string(d.Value))[0] != text {
		t.Errorf("the value came as %s", d.Value)
	}
}
