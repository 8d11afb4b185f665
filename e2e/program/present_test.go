package program

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAGateDoesNotRaceItsVariableOnAFirstDeploy(t *testing.T) {
	t.Parallel()
	// No host can run the variable, so the gate always comes first.
	program := strings.NewReplacer("{ start = false }", "{\nstart = true\nneeds = [\"keypad\"]\n}", `needs = ["siren"]`, "").Replace(livedIn + backDoor)
	dir := t.TempDir()
	Succeed(t, "init", "--dir", dir, "--listen", "127.0.0.1:0")
	RunHost(t, dir)
	Succeed(t, "deploy", Write(t, "1.hcl", program), "--dir", dir)
	Expect(t, 0, "saved", `"open"`, "send", "door", "--dir", dir)
	Values(t, dir, "alarm", `"open"`)
}

func TestANewConnectionActsOnceThoughAnotherDeployComesFirst(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, meanwhile := range map[string][]string{"quiet": nil, "overtaken": {"2", "3"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, _ := Alone(t)
			deploy := func(from string) {
				Succeed(t, "deploy", "--yes", "--dir", dir, Write(t, "p.hcl", "variable \"v\" { start = 1 }\ninput \"in\" { type = int }\n"+
					"output \"seen\" { from = v }\noutput \"out\" {\nneeds = [\"siren\"]\nfrom = "+from+"\n}"))
			}
			deploy("in")
			Values(t, dir, "seen", "1")
			deploy("[in, v]")
			want := []string{"1"}
			if meanwhile != nil {
				Expect(t, 0, "saved", strings.Join(meanwhile, "\n"), "send", "v", "--dir", dir)
				want = append(want, meanwhile...)
				Values(t, dir, "seen", meanwhile...)
			}
			deploy("[v, in]")
			Succeed(t, "offer", "--add", "siren", "--dir", dir)
			Await(t, dir, "a place for the output", func(s bodyline.Status) bool { return len(s.Refused) == 0 })
			Values(t, dir, "out", want...)
			Expect(t, 0, "saved", "9", "send", "in", "--dir", dir)
			Values(t, dir, "out", "9")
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
	dir, _ := Alone(t)
	Succeed(t, "deploy", "--yes", Write(t, "1.hcl", kept), "--dir", dir)
	Expect(t, 0, "saved", "1", "send", "in", "--dir", dir)
	Values(t, dir, "seen", "1")
	Expect(t, 0, "out: it gets no present value from picky, shy, and waits", "",
		"deploy", "--dry-run", Write(t, "2.hcl", kept+`output "out" { from = [keyed, picky, same] }`), "--dir", dir)
}

func TestEachKeyIsHandedOverOnceOrTheDeployAsks(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const (
		keys = 20_000
		kept = `
input "in" { type = int }
input "long" { type = string }
changed "keyed" {
  from = in
  key  = value
}
changed "large" {
  from = long
  key  = length(value)
}
map "length" {
  from = large
  to   = length(value)
}
output "lengths" { from = length }
output "seen" { from = keyed }
`
		total = `
fold "sum" {
  from  = keyed
  start = 0
  next  = state + value
}
output "total" {
  from  = sum
  needs = ["siren"]
}
output "sizes" { from = length }
`
	)
	k := Up(t, t.TempDir())
	dir := k.Dir("host1")
	Succeed(t, "deploy", "--yes", Write(t, "1.hcl", kept), "--dir", dir)
	sendLong := func(size int) {
		Expect(t, 0, "saved", `"`+strings.Repeat("x", size)+`"`, "send", "long", "--dir", dir)
		Values(t, dir, "lengths", strconv.Itoa(size))
	}
	sendLong(400_000)
	Expect(t, 0, "saved", Numbers(1, keys), "send", "in", "--dir", dir)
	Succeed(t, "recv", "seen", "--count", strconv.Itoa(keys), "--dir", dir)
	Succeed(t, "deploy", Write(t, "2.hcl", kept+total), "--dir", dir)
	Values(t, dir, "sizes", "400000")

	// The new output has no host until later, and the old one hears nothing again.
	Expect(t, 0, "saved", "1\n-5", "send", "in", "--dir", dir)
	Values(t, dir, "seen", "-5")
	Succeed(t, "offer", "--add", "siren", "--dir", dir)
	Values(t, dir, "total", strconv.Itoa(keys*(keys+1)/2), strconv.Itoa(keys*(keys+1)/2-5))

	sendLong(900_000)
	more := Write(t, "3.hcl", kept+total+`output "more" { from = length }`)
	Expect(t, 1, "DISCARDS the present values", "", "deploy", more, "--dir", dir)
	Succeed(t, "deploy", more, "--discard", "large", "--dir", dir)
	sendLong(1)
	Values(t, dir, "more", "1")
}

// The program that the present value stems from is long enough to be stored apart from the log, and the host restarts without it in memory.
func TestAPresentValueOutlivesTheProgramThatMadeIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, host := Alone(t)
	deploy := func(more string) {
		Succeed(t, "deploy", "--yes", "--dir", dir, Write(t, "p.hcl", "variable \"v\" { start = 1 }\noutput \"seen\" { from = v }\n"+more))
	}
	const reader = "map \"near\" {\nfrom = %s\nto = value\n}\noutput \"passed\" { from = near }\noutput \"out\" {\nneeds = [\"siren\"]\nfrom = near\n}\n"
	deploy("")
	Values(t, dir, "seen", "1")
	deploy(fmt.Sprintf(reader, "far") + "map \"far\" {\nfrom = v\nto = value * 10\n}\n" + strings.Repeat("# padding\n", 40_000))
	Expect(t, 0, "saved", "2", "send", "v", "--dir", dir)
	Values(t, dir, "passed", "10", "20")
	deploy(fmt.Sprintf(reader, "v"))
	deploy(fmt.Sprintf(reader, "v") + "input \"other\" { type = int }")
	host.Stop()
	RunHost(t, dir)
	Succeed(t, "offer", "--add", "siren", "--dir", dir)
	Values(t, dir, "out", "10", "20")
}
