package program

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// noon is when the tests of time begin. They move the clocks rather than wait, so a busy machine
// cannot make a timer fire before the fault that it is meant to outlast.
var noon = time.Date(2031, time.March, 3, 12, 0, 0, 0, time.UTC)

// movers gives, for each stateful kind, its block, and all that it must emit before the move and
// after. The inputs before and after are sent on either side of it; both reads the two.
var movers = map[string]struct{ block, before, after string }{
	"fold":       {`from = both; start = 0; next = state + value`, `1 3`, `5 8`},
	"changed":    {`from = both`, `1 2`, `3`},
	"threshold":  {`from = both; on = value == 2; off = value == 3`, `true`, `false`},
	"gate":       {`from = after; by = before; when = true; emit = latest`, ``, `2 2`},
	"variable":   {`from = before; get = after; start = 0`, `0 1 2`, `2 2`},
	"combine":    {`from = { a = before, b = after }`, ``, `{"a":2,"b":2} {"a":2,"b":3}`},
	"rate_limit": {`from = both; count = 3; every = "1d"`, `1 2`, `2`},
	"window":     {`from = both; count = 3; sliding = true`, `[1] [1,2]`, `[1,2,2] [2,2,3]`},
	"wasm":       {`from = both; module = "news.wasm"; type = int; state = int`, `1 2`, `3`},
	"delay":      {`from = before; for = "10m"`, ``, `1 2`},
	"held":       {`from = before; when = value == 2; for = "10m"`, ``, `2`},
	"debounce":   {`from = before; for = "10m"`, ``, `2`},
	"watchdog":   {`from = before; for = "10m"`, ``, `true`},
	"script": {`from = before; start = null; next = now + "10m"; deadline = state; timeout = null;
		send = value == null ? ["late"] : []`, ``, `"late"`},
	"schedule": {`at = "12:30"; late = "run"`, ``, `"2031-03-03T12:30:00Z"`},
	"during":   {`start = "11:00"; end = "12:30"`, `true`, `false`},
	"interval": {`every = "50m"`, ``, `TICK`},
}

// deployMovers puts the movers on a member that offers worker, and returns a function that checks
// what each has emitted since. The interval's tick, whose seconds vary, must start with tick.
func deployMovers(home *Device, tick string) (check func(moved bool)) {
	t := home.T
	source := `zone = "UTC"; input "before" { type = int }; input "after" { type = int }; merge "both" { from = [before, after] };`
	source += `input "brief" { type = int }; delay "briefly" {; needs = ["worker"]; from = brief; for = "2s"; }; output "brief_out" { from = briefly };`
	for kind, mover := range movers {
		source += fmt.Sprintf(`%s %[1]q {; needs = ["worker"]; %s; }; output "%[1]s_out" { from = %[1]s };`, kind, mover.block)
	}
	path := Write(t, "movers.hcl", strings.ReplaceAll(source, ";", "\n"))
	Must(t, os.WriteFile(filepath.Join(filepath.Dir(path), "news.wasm"), []byte(Read(t, "../../examples/wasm/news.wasm")), 0o600))
	home.Do("deploy", path)

	return func(moved bool) {
		t.Helper()
		totals := map[string]int{}
		for kind, mover := range movers {
			want := strings.Fields(mover.before)
			if totals[kind] = len(want); moved {
				want = strings.Fields(strings.ReplaceAll(mover.after, "TICK", tick))
				totals[kind] += len(want)
			}
			got := strings.Fields(home.Do("recv", kind+"_out", "--count", fmt.Sprint(len(want))))
			if !slices.EqualFunc(got, want, func(got, want string) bool { return got == want || kind == "interval" && strings.HasPrefix(got, want) }) {
				t.Errorf("%s gave %v, want %v", kind, got, want)
			}
		}
		traffic := home.Traffic()
		for kind, total := range totals {
			if got := traffic.Components[kind+"_out"].In; int(got) != total {
				t.Errorf("%s gave %d values in all, want %d", kind, got, total)
			}
		}
	}
}

