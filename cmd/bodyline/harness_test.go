package main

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

// The tests run this binary as the bodyline command, so every host is a process of its own.
func TestMain(m *testing.M) {
	if os.Getenv("BODYLINE_TEST_KINDS") != "" {
		bodyline.Main(tally)
	}
	if os.Getenv("BODYLINE_TEST_COMMAND") != "" {
		main()
	}
	testkit.RunTidily(m)
}

const sums = "testdata/sums.hcl"

// patience bounds waits that a loaded machine may stretch. It tests no speed.
var patience = map[bool]time.Duration{false: time.Minute, true: 4 * time.Minute}[testkit.Raced]

// launchers gives, for the folder of a device, the command line that stands for bodyline there.
var launchers sync.Map

func command(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], args...)
	for _, arg := range args {
		if launcher, found := launchers.Load(arg); found {
			words := slices.Concat(launcher.([]string), args)
			cmd = exec.Command(words[0], words[1:]...)
		}
	}
	cmd.Env = append(os.Environ(), "BODYLINE_TEST_COMMAND=1", "BODYLINE_DIR="+t.TempDir(), "GORACE=atexit_sleep_ms=0 halt_on_error=1")
	return cmd
}

type result struct {
	stdout, stderr string
	status         int
}

func attempt(t *testing.T, stdin string, args ...string) result {
	t.Helper()
	var stdout, stderr bytes.Buffer
	cmd := command(t, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &stdout, &stderr
	must(t, cmd.Start())
	defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
	_ = cmd.Wait()
	return result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// expect runs a command, and checks its exit status and that it said something like saying.
func expect(t *testing.T, status int, saying, stdin string, args ...string) string {
	t.Helper()
	r := attempt(t, stdin, args...)
	if r.status != status || !strings.Contains(r.stdout+r.stderr, saying) {
		t.Fatalf("bodyline %s: exit %d, want %d and %q\n%.2000s%s", strings.Join(args, " "), r.status, status, saying, r.stdout, r.stderr)
	}
	return r.stdout
}

func succeed(t *testing.T, args ...string) string {
	t.Helper()
	return expect(t, 0, "", "", args...)
}

var must = testkit.Must

func decode[T any](t *testing.T, text string) (items []T) {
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

func fetch[T any](t *testing.T, args ...string) T {
	t.Helper()
	return decode[T](t, succeed(t, append(args, "--json")...))[0]
}

// await polls a host's status until it is as wanted.
func await(t *testing.T, dir, what string, wanted func(bodyline.Status) bool) bodyline.Status {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		r := attempt(t, "", "status", "--dir", dir, "--json")
		if r.status == 0 {
			if status := decode[bodyline.Status](t, r.stdout)[0]; wanted(status) {
				return status
			}
		}
		if time.Now().After(deadline) {
			t.Fatalf("never saw %s; at last: %s%s", what, r.stdout, r.stderr)
		}
	}
}

func settled(s bodyline.Status) bool { return s.Settled }

// process is a command that is running.
type process struct {
	t      *testing.T
	cmd    *exec.Cmd
	stdin  io.WriteCloser
	lines  chan string
	ended  chan struct{}
	stderr liveLog
}

// liveLog may be read while its process runs.
type liveLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *liveLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *liveLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func start(t *testing.T, args ...string) *process {
	t.Helper()
	p := &process{t: t, cmd: command(t, args...), lines: make(chan string, 1<<16), ended: make(chan struct{})}
	p.cmd.Stderr = &p.stderr
	stdout, err := p.cmd.StdoutPipe()
	must(t, err)
	p.stdin, err = p.cmd.StdinPipe()
	must(t, err)
	must(t, p.cmd.Start())
	go func() {
		for scanner := bufio.NewScanner(stdout); scanner.Scan(); {
			p.lines <- scanner.Text()
		}
		close(p.lines)
		_ = p.cmd.Wait()
		close(p.ended)
	}()
	t.Cleanup(func() {
		p.stop()
		if t.Failed() {
			t.Logf("bodyline %s said:\n%s", strings.Join(args, " "), tail([]byte(p.stderr.String())))
		}
	})
	return p
}

func tail(log []byte) []byte { return log[max(0, len(log)-4000):] }

func (p *process) line() string {
	p.t.Helper()
	select {
	case line, ok := <-p.lines:
		if ok {
			return line
		}
		p.t.Fatalf("%s ended", p.cmd.Args[1])
	case <-time.After(patience):
		_ = p.cmd.Process.Signal(syscall.SIGQUIT) // Go then prints every goroutine's stack.
		p.wait()
		p.t.Fatalf("%s printed nothing; its log and stacks:\n%s", p.cmd.Args[1], &p.stderr)
	}
	return ""
}

func (p *process) lineWith(text string) string {
	p.t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		if line := p.line(); strings.Contains(line, text) {
			return line
		}
	}
	p.t.Fatalf("%s never printed %q", p.cmd.Args[1], text)
	return ""
}

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

func (p *process) wait() int {
	defer time.AfterFunc(patience, func() { _ = p.cmd.Process.Kill() }).Stop()
	<-p.ended
	return p.cmd.ProcessState.ExitCode()
}

func (p *process) stop() int {
	_ = p.cmd.Process.Signal(syscall.SIGTERM) // It may have ended.
	return p.wait()
}

func runHost(t *testing.T, dir string) *process {
	t.Helper()
	p := start(t, "run", "--dir", dir, "--json", "--tethered")
	p.line()
	return p
}

// cluster is a running `bodyline up`.
type cluster struct {
	*process
	root  string
	Body  string
	Hosts []struct {
		Name, Dir string
		PID       int
		Offers    []string
	}
}

func up(t *testing.T, root string, args ...string) *cluster {
	t.Helper()
	t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(root, "*.log"))
		for _, path := range logs {
			if log, _ := os.ReadFile(path); t.Failed() {
				t.Logf("%s:\n%s", filepath.Base(path), tail(log))
			}
		}
	})
	k := &cluster{root: root, process: start(t, append([]string{"up", "--json", "--dir", root}, args...)...)}
	must(t, json.Unmarshal([]byte(k.line()), k))
	return k
}

