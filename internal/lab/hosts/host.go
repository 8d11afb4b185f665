package hosts

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/core/divergence"
	"github.com/hearthnet/bodyline/internal/lab"
)

// Conditions are the faults that a host inflicts on itself; see host.Conditions.
// The lab keeps its own copy of the format, because it drives binaries of any version.
type Conditions struct {
	Link         string   `json:"link,omitempty"`
	Cut          []string `json:"cut,omitempty"`
	Deaf         []string `json:"deaf,omitempty"`
	SmallPackets []string `json:"small_packets,omitempty"`
	Far          []string `json:"far,omitempty"`
	Dials        []string `json:"dials,omitempty"`
	ClockOffset  string   `json:"clock_offset,omitempty"`
	SyncDelay    string   `json:"sync_delay,omitempty"`
	DiskStalled  bool     `json:"disk_stalled,omitempty"`
	DiskFull     bool     `json:"disk_full,omitempty"`
	DiskVolatile bool     `json:"disk_volatile,omitempty"`
	MarkerDir    string   `json:"marker_dir,omitempty"`
	CPUProfile   string   `json:"cpu_profile,omitempty"`
}

// ParseConditions returns the conditions with this name.
func ParseConditions(name string) (Conditions, error) {
	switch name {
	case "loopback":
		return Conditions{}, nil
	case "cards":
		return Conditions{Link: "home", SyncDelay: "30ms"}, nil
	case "home", "bad-wifi":
		return Conditions{Link: name, SyncDelay: "4ms"}, nil
	}
	if trip, err := time.ParseDuration(name); err == nil && trip > 0 {
		return Conditions{Link: (trip / 2).String(), SyncDelay: "4ms"}, nil
	}
	return Conditions{}, fmt.Errorf("unknown conditions %q: use loopback, home, cards or bad-wifi, or a round trip such as 200ms", name)
}

// Host is one folder, and the process that runs it, if any.
type Host struct {
	Name, Dir, Addr string
	Offers          []string
	// MQTT is where it serves the broker, unless that is empty. If it is in several Bodies, MQTTFor must be one's id and "=".
	MQTT, MQTTFor string
	// Flags are added to each `bodyline run`.
	Flags []string
	// Under is a command that runs it, such as taskset with its arguments.
	Under []string
	// Verb takes the place of `run`, for a relay.
	Verb string

	binary string
	usual  Conditions
	// reservations keep Addr and MQTT for this host.
	reservations []io.Closer

	mutex      sync.Mutex
	conditions Conditions
	process    *process
	boots      uint64
	// crashes describes each exit that nobody asked for.
	crashes []string
	logRead int
}

type process struct {
	*os.Process
	exited chan struct{}
	// A process that is not yet serving may not be ready for signals.
	serving, paused, doomed bool
}

// How long a host may take to start serving, or to stop when asked, on a busy machine.
const startLimit, stopLimit = 30 * time.Second, 30 * time.Second

// Command runs a bodyline command on the host's folder.
func (h *Host) Command(ctx context.Context, args ...string) error {
	out, err := exec.CommandContext(ctx, h.binary, append(args, "--dir", h.Dir)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("bodyline %s for %s: %w: %s", args[0], h.Name, err, bytes.TrimSpace(out))
	}
	return nil
}

// Enrol runs `init`, or `join` with a code.
func (h *Host) Enrol(ctx context.Context, command ...string) error {
	return h.Command(ctx, append(command, "--name", h.Name, "--offer", strings.Join(h.Offers, ","), "--listen", h.Addr)...)
}

