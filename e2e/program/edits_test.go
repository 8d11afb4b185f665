package program

import (
	"context"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const livedIn = `
variable "armed" { start = false }
input "door" { type = string }
output "armings" { from = armed }
fold "count" {
  from  = door
  start = 0
  next  = state + 1
}
output "counts" { from = count }
`

const backDoor = `
gate "breach" {
  from  = door
  by    = armed
  needs = ["siren"]
}
output "alarm" { from = breach }
`

func TestANewGateStartsFromTheMomentOfItsDeploy(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	k := Up(t, t.TempDir(), Write(t, "1.hcl", livedIn))
	dir := k.Hosts[1].Dir
	Expect(t, 0, "saved", "true\n", "send", "armed", "--dir", dir)
	Values(t, dir, "armings", "false", "true")

	// No host can run the gate until the first leader is dead, and another deploy has passed.
	Succeed(t, "deploy", Write(t, "2.hcl", livedIn+backDoor), "--dir", dir)
	k.Signal(syscall.SIGKILL, k.Hosts[0].Name)
	Expect(t, 0, "its present value stays", "", "deploy", Write(t, "3.hcl", strings.Replace(livedIn, "false", "true", 1)+backDoor), "--dir", dir)
	Succeed(t, "offer", "--add", "siren", "--dir", dir)
	Await(t, dir, "a place for the gate", func(s bodyline.Status) bool { return len(s.Refused) == 0 })
	Expect(t, 0, "saved", `"open"`, "send", "door", "--dir", dir)
	Values(t, dir, "alarm", `"open"`)

	Expect(t, 0, "saved", "false\n", "send", "armed", "--dir", dir)
	Values(t, dir, "armings", "false") // and not true once more
}

func TestEditsKeepWhatTheyCanAndAskForTheRest(t *testing.T) {
	t.Parallel()
	dir, host := Alone(t)
	deploy := func(status int, saying string, replacements ...string) {
		t.Helper()
		Expect(t, status, saying, "", "deploy", Write(t, "p.hcl", strings.NewReplacer(replacements...).Replace(livedIn)), "--dir", dir)
	}
	prove := func() { Expect(t, 0, "saved", `"open"`, "send", "door", "--dir", dir) }
	deploy(0, "Deployed")
	Expect(t, 0, "saved", strings.Repeat("\"open\"\n", 4), "send", "door", "--dir", dir)
	Await(t, dir, "four counts", func(bodyline.Status) bool {
		return Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["counts"].Unacknowledged == 4
	})

	deploy(1, "DISCARDS 3 values not yet acknowledged, to keep 1", "{ from = count }", "{\nfrom = count\nkeep = 1\n}")
	deploy(1, "older than 1h", "{ from = count }", "{\nfrom = count\nkeep = \"1h\"\n}")
	deploy(1, "DISCARDS its state, 4: its state was int and is now string", "start = 0", `start = ""`, "state + 1", "value")
	deploy(0, "its state widens from int to float", "state + 1", "state + 0.5")
	prove()
	deploy(0, "count to visits: migrate converts its state", `"count" {`, "\"visits\" {\nrenamed_from = \"count\"\nmigrate = { n = state * 2 }\nemit = state.n",
		"start = 0", "start = { n = 0.0 }", "state + 1", "{ n = state.n + 1 }", "from = count", "from = visits")

	Must(t, host.Cmd.Process.Signal(syscall.SIGKILL))
	host.Wait()
	RunHost(t, dir)
	prove()
	Values(t, dir, "counts", "1", "2", "3", "4", "4.5", "10")
}

func TestRollingBack(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	k := Up(t, t.TempDir(), Write(t, "first.hcl", livedIn))
	dir := k.Hosts[2].Dir
	Expect(t, 1, "keeps no earlier program", "", "rollback", "--dir", dir)
	second := strings.NewReplacer(`"count" {`, "\"visits\" {\nrenamed_from = \"count\"", "state + 1", "state + 100", "from = count", "from = visits").
		Replace(livedIn) + `variable "mode" { start = "away" }`
	Succeed(t, "deploy", Write(t, "second.hcl", second), "--dir", dir)
	Expect(t, 0, "saved", `"open"`, "send", "door", "--dir", dir)
	Values(t, dir, "counts", "100")
	k.Signal(syscall.SIGKILL, k.Hosts[0].Name)

	kept := Fetch[bodyline.Versions](t, "program", "--list", "--dir", dir).Versions
	if len(kept) != 2 || Succeed(t, "program", "--dir", dir) != second || Succeed(t, "program", kept[1].Version[:6], "--dir", dir) != livedIn {
		t.Fatalf("the Body keeps %v", kept)
	}
	saved := filepath.Join(t.TempDir(), "saved")
	if Succeed(t, "program", "previous", "--into", saved, "--dir", dir); Read(t, filepath.Join(saved, "first.hcl")) != livedIn {
		t.Error("--into wrote another program")
	}
	Expect(t, 1, "0 of the programs", "", "rollback", "nonesuch", "--dir", dir)
	Expect(t, 1, `mode, which DISCARDS its state, "away"`, "", "rollback", "--dir", dir)
	Expect(t, 0, "visits to count", "", "rollback", "--discard", "mode", "--dir", dir)
	Expect(t, 0, "saved", `"open"`, "send", "door", "--dir", dir)
	Values(t, dir, "counts", "101")
	if Succeed(t, "program", "previous", "--dir", dir) != second {
		t.Error("the rollback cannot be undone")
	}
}

func TestARollbackUndoesARenameThatWasTidiedAway(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	first := Fetch[bodyline.Versions](t, "program", "--list", "--dir", dir).Versions[0].Version
	Expect(t, 0, "saved", Numbers(1, 3), "send", "numbers", "--sender", "meter", "--dir", dir)
	ReceiveSums(t, dir, 1, 3)
	tidied := strings.ReplaceAll(Read(t, Sums), "numbers", "ticks")
	Succeed(t, "deploy", Write(t, "2.hcl", strings.Replace(tidied, `input "ticks" {`, "input \"ticks\" {\nrenamed_from = \"numbers\"\n", 1)), "--dir", dir)
	Succeed(t, "deploy", Write(t, "3.hcl", tidied), "--dir", dir)
	Expect(t, 0, "ticks to numbers", "", "rollback", first, "--dir", dir)
	Expect(t, 0, "saved", Numbers(1, 4), "send", "numbers", "--sender", "meter", "--dir", dir)
	ReceiveSums(t, dir, 4, 4)
}

func TestATapEndsWithItsConnection(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const clean = `map "clean" {; from = in; to = value;};output "out" { from = clean }`
	for name, edited := range map[string]string{
		"rewired":  `map "clean" {; from = in; to = value;};map "more" {; from = clean; to = value;};output "out" { from = more }`,
		"replaced": `map "raw" {; renamed_from = "clean"; from = in; to = value;};` + strings.Replace(clean, "= in", "= raw", 1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, _ := Alone(t)
			deploy := func(source string) {
				Succeed(t, "deploy", Write(t, "p.hcl", strings.ReplaceAll(`input "in" { type = int };`+source, ";", "\n")), "--dir", dir)
			}
			deploy(clean)
			c, err := bodyline.Connect(bodyline.Options{Dir: dir})
			Must(t, err)
			defer c.Close()
			ctx, cancel := context.WithTimeout(t.Context(), Patience)
			defer cancel()
			tap, err := c.Tap(ctx, "clean", "out", bodyline.ReceiverOptions{})
			Must(t, err)
			deploy(strings.Replace(clean, "to = value", "to = value + 1", 1))
			Expect(t, 0, "saved", "1\n", "send", "in", "--dir", dir)
			if d, err := tap.Next(ctx); err != nil || string(d.Value) != "2" {
				t.Fatalf("after a plain edit, the tap gave %s: %v", d.Value, err)
			}
			deploy(edited)
			Expect(t, 0, "saved", Numbers(2, 4), "send", "in", "--dir", dir)
			if d, err := tap.Next(ctx); err == nil || !strings.Contains(err.Error(), "a deploy") {
				t.Fatalf("the tap gave %s: %v", d.Value, err)
			}
		})
	}
}