// startMovers runs the movers on the member first, up to the moment before it is killed.
func startMovers(t *testing.T, offset time.Duration, tick string) (home, first *Device, check func(moved bool)) {
	home = LabDevice(t, "home", offset).Found("storage")
	first = LabDevice(t, "first", offset).Join(home, "worker")
	check = deployMovers(home, tick)
	home.Send("before", "1", "2")
	Eventually(t, "the values taken", func() bool {
		for _, flow := range home.Traffic().Components {
			if flow.Waiting > 0 {
				return false
			}
		}
		return true
	})
	check(false)
	return home, first, check
}

func TestEveryStatefulKindOutlivesItsKilledHost(t *testing.T) {
	t.Parallel()
	offset := time.Until(noon)
	home, first, check := startMovers(t, offset, `"2031-03-03T13:5`) // the calendars gain an hour
	second := LabDevice(t, "second", offset).Join(home, "worker")
	if on := second.AwaitUp("first").Placement["fold"]; on != "first" {
		t.Fatalf("the fold is on %s before the kill", on)
	}
	home.Send("brief", "7")
	Eventually(t, "the brief wait begin", func() bool { return home.Traffic().Components["briefly"].In == 1 })
	first.Kill()
	home.Send("after", "2", "3")
	Eventually(t, "the move", func() bool {
		components := home.Traffic().Components
		return components["fold"].Out == 4 && components["delay"].Timers == 1
	})

	// Without a restart, the new host ends a wait that was running, and keeps the dates.
	Expect(t, 0, "7\n", "", "recv", "brief_out", "--count", "1", "--dir", home.Dir)
	for _, d := range []*Device{home, second} {
		d.Impose("clock_offset", (offset + time.Hour).String())
	}
	Eventually(t, "the dates come", func() bool {
		components := home.Traffic().Components
		return components["schedule"].Out == 1 && components["during"].Out == 2
	})
	checkEmitted(home, map[string]uint64{"briefly": 1, "delay": 0, "interval": 0})

	DownUntil(offset+2*time.Hour, home, second)
	check(true)
}

// The hour passes while no host can run the movers, so every timer fires on one that never restarted.
func TestAFreshHostFiresEveryTimerOfAKilledOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	offset := time.Until(noon)
	home, first, check := startMovers(t, offset, `"2031-03-03T12:5`)
	first.Kill()
	home.Send("after", "2", "3")
	DownUntil(offset+time.Hour, home)
	LabDevice(t, "second", offset+time.Hour).Join(home, "worker")
	check(true)
}

func TestACustomKindRunsOnlyOnHostsThatHaveIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const source = "input \"in\" { type = int }\ntally \"count\" { from = in }\noutput \"out\" { from = count }\noutput \"echo\" { from = in }\n"
	home := NewDevice(t, "home").Found("storage")
	custom := func(name string) *Device { return NewDevice(t, name, "env", "BODYLINE_TEST_KINDS=1").Join(home, "") }
	Expect(t, 2, "tally", "", "deploy", Write(t, "program.hcl", source), "--dir", home.Dir)
	first := custom("first")
	first.Deploy(source)
	home.Send("in", "7", "7")
	if got := home.Do("recv", "out", "--count", "2"); got != "1\n2\n" || home.AwaitUp("first").Placement["count"] != "first" {
		t.Fatalf("counted %q", got)
	}

	first.Kill()
	home.Await("the kind refused", func(s bodyline.Status) bool { return strings.Contains(s.Refused["count"], "kind:tally") })
	home.Send("in", "8")
	if got := home.Do("recv", "echo", "--count", "3"); got != "7\n7\n8\n" {
		t.Errorf("the rest of the program gave %q", got)
	}
	custom("second")
	if got := home.Do("recv", "out", "--count", "1"); got != "3\n" {
		t.Errorf("after the move it counted %q", got)
	}
}

