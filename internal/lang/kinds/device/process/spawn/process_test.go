package spawn

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never came that " + what)
		}
	}
}

// printed collects an output. While it is locked, the copy is held up.
type printed struct {
	sync.Mutex
	text string
}

func (p *printed) Write(data []byte) (int, error) {
	p.Lock()
	defer p.Unlock()
	p.text += string(data)
	return len(data), nil
}

func (p *printed) String() string {
	p.Lock()
	defer p.Unlock()
	return p.text
}

// script returns a command whose two outputs go to one place.
func script(text string, args ...string) (Command, *printed) {
	out := new(printed)
	return Command{Path: "/bin/sh", Args: append([]string{"sh", "-c", text}, args...), Env: []string{"PATH=/usr/bin:/bin"}, Stdout: out, Stderr: out}, out
}

// finish waits for a command and its outputs.
func finish(p *Process) {
	<-p.Exited
	p.Release()
	for _, o := range []*Outlet{p.Stdout, p.Stderr} {
		<-o.Ended
		o.Detach()
	}
}

// eachWay runs a test with this system's own tether, and with the one for systems that have no warden.
func eachWay(t *testing.T, test func(t *testing.T, start func(Command) (*Process, error))) {
	t.Parallel()
	t.Run("usual", func(t *testing.T) { test(t, Start) })
	t.Run("shell", func(t *testing.T) { test(t, func(c Command) (*Process, error) { return start(c, startWithShell) }) })
}

func TestACommandGetsExactlyWhatItIsGiven(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(Command) (*Process, error)) {
		c, out := script(`printf '%s|' "$0" "$1" "$A" "$BODYLINE_WARDEN"; for fd in 3 4 5; do (true >&$fd) 2>&- && echo open; done; cat; exit 3`, "", "a\n\xff")
		c.Env, c.Stdin = append(c.Env, "A=b=c"), strings.Repeat("\x00\xff", 200_000)
		p, err := start(c)
		must(t, err)
		if finish(p); out.String() != "|a\n\xff|b=c||"+c.Stdin || p.Status.String() != "exit status 3" {
			t.Fatalf("it printed %.40q, and ended with %v", out, p.Status)
		}
	})
}

func TestAFailedStartGivesTheSystemsReason(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(Command) (*Process, error)) {
		c, _ := script("true", strings.Repeat("x", 4<<20))
		if _, err := start(c); !errors.Is(err, syscall.E2BIG) {
			t.Errorf("a long argument: %v", err)
		}
		c.Path, c.Args = filepath.Join(t.TempDir(), "missing"), c.Args[:1]
		if _, err := start(c); !errors.Is(err, syscall.ENOENT) {
			t.Errorf("a missing program: %v", err)
		}
	})
}

func TestKillEndsChildrenInOtherGroups(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(Command) (*Process, error)) {
		c, out := script(`bash -c 'set -m; sleep 500 & echo ready; wait'`)
		p, err := start(c)
		must(t, err)
		eventually(t, "it is ready", func() bool { return out.String() != "" })
		p.Kill()
		if finish(p); !p.Status.Interrupted() {
			t.Fatal(p.Status)
		}
	})
}

// journal/bugs/stopped-job-ends-a-wait.md. The bystanders make stopping take long enough for the shell to act.
func TestAKilledShellDoesNotSeeItsJobStop(t *testing.T) {
	testkit.Long(t)
	eachWay(t, func(t *testing.T, start func(Command) (*Process, error)) {
		for range 10 {
			c, out := script(`for i in $(seq 100); do sleep 500 & done; bash -c 'set -m; sleep 500 & echo ready; wait; echo next'`)
			p, err := start(c)
			must(t, err)
			eventually(t, "it is ready", func() bool { return out.String() != "" })
			p.Kill()
			if finish(p); strings.Contains(out.String(), "next") {
				t.Fatal("it went on to its next line")
			}
		}
	})
}

func TestAReleasedJobMayGoOnPrinting(t *testing.T) {
	eachWay(t, func(t *testing.T, start func(Command) (*Process, error)) {
		folder := t.TempDir()
		c, out := script(`echo answer; (until [ -d "$0/go" ]; do sleep 0.01; done; seq 100000 && seq 100000 >&2 && rmdir "$0/go") &`, folder)
		p, err := start(c)
		must(t, err)
		<-p.Exited
		if p.Release(); p.Stdout.Detach() || p.Stderr.Detach() || out.String() != "answer\n" {
			t.Fatalf("an open output counts as whole, or %q is wrong", out)
		}
		letJobFinish(t, folder)
	})
}

func letJobFinish(t *testing.T, folder string) {
	must(t, os.Mkdir(filepath.Join(folder, "go"), 0o700))
	eventually(t, "the job has run to its end", func() bool { _, err := os.Stat(filepath.Join(folder, "go")); return err != nil })
}

func TestWhatWaitsInThePipeIsReadByAHostThatWasHeldUp(t *testing.T) {
	t.Parallel()
	c, out := script("printf 12; sleep 0.1; printf 34")
	out.Lock()
	p, err := Start(c)
	must(t, err)
	<-p.Exited
	p.Release()
	time.AfterFunc(100*time.Millisecond, out.Unlock)
	if whole := p.Stdout.Detach() && p.Stderr.Detach(); !whole || out.String() != "1234" {
		t.Fatalf("read %q; whole: %t", out, whole)
	}
}

func TestTheShellKillsTheCommandsGroupWhenTheHostDies(t *testing.T) {
	t.Parallel()
	c, _ := script("sleep 500 | sleep 500")
	p, err := start(c, startWithShell)
	must(t, err)
	must(t, p.tether.(shellTether).pipe.Close())
	if finish(p); !p.Status.Interrupted() {
		t.Fatal(p.Status)
	}
}

func BenchmarkStart(b *testing.B) {
	path, err := exec.LookPath("true")
	must(b, err)
	b.Run("bare", func(b *testing.B) {
		for b.Loop() {
			must(b, exec.Command(path).Run())
		}
	})
	for name, confinement := range map[string]*Confinement{"tethered": nil, "confined": {Read: SystemFolders}} {
		b.Run(name, func(b *testing.B) {
			if err := new(Confinement).Check(path); err != nil && confinement != nil {
				b.Skip(err)
			}
			for b.Loop() {
				p, err := Start(Command{Path: path, Args: []string{"true"}, Stdout: io.Discard, Stderr: io.Discard, Confinement: confinement})
				must(b, err)
				finish(p)
			}
		})
	}
}
