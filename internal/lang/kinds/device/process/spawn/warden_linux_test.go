package spawn

import (
	"errors"
	"os"
	"os/exec"
	"reflect"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/warden"
)

// afterTheHostDies ends a script's tether once it has printed a line, as the death of its host does.
// It returns what else the script's processes print. Each of those may wait for a line on descriptor 3.
func afterTheHostDies(t *testing.T, text string, args ...string) string {
	gate := t.TempDir() + "/gate"
	must(t, syscall.Mkfifo(gate, 0o600))
	held, err := os.OpenFile(gate, os.O_RDWR, 0)
	must(t, err)
	c, out := script(`exec 3<"$GATE"; `+text, args...)
	c.Env = append(c.Env, "GATE="+gate)
	p, err := Start(c)
	must(t, err)
	eventually(t, "it is ready", func() bool { return out.String() != "" })
	tether := p.tether.(*wardenTether)
	closeWrite(tether.socket)
	<-tether.gone
	must(t, held.Close())
	finish(p)
	return strings.TrimPrefix(out.String(), "ready\n")
}

func TestTheWardenLetsNoScriptGoOnToItsNextLine(t *testing.T) {
	t.Parallel()
	// The idle processes lie between the one that dies first and the shell that waits for it.
	const text = `sleep 50 | { for i in $(seq 100); do sleep 50 & done; sh -c 'echo ready; read line; echo OPEN'; true; }`
	if rest := afterTheHostDies(t, `timeout 100 sh -c "$0"; true`, text); rest != "" {
		t.Fatalf("the script went on, and printed %q", rest)
	}
}

func TestAChildWithItsOwnSessionAndEnvironmentEndsWithTheHost(t *testing.T) {
	t.Parallel()
	const child = `setsid env -i sh -c 'echo ready; read line <&3; echo ON'`
	for _, text := range []string{child + "; true", "(" + child + " &); read line <&3"} {
		if rest := afterTheHostDies(t, text); rest != "" {
			t.Errorf("the child lived on, and printed %q", rest)
		}
	}
}

func TestAReleasedJobMayPrintAfterItsHostHasStopped(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	c, _ := script(`(until [ -d "$0/go" ]; do sleep 0.01; done; seq 100000 >&2 && rmdir "$0/go") >/dev/null &`, folder)
	p, err := Start(c)
	must(t, err)
	<-p.Exited
	p.Release()
	closeAll(p.Stdout.pipe, p.Stderr.pipe, p.tether.(*wardenTether).socket)
	letJobFinish(t, folder)
	<-p.tether.(*wardenTether).gone
}

func TestACommandEndsWithItsWarden(t *testing.T) {
	t.Parallel()
	c, out := script("sleep 500 & echo ready; wait")
	p, err := Start(c)
	must(t, err)
	eventually(t, "it is ready", func() bool { return out.String() != "" })
	its := parentOf(p.tether.pid())
	if parentOf(its) != os.Getpid() {
		t.Fatalf("process %d is not this test's warden", its)
	}
	must(t, syscall.Kill(its, syscall.SIGKILL))
	if finish(p); !p.Status.Interrupted() {
		t.Fatal(p.Status)
	}
}

// Otherwise a program that embeds a host would run its own initialisation for each command.
func TestAWardenTakesOverBeforePackageOSIsInitialised(t *testing.T) {
	t.Parallel()
	order, write, err := os.Pipe()
	must(t, err)
	defer order.Close()
	_, err = write.Write(warden.Order{Path: t.TempDir() + "/missing"}.Encode())
	must(t, errors.Join(err, write.Close()))
	cmd := exec.Command(warden.Self)
	cmd.Env, cmd.ExtraFiles = []string{warden.Variable + "=" + warden.Plain, "GODEBUG=inittrace=1"}, []*os.File{order, order}
	trace, _ := cmd.CombinedOutput() // It fails to start the command.
	if !strings.Contains(string(trace), "init syscall @") || regexp.MustCompile(`init (os|time) @`).Match(trace) {
		t.Fatalf("these packages were initialised:\n%s", trace)
	}
}

func FuzzOrder(f *testing.F) {
	f.Add("/bin/sh", "", "A=\xff", "\x00\x01")
	f.Fuzz(func(t *testing.T, path, arg, entry, filter string) {
		order := warden.Order{Path: path, Args: []string{arg, path}, Env: []string{entry}, Filter: filter}
		if got := warden.Decode(order.Encode()); !reflect.DeepEqual(got, order) {
			t.Fatalf("%q became %q", order, got)
		}
	})
}
