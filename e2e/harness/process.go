package harness

import (
	"bufio"
	"io"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Process is a command that is running.
type Process struct {
	T      testing.TB
	Cmd    *exec.Cmd
	Stdin  io.WriteCloser
	Lines  chan string
	ended  chan struct{}
	Stderr LiveLog
}

func (p *Process) Line() string {
	p.T.Helper()
	select {
	case line, ok := <-p.Lines:
		if ok {
			return line
		}
		p.T.Fatalf("%s ended", p.Cmd.Args[1])
	case <-time.After(Patience):
		_ = p.Cmd.Process.Signal(syscall.SIGQUIT) // Go then prints every goroutine's stack.
		p.Wait()
		p.T.Fatalf("%s printed nothing; its log and stacks:\n%s", p.Cmd.Args[1], &p.Stderr)
	}
	return ""
}

func (p *Process) LineWith(text string) string {
	p.T.Helper()
	for deadline := time.Now().Add(Patience); time.Now().Before(deadline); {
		if line := p.Line(); strings.Contains(line, text) {
			return line
		}
	}
	p.T.Fatalf("%s never printed %q", p.Cmd.Args[1], text)
	return ""
}

func (p *Process) HasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

func (p *Process) Wait() int {
	defer time.AfterFunc(Patience, func() { _ = p.Cmd.Process.Kill() }).Stop()
	<-p.ended
	return p.Cmd.ProcessState.ExitCode()
}

func (p *Process) Stop() int {
	_ = p.Cmd.Process.Signal(syscall.SIGTERM) // It may have ended.
	return p.Wait()
}

// LiveLog may be read while its process runs.
type LiveLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *LiveLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *LiveLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func Start(t testing.TB, args ...string) *Process {
	t.Helper()
	p := &Process{T: t, Cmd: Command(t, args...), Lines: make(chan string, 1<<16), ended: make(chan struct{})}
	p.Cmd.Stderr = &p.Stderr
	stdout, err := p.Cmd.StdoutPipe()
	Must(t, err)
	p.Stdin, err = p.Cmd.StdinPipe()
	Must(t, err)
	Must(t, p.Cmd.Start())
	go func() {
		for scanner := bufio.NewScanner(stdout); scanner.Scan(); {
			p.Lines <- scanner.Text()
		}
		close(p.Lines)
		_ = p.Cmd.Wait()
		close(p.ended)
	}()
	t.Cleanup(func() {
		p.Stop()
		if t.Failed() {
			t.Logf("bodyline %s said:\n%s", strings.Join(args, " "), tail([]byte(p.Stderr.String())))
		}
	})
	return p
}

func tail(log []byte) []byte { return log[max(0, len(log)-4000):] }

func RunHost(t testing.TB, dir string) *Process {
	t.Helper()
	p := Start(t, "run", "--dir", dir, "--json", "--tethered")
	p.Line()
	return p
}
