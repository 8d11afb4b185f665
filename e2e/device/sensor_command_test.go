package device

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// diary is a file to which a sensor's command adds its host's name, twenty times a second.
type diary struct {
	*testing.T
	path string
}

func newDiary(t *testing.T) diary { return diary{t, filepath.Join(t.TempDir(), "diary")} }

// program has a sensor whose command runs onTerm at SIGTERM.
func (d diary) program(onTerm string) string {
	script := fmt.Sprintf(`trap '%s' TERM; echo 1; while :; do echo $BODYLINE_HOST >>"$0"; sleep 0.05; done`, onTerm)
	return fmt.Sprintf("sensor \"it\" {\ncommand = [\"sh\", \"-c\", %q, %q]\n}\n", script, d.path)
}

// turns lists what was written, without repeats in a row.
func (d diary) turns() []string {
	text, _ := os.ReadFile(d.path)
	return slices.Compact(strings.Fields(string(text)))
}

func (d diary) await(turns int) {
	d.Helper()
	Eventually(d.T, fmt.Sprint("turn ", turns, " of the command"), func() bool { return len(d.turns()) >= turns })
}

// withDiary returns three holders, of which the first runs the command.
func withDiary(t *testing.T, onTerm string) (diary, []*Device) {
	const offers = "storage,sensor,exec"
	d, a := newDiary(t), LabDevice(t, "a", 0).Found(offers)
	hosts := []*Device{a, LabDevice(t, "b", 0).Join(a, offers), LabDevice(t, "c", 0).Join(a, offers)}
	a.Await("three holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	a.Deploy(d.program(onTerm))
	d.await(1)
	runs := slices.IndexFunc(hosts, func(h *Device) bool { return h.Name == d.turns()[0] })
	hosts[0], hosts[runs] = hosts[runs], hosts[0]
	return d, hosts
}

func TestASensorsCommandRunsOnOneHostAtATime(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, fault := range map[string]func(hosts []*Device){
		"a pause": func(hosts []*Device) { hosts[0].Freeze() },
		"a cut": func(hosts []*Device) {
			others := []string{hosts[1].Name, hosts[2].Name}
			hosts[0].Impose("cut", others)
			hosts[0].Impose("deaf", others)
		},
		"a stop": func(hosts []*Device) { hosts[0].Signal(syscall.SIGTERM) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, hosts := withDiary(t, ":") // It goes on until it is killed.
			fault(hosts)
			d.await(2)
			time.Sleep(time.Second)
			if turns := d.turns(); len(turns) != 2 {
				t.Errorf("the hosts took %d turns: %.10v", len(turns), turns)
			}
		})
	}
}

func TestASensorsCommandCanSaveAsItStops(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const save = `sleep 2.5; echo saved >>"$0"; exit`
	d, pi := newDiary(t), NewDevice(t, "pi").Found("storage,sensor,exec")
	pi.Deploy(d.program(save))
	d.await(1)
	pi.Host.Stop()
	if turns := d.turns(); !slices.Equal(turns, []string{"pi", "saved"}) {
		t.Fatalf("as its host exits, the command has written %v", turns)
	}
	pi.Run()
	d.await(3)
	pi.Deploy(MeterProgram)
	d.await(4)
}

func TestASensorsCommandMovesWithoutAWaitOnceItHasExited(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, hosts := withDiary(t, "exit")
	began := time.Now()
	hosts[0].Host.Stop()
	d.await(2)
	if took := time.Since(began); took > 4*time.Second {
		t.Errorf("the move took %v", took)
	} else {
		t.Logf("the move took %v", took)
	}
}

func TestASensorsCommandGivesOnlyReadingsThroughAPauseOfItsLoneHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const script = `trap 'echo Exiting; exit' TERM; echo $$ >>"$0"; sleep 1; echo open; while :; do sleep 0.05; done`
	d, pi := newDiary(t), NewDevice(t, "pi").Found("storage,sensor,exec")
	pi.Deploy(fmt.Sprintf("sensor \"it\" { command = [\"sh\", \"-c\", %q, %q] }\noutput \"out\" { from = it }\n", script, d.path))
	d.await(1)
	pi.Freeze()
	command, err := strconv.Atoi(d.turns()[0])
	Must(t, err)
	Eventually(t, "the command's end", func() bool { return syscall.Kill(command, 0) != nil })
	pi.Signal(syscall.SIGCONT)
	Values(t, pi.Dir, "out", `"open"`, `"open"`)
	if log := pi.Host.Stderr.String(); strings.Contains(log, "a source failed") {
		t.Errorf("the pause counted as the command's failure: %s", log)
	}
}

// A doorbell gives no reading for days, and misses a press whenever its command is stopped.
func TestAQuietSensorsCommandWaitsOnlyAfterACrash(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, pi := newDiary(t), NewDevice(t, "pi").Found("storage,sensor,exec")
	edits, runs := 0, 0
	edit := func() {
		edits++
		const script = `echo $$ >>"$0"; exec sleep 1000`
		pi.Deploy(fmt.Sprintf("sensor \"bell\" {\ncommand = [\"sh\", \"-c\", %q, %q, \"%d\"]\n}\n", script, d.path, edits))
	}
	gapAfter := func(act func()) time.Duration {
		act()
		began := time.Now()
		runs++
		d.await(runs)
		return time.Since(began)
	}
	gapAfter(edit)
	crashAndEdit := func() {
		pi.Kill()
		pi.Run()
		edit()
		pi.Deploy(`sensor "bell" { simulate = n }`)
		time.Sleep(500 * time.Millisecond)
		edit()
	}
	if gap := gapAfter(crashAndEdit); gap < 3*time.Second {
		t.Errorf("the edits cut the wait for a crashed host's lease to %v", gap)
	}
	for i, act := range []func(){edit, func() { pi.Host.Stop(); pi.Run() }, edit} {
		if gap := gapAfter(act); gap > 4*time.Second {
			t.Errorf("step %d left the command stopped for %v", i+1, gap)
		}
	}
}

func TestWhatASensorsCommandPrintsAsItStopsIsNoReading(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const script = `trap 'echo Exiting; echo saved >>"$0"; exit' TERM; echo began >>"$0"; while :; do sleep 0.05; done`
	d, pi := newDiary(t), NewDevice(t, "pi").Found("storage,sensor,exec")
	for edit := range 2 {
		pi.Deploy(fmt.Sprintf("sensor \"it\" {\ncommand = [\"sh\", \"-c\", %q, %q, \"%d\"]\ntype = int\n}\noutput \"o\" { from = it }\n",
			script, d.path, edit))
		d.await(2*edit + 1)
	}
	pi.Host.Stop()
	pi.Run()
	d.await(5)
	pi.Do("health")
}