func TestADryRunNeedsTheLeader(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	pi.Kill()
	laptop.Await("no majority", func(s bodyline.Status) bool { return !s.Majority })
	Expect(t, 1, "no majority", "", "deploy", Write(t, "p.hcl", PassOn(2)), "--dry-run", "--timeout", "3s", "--dir", laptop.Dir)
}

func TestADeployLeavesWhatKeepDroppedAsMissed(t *testing.T) {
	t.Parallel()
	const kept = "input \"in\" { type = int }\noutput \"seen\" { from = in }\noutput \"out\" {\nfrom = in\nkeep = 5\n}\n"
	d := NewDevice(t, "one").Found("storage")
	d.Deploy(kept)
	sent := strings.Fields(Numbers(1, 20))
	d.Send("in", sent...)
	Values(t, d.Dir, "seen", sent...)
	d.Deploy(kept + "input \"other\" { type = int }")
	if first := Decode[bodyline.Delivery](t, d.Do("recv", "out", "--count", "1", "--json"))[0]; first.Seq != 16 || first.Missed != 15 {
		t.Errorf("the first delivery is %+v", first)
	}
}

func TestADeployLetsTheOldProgramFinishOrAsks(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	old := livedIn + backDoor + `variable "other" { start = true }`
	rewired := Write(t, "2.hcl", strings.Replace(old, "by    = armed", "by = other", 1))
	Succeed(t, "offer", "--add", "siren", "--dir", dir)
	Succeed(t, "deploy", Write(t, "1.hcl", old), "--dir", dir, "--yes")
	Values(t, dir, "armings", "false")
	Succeed(t, "offer", "--drop", "siren", "--dir", dir)
	Await(t, dir, "no place for the gate", func(s bodyline.Status) bool { return len(s.Refused) > 0 })
	Expect(t, 0, "saved", `"early"`, "send", "door", "--dir", dir)
	Expect(t, 1, "the latest value that those which wait for it", "", "deploy", rewired, "--dir", dir)

	// A client that skips the dry run is refused too.
	client, err := bodyline.Connect(bodyline.Options{Dir: dir})
	Must(t, err)
	defer client.Close()
	if _, err := client.Deploy(t.Context(), bodyline.DeployRequest{Filename: "2.hcl", Source: Read(t, rewired)}); err == nil || !strings.Contains(err.Error(), "breach") {
		t.Fatalf("the deploy gave %v", err)
	}

	Succeed(t, "offer", "--add", "siren", "--dir", dir)
	Await(t, dir, "a place for the gate", func(s bodyline.Status) bool { return len(s.Refused) == 0 })
	Expect(t, 0, "Deployed", "", "deploy", rewired, "--dir", dir)
	Expect(t, 0, "saved", `"late"`, "send", "door", "--dir", dir)
	Values(t, dir, "alarm", `"late"`)
}

