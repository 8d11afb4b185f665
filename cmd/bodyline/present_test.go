package main

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
)

func TestAGateDoesNotRaceItsVariableOnAFirstDeploy(t *testing.T) {
	t.Parallel()
	// No host can run the variable, so the gate always comes first.
	program := strings.NewReplacer("{ start = false }", "{\nstart = true\nneeds = [\"keypad\"]\n}", `needs = ["siren"]`, "").Replace(livedIn + backDoor)
	dir := t.TempDir()
	succeed(t, "init", "--dir", dir, "--listen", "127.0.0.1:0")
	runHost(t, dir)
	succeed(t, "deploy", write(t, "1.hcl", program), "--dir", dir)
	expect(t, 0, "saved", `"open"`, "send", "door", "--dir", dir)
	values(t, dir, "alarm", `"open"`)
}

func TestANewConnectionActsOnceThoughAnotherDeployComesFirst(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string][]string{"quiet": nil, "overtaken": {"2", "3"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, _ := alone(t)
			deploy := func(from string) {
				succeed(t, "deploy", "--yes", "--dir", dir, write(t, "p.hcl", "variable \"v\" { start = 1 }\ninput \"in\" { type = int }\n"+
					"output \"seen\" { from = v }\noutput \"out\" {\nneeds = [\"siren\"]\nfrom = "+from+"\n}"))
			}
			deploy("in")
			values(t, dir, "seen", "1")
			deploy("[in, v]")
			want := []string{"1"}
			if meanwhile != nil {
				expect(t, 0, "saved", strings.Join(meanwhile, "\n"), "send", "v", "--dir", dir)
				want = meanwhile
				values(t, dir, "seen", want...)
			}
			deploy("[v, in]")
			succeed(t, "offer", "--add", "siren", "--dir", dir)
			await(t, dir, "a place for the output", func(s bodyline.Status) bool { return len(s.Refused) == 0 })
			values(t, dir, "out", want...)
			expect(t, 0, "saved", "9", "send", "in", "--dir", dir)
			values(t, dir, "out", "9")
		})
	}
}

func TestThePreviewNamesWhatHasNoPresentValue(t *testing.T) {
	t.Parallel()
	const kept = `
input "in" { type = int }
changed "keyed" {
  from = in
  key  = value
}
changed "picky" {
  from = keyed
  by   = value > 0
}
fold "shy" {
  from  = picky
  start = 0
  next  = value
  when  = state > 0
}
map "same" {
  from = shy
  to   = value
}
output "seen" { from = same }
`
	dir, _ := alone(t)
	succeed(t, "deploy", "--yes", write(t, "1.hcl", kept), "--dir", dir)
	expect(t, 0, "saved", "1", "send", "in", "--dir", dir)
	values(t, dir, "seen", "1")
	expect(t, 0, "out: it gets no present value from keyed, picky, shy, and waits", "",
		"deploy", "--dry-run", write(t, "2.hcl", kept+`output "out" { from = [keyed, picky, same] }`), "--dir", dir)
}