// Start runs the host, unless it is running, and waits until it serves. Its output goes to Dir.log.
func (h *Host) Start(ctx context.Context, args ...string) error {
	if h.Running() {
		return nil
	}
	if err := h.Change(func(*Conditions) {}); err != nil {
		return err
	}
	log, err := os.OpenFile(h.Dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	ready, announce, err := os.Pipe()
	if err != nil {
		return err
	}
	if h.MQTT != "" {
		args = append(args, "--mqtt", h.MQTTFor+h.MQTT)
	}
	args = slices.Concat(h.Under, []string{h.binary, cmp.Or(h.Verb, "run"), "--json", "--dir", h.Dir}, h.Flags, args)
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env = append(os.Environ(), "BODYLINE_MEMBERS_AT=any", "BODYLINE_CONDITIONS="+lab.ConditionsFile(h.Dir))
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = announce, log, lab.Child()
	if err := errors.Join(cmd.Start(), announce.Close()); err != nil {
		return errors.Join(err, ready.Close())
	}
	p := &process{Process: cmd.Process, exited: make(chan struct{})}
	h.mutex.Lock()
	h.process, h.boots = p, h.boots+1
	h.mutex.Unlock()
	go h.reap(cmd, p, ready)

	_ = ready.SetReadDeadline(time.Now().Add(startLimit))
	defer context.AfterFunc(ctx, func() { _ = ready.SetReadDeadline(time.Now()) })()
	if err := json.NewDecoder(ready).Decode(new(any)); err != nil {
		h.Kill()
		return fmt.Errorf("%s did not start (%w): %s", h.Name, err, h.lastWords())
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	p.serving = true
	return nil
}

func (h *Host) reap(cmd *exec.Cmd, p *process, stdout *os.File) {
	_ = cmd.Wait()
	stdout.Close()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// Go's runtime exits with 2 on a panic, and the race detector with 66.
	if code := cmd.ProcessState.ExitCode(); !p.doomed || code == 2 || code == 66 {
		h.crashes = append(h.crashes, fmt.Sprintf("%s ended by itself (%v): %s", h.Name, cmd.ProcessState, h.lastWords()))
	}
	h.process = nil
	close(p.exited)
}

// lastWords returns the start of the last panic in the log, or else its end.
func (h *Host) lastWords() string {
	const length = 600
	log, _ := os.ReadFile(h.Dir + ".log")
	start := max(bytes.LastIndex(log, []byte("panic: ")), bytes.LastIndex(log, []byte("fatal error: ")))
	if start < 0 {
		start = max(0, len(log)-length)
	}
	return string(bytes.TrimSpace(log[start:min(len(log), start+length)]))
}

// Signal sends a signal to the host if it is running, and returns a channel that closes once it is not.
func (h *Host) Signal(signal syscall.Signal) <-chan struct{} {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	p := h.process
	if p == nil {
		gone := make(chan struct{})
		close(gone)
		return gone
	}
	switch signal {
	case syscall.SIGKILL, syscall.SIGTERM:
		p.doomed = true
	case syscall.SIGSTOP, syscall.SIGCONT:
		p.paused = signal == syscall.SIGSTOP
	}
	_ = p.Signal(signal) // it can only have exited, which reap reports
	return p.exited
}

// Kill ends the host at once, and waits until it is gone.
func (h *Host) Kill() { <-h.Signal(syscall.SIGKILL) }

// Revive wakes the host if it is paused, and starts it if it is down or on its way there.
func (h *Host) Revive(ctx context.Context) error {
	exited := h.Signal(syscall.SIGCONT)
	if h.Pid() == 0 {
		select {
		case <-exited:
		case <-time.After(stopLimit):
			return fmt.Errorf("%s was still running %v after SIGTERM", h.Name, stopLimit)
		}
	}
	return h.Start(ctx)
}

// Running reports whether the host has a process, in whatever state.
func (h *Host) Running() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.process != nil
}

// Pid is zero unless the host is serving, and has not been paused or told to end.
func (h *Host) Pid() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if p := h.process; p != nil && p.serving && !p.paused && !p.doomed {
		return p.Pid
	}
	return 0
}

// Boots counts the times that the host was started.
func (h *Host) Boots() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.boots
}

// Crashes returns, and forgets, the exits that nobody asked for, and the committed records that the host has rejected.
func (h *Host) Crashes() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	log, _ := os.ReadFile(h.Dir + ".log")
	for line := range strings.Lines(string(log[min(h.logRead, len(log)):])) {
		if strings.Contains(line, divergence.Differs) {
			h.crashes = append(h.crashes, h.Name+" logged: "+line)
		}
	}
	h.logRead = bytes.LastIndexByte(log, '\n') + 1
	crashes := slices.Clone(h.crashes)
	h.crashes = nil
	return crashes
}

// Change edits the host's conditions, and has it read them again.
func (h *Host) Change(edit func(*Conditions)) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	edit(&h.conditions)
	if err := lab.WriteConditions(h.Dir, h.conditions); err != nil {
		return err
	}
	if p := h.process; p != nil && p.serving {
		_ = p.Signal(syscall.SIGUSR1)
	}
	return nil
}

// Heal puts back the host's usual conditions.
func (h *Host) Heal() error { return h.Change(func(c *Conditions) { *c = h.usual }) }

// Reboot kills the host, and wipes what it keeps in its machine's memory.
func (h *Host) Reboot() error {
	h.Kill()
	return os.RemoveAll(h.usual.MarkerDir)
}

// Install replaces the binary of a host that is not running.
func (h *Host) Install(binary string) { h.binary = binary }

// Data is the part of the host's folder that holds the log and the state.
func (h *Host) Data() string { return filepath.Join(h.Dir, "data") }

// Connect returns a client with this host's credential. If pinned, it reaches no other host.
func (h *Host) Connect(body string, pinned bool) (*bodyline.Client, error) {
	options := bodyline.Options{Dir: h.Dir, Body: body}
	if pinned {
		options.Dial = DialOnly(h.Addr)
	}
	return bodyline.Connect(options)
}

// DialOnly returns a dialer that refuses every address but one.
func DialOnly(only string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != only {
			return nil, fmt.Errorf("this client talks only to %s", only)
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
}