func TestANewReaderRunsWhereAGoKindCanTellItsPresentValue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const inputs = "input \"in\" { type = int }\ninput \"spare\" { type = int }\n"
	const counted = inputs + "tally \"count\" { from = in }\noutput \"out\" { from = count }\n"
	const spare = "output \"later\" { from = spare }\n"
	home := NewDevice(t, "home").Found("storage,screen")
	home.Deploy(inputs + spare) // it would stay there
	custom := NewDevice(t, "custom", "env", "BODYLINE_TEST_KINDS=1").Join(home, "")
	custom.Deploy(counted + spare)
	home.Send("in", "7")
	Values(t, home.Dir, "out", "1")
	pinned := Write(t, "pinned.hcl", counted+"output \"later\" {\nfrom = count\nneeds = [\"screen\"]\n}\n")
	Expect(t, 1, "no member in reach offers kind:tally and screen", "", "deploy", pinned, "--dir", custom.Dir)
	custom.Deploy(counted + "output \"later\" { from = count }\n")
	home.Send("in", "7")
	Values(t, home.Dir, "later", "1", "2")
}

func TestAConfirmedDeployLeavesNoReaderWaitingForAGoKindsHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	reader := func(from string) string {
		return "input \"in\" { type = int }\ninput \"spare\" { type = int }\ntally \"count\" { from = in }\noutput \"out\" { from = count }\n" +
			"output \"shown\" {\nfrom = " + from + "\nneeds = [\"screen\"]\n}\n"
	}
	home := NewDevice(t, "home").Found("storage")
	custom := NewDevice(t, "custom", "env", "BODYLINE_TEST_KINDS=1").Join(home, "")
	custom.Deploy(reader("spare"))
	home.Send("in", "7")
	Values(t, home.Dir, "out", "1")
	custom.Do("deploy", Write(t, "both.hcl", reader("[spare, count]")), "--discard", "shown")
	custom.Deploy(reader("[spare, count]") + `input "other" { type = int }`) // a later deploy takes nothing back
	custom.Kill()
	home.Await("the kind refused", func(s bodyline.Status) bool { return s.Refused["count"] != "" })
	home.Do("offer", "--add", "screen")
	home.Send("spare", "5")
	Values(t, home.Dir, "shown", "5")
}

// 25 rooms of 8 components each, with named ports and feedback through a delay.
func TestOneGroupMakesTwentyFiveRooms(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	source := Read(t, "../testdata/rooms.hcl")
	var rooms []string
	for n := range 25 {
		source += fmt.Sprintf("room \"room%d\" {\n  from   = presses\n  number = %[1]d\n}\n", n)
		rooms = append(rooms, fmt.Sprint("room", n))
	}
	source += fmt.Sprintf("output \"out\" { from = [%s] }\n", strings.Join(rooms, ", "))
	k := Up(t, t.TempDir(), Write(t, "house.hcl", source))
	home := k.Dir("host1")
	status := Await(t, home, "a settled Body", Settled)
	if len(status.Placement) != 202 {
		t.Fatalf("%d components are placed", len(status.Placement))
	}
	for round := 1; round <= 2; round++ {
		Expect(t, 0, "saved", Numbers(0, 24), "send", "presses", "--dir", home)
		got := Succeed(t, "recv", "out", "--count", "25", "--dir", home)
		for n := range 25 {
			if want := fmt.Sprintf("\"room %d has blinked %d times\"\n", n, 3*round); !strings.Contains(got, want) {
				t.Fatalf("%s is not in:\n%s", want, got)
			}
		}
		if round == 1 {
			k.Signal(syscall.SIGKILL, status.Placement["room7.blinks"])
		}
	}
}

func TestTheExamplesPassTheirCases(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"washer", "garage", "shower-fan", "motion-light", "window-heating", "garden-lights", "thermostat", "wasm"} {
		Expect(t, 0, "ok    ", "", "test", "../../examples/"+name+"/program.hcl")
	}
	broken := Write(t, "program.hcl", strings.Replace(Read(t, "../../examples/garage/program.hcl"), `"10m"`, `"11m"`, 1))
	cases := "\ufeff" + strings.ReplaceAll(Read(t, "../../examples/garage/program.test.hcl"), "\n", "\r\n")
	Must(t, os.WriteFile(strings.TrimSuffix(broken, "hcl")+"test.hcl", []byte(cases), 0o600))
	Expect(t, 1, "1 of 2 cases failed", "", "test", broken)
}