func (k *cluster) dir(name string) string { return filepath.Join(k.root, name) }

func (k *cluster) signal(signal syscall.Signal, names ...string) {
	k.t.Helper()
	for _, name := range names {
		for _, h := range k.Hosts {
			if h.Name == name {
				must(k.t, syscall.Kill(h.PID, signal))
			}
		}
	}
}

// numbers is the lines from first to last.
func numbers(first, last int) string {
	var lines strings.Builder
	for n := first; n <= last; n++ {
		fmt.Fprintln(&lines, n)
	}
	return lines.String()
}

// checkSum checks a delivery of the sums program, which has been sent 1, 2, 3 and so on.
func checkSum(t *testing.T, d bodyline.Delivery, n int) {
	t.Helper()
	if want := fmt.Sprint(n * (n + 1) / 2); d.Seq != uint64(n) || string(d.Value) != want || d.Missed != 0 {
		t.Fatalf("got number %d, %s, after missing %d; want number %d, %s", d.Seq, d.Value, d.Missed, n, want)
	}
}

func receiveSums(t *testing.T, dir string, first, last int) {
	t.Helper()
	deliveries := decode[bodyline.Delivery](t, succeed(t, "recv", "screen", "--dir", dir, "--json", "--count", fmt.Sprint(last-first+1)))
	if len(deliveries) != last-first+1 {
		t.Fatalf("got %d deliveries", len(deliveries))
	}
	for i, d := range deliveries {
		checkSum(t, d, first+i)
	}
}

func sendNumbers(t *testing.T, dir string, first, last int) {
	t.Helper()
	expect(t, 0, "saved", numbers(first, last), "send", "numbers", "--dir", dir)
}

// alone runs the sums program on one host that offers everything. Its wrapper is as for newDevice.
func alone(t *testing.T, wrapper ...string) (dir string, host *process) {
	t.Helper()
	dir = filepath.Join(t.TempDir(), "one")
	launchers.Store(dir, append(wrapper, os.Args[0]))
	succeed(t, "init", "--dir", dir, "--name", "one", "--offer", "storage,sensor,display", "--listen", "127.0.0.1:0")
	host = runHost(t, dir)
	expect(t, 0, "Deployed", "", "deploy", sums, "--dir", dir)
	return dir, host
}

func write(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	must(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func read(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	must(t, err)
	return string(content)
}