// Nothing is saved while the timer falls due, so only the leader's clock tells. See journal/bugs/new-gate-arms-the-past.md.
func TestADeployAsksBeforeANewReaderGetsWhatWasDueEarlier(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const source = `input "in" { type = int }; delay "slow" {; from = in; for = "2s"; needs = ["display"];}; output "diary" { from = slow };`
	d := NewDevice(t, "pi").Found("storage,display")
	d.Deploy(strings.ReplaceAll(source, ";", "\n"))
	d.Send("in", "1")
	Eventually(t, "the delay to have the value", func() bool { return d.Traffic().Components["slow"].In == 1 })
	d.Do("offer", "--drop", "display")
	if d.Traffic().Components["slow"].Out > 0 {
		t.Skip("the machine is so slow that the timer has fired")
	}
	time.Sleep(3 * time.Second)
	summed := Write(t, "2.hcl", strings.ReplaceAll(source+`fold "sum" {; from = slow; start = 0; next = state + value;}; output "out" { from = sum }`, ";", "\n"))
	Expect(t, 1, "earlier values that are still on their way", "", "deploy", summed, "--dir", d.Dir)
	d.Do("offer", "--add", "display")
	Values(t, d.Dir, "diary", "1")
	d.Do("deploy", summed)
	d.Send("in", "10")
	Values(t, d.Dir, "out", "10")
}
