// Package harness starts hosts and commands as real processes, for the tests in the folders beside it.
// Those import it with a dot, so that a test reads as the story of what an owner does.
package harness

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Main is the TestMain of every topic. The tests run their own binary as the bodyline command, so every host is a
// process of its own.
func Main(m *testing.M) {
	if os.Getenv("BODYLINE_TEST_KINDS") != "" {
		bodyline.Main(tally)
	}
	if os.Getenv("BODYLINE_TEST_COMMAND") != "" {
		bodyline.Main()
	}
	_ = os.Setenv("BODYLINE_MEMBERS_AT", "any") // as a co-op does, since every host here has a private address
	testkit.RunTidily(m)
}

const Sums = "../testdata/sums.hcl"

// Patience bounds waits that a loaded machine may stretch. It tests no speed.
var Patience = map[bool]time.Duration{false: time.Minute, true: 4 * time.Minute}[testkit.Raced]

// Launchers gives, for the folder of a device, the command line that stands for bodyline there.
var Launchers sync.Map

func Command(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], args...)
	for _, arg := range args {
		if launcher, found := Launchers.Load(arg); found {
			words := slices.Concat(launcher.([]string), args)
			cmd = exec.Command(words[0], words[1:]...)
		}
	}
	cmd.Env = append(os.Environ(), "BODYLINE_TEST_COMMAND=1", "BODYLINE_DIR="+t.TempDir(), "GORACE=atexit_sleep_ms=0 halt_on_error=1")
	return cmd
}

type Result struct {
	Stdout, Stderr string
	Status         int
}

func Attempt(t *testing.T, stdin string, args ...string) Result {
	t.Helper()
	var stdout, stderr bytes.Buffer
	cmd := Command(t, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &stdout, &stderr
	Must(t, cmd.Start())
	defer time.AfterFunc(Patience, func() { _ = cmd.Process.Kill() }).Stop()
	_ = cmd.Wait()
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// Expect runs a command, and checks its exit status and that it said something like saying.
func Expect(t *testing.T, status int, saying, stdin string, args ...string) string {
	t.Helper()
	r := Attempt(t, stdin, args...)
	if r.Status != status || !strings.Contains(r.Stdout+r.Stderr, saying) {
		t.Fatalf("bodyline %s: exit %d, want %d and %q\n%.2000s%s", strings.Join(args, " "), r.Status, status, saying, r.Stdout, r.Stderr)
	}
	return r.Stdout
}

func Succeed(t *testing.T, args ...string) string {
	t.Helper()
	return Expect(t, 0, "", "", args...)
}

var Must = testkit.Must

func Decode[T any](t *testing.T, text string) (items []T) {
	t.Helper()
	for line := range strings.Lines(text) {
		var item T
		if err := json.Unmarshal([]byte(line), &item); err != nil {
			t.Fatalf("%v in %q", err, line)
		}
		items = append(items, item)
	}
	return items
}

func Fetch[T any](t *testing.T, args ...string) T {
	t.Helper()
	return Decode[T](t, Succeed(t, append(args, "--json")...))[0]
}

// Await polls a host's status until it is as wanted.
func Await(t *testing.T, dir, what string, wanted func(bodyline.Status) bool) bodyline.Status {
	t.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(50 * time.Millisecond) {
		r := Attempt(t, "", "status", "--dir", dir, "--json")
		if r.Status == 0 {
			if status := Decode[bodyline.Status](t, r.Stdout)[0]; wanted(status) {
				return status
			}
		}
		if time.Now().After(deadline) {
			t.Fatalf("never saw %s; at last: %s%s", what, r.Stdout, r.Stderr)
		}
	}
}

func Settled(s bodyline.Status) bool { return s.Settled }

// Process is a command that is running.
type Process struct {
	T      *testing.T
	Cmd    *exec.Cmd
	Stdin  io.WriteCloser
	Lines  chan string
	ended  chan struct{}
	Stderr LiveLog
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

func Start(t *testing.T, args ...string) *Process {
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

func RunHost(t *testing.T, dir string) *Process {
	t.Helper()
	p := Start(t, "run", "--dir", dir, "--json", "--tethered")
	p.Line()
	return p
}

// Cluster is a running `bodyline up`.
type Cluster struct {
	*Process
	Root  string
	Body  string
	Hosts []struct {
		Name, Dir string
		PID       int
		Offers    []string
	}
}

func Up(t *testing.T, root string, args ...string) *Cluster {
	t.Helper()
	t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(root, "*.log"))
		for _, path := range logs {
			if log, _ := os.ReadFile(path); t.Failed() {
				t.Logf("%s:\n%s", filepath.Base(path), tail(log))
			}
		}
	})
	k := &Cluster{Root: root, Process: Start(t, append([]string{"up", "--json", "--dir", root}, args...)...)}
	Must(t, json.Unmarshal([]byte(k.Line()), k))
	return k
}

func (k *Cluster) Dir(name string) string { return filepath.Join(k.Root, name) }

func (k *Cluster) Signal(signal syscall.Signal, names ...string) {
	k.T.Helper()
	for _, name := range names {
		for _, h := range k.Hosts {
			if h.Name == name {
				Must(k.T, syscall.Kill(h.PID, signal))
			}
		}
	}
}

// Numbers is the lines from first to last.
func Numbers(first, last int) string {
	var lines strings.Builder
	for n := first; n <= last; n++ {
		fmt.Fprintln(&lines, n)
	}
	return lines.String()
}

// CheckSum checks a delivery of the sums program, which has been sent 1, 2, 3 and so on.
func CheckSum(t *testing.T, d bodyline.Delivery, n int) {
	t.Helper()
	if want := fmt.Sprint(n * (n + 1) / 2); d.Seq != uint64(n) || string(d.Value) != want || d.Missed != 0 {
		t.Fatalf("got number %d, %s, after missing %d; want number %d, %s", d.Seq, d.Value, d.Missed, n, want)
	}
}

func ReceiveSums(t *testing.T, dir string, first, last int) {
	t.Helper()
	deliveries := Decode[bodyline.Delivery](t, Succeed(t, "recv", "screen", "--dir", dir, "--json", "--count", fmt.Sprint(last-first+1)))
	if len(deliveries) != last-first+1 {
		t.Fatalf("got %d deliveries", len(deliveries))
	}
	for i, d := range deliveries {
		CheckSum(t, d, first+i)
	}
}

func SendNumbers(t *testing.T, dir string, first, last int) {
	t.Helper()
	Expect(t, 0, "saved", Numbers(first, last), "send", "numbers", "--dir", dir)
}

// Alone runs the sums program on one host that offers everything. Its wrapper is as for newDevice.
func Alone(t *testing.T, wrapper ...string) (dir string, host *Process) {
	t.Helper()
	dir = filepath.Join(t.TempDir(), "one")
	Launchers.Store(dir, append(wrapper, os.Args[0]))
	Succeed(t, "init", "--dir", dir, "--name", "one", "--offer", "storage,sensor,display", "--listen", "127.0.0.1:0")
	host = RunHost(t, dir)
	Expect(t, 0, "Deployed", "", "deploy", Sums, "--dir", dir)
	return dir, host
}

func Write(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	Must(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func Read(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	Must(t, err)
	return string(content)
}
