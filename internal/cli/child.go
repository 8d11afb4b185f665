package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/client"
)

// profiles are what the hosts of `up` offer, in turn.
var profiles = [][]string{{"storage"}, {"storage", "display"}, {"storage", "sensor"}, {"display"}, {"sensor"}}

// stopLimit is how long a host has to hand over and close its store.
const stopLimit = 8 * time.Second

func hostName(i int) string { return "host" + strconv.Itoa(i+1) }

// child is one host process of `up`.
type child struct {
	Name   string   `json:"name"`
	PID    int      `json:"pid"`
	Dir    string   `json:"dir"`
	Offers []string `json:"offers"`
	// MQTT is where it serves the broker, once it is serving.
	MQTT string `json:"mqtt"`

	process *os.Process
	serving chan struct{}
	exited  chan struct{}
}

// spawn starts this same binary as host number i, so that it has the same kinds.
func spawn(dir string, i int) (*child, error) {
	c := &child{
		Name: hostName(i), Dir: filepath.Join(dir, hostName(i)), Offers: profiles[i%len(profiles)],
		serving: make(chan struct{}), exited: make(chan struct{}),
	}
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	log, err := os.Create(c.logPath())
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(binary, "run", "--dir", c.Dir, "--listen", "127.0.0.1:0", "--mqtt", "127.0.0.1:0", "--tethered", "--json")
	cmd.Stderr = log
	// A group of its own keeps Ctrl-C for us, and the pipe ends the host even if we are killed.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := cmd.StdinPipe(); err != nil {
		return nil, err
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	c.process, c.PID = cmd.Process, cmd.Process.Pid
	go func() {
		var line serving
		if json.NewDecoder(stdout).Decode(&line) == nil {
			c.MQTT = strings.Join(line.MQTT, ",")
			close(c.serving)
		}
		_ = cmd.Wait() // Its log says why it ended.
		close(c.exited)
	}()
	return c, nil
}

func (c *child) logPath() string { return c.Dir + ".log" }

func (c *child) alive() bool {
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// obituary quotes the end of the host's log.
func (c *child) obituary() error {
	log, _ := os.ReadFile(c.logPath())
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return fmt.Errorf("%s stopped; %s ends with: %s", c.Name, c.logPath(), lines[len(lines)-1])
}

func (c *child) awaitServing(ctx context.Context) error {
	select {
	case <-c.serving:
		return nil
	case <-c.exited:
		return c.obituary()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// with runs f with a client of this host.
func (c *child) with(body string, f func(*client.Client) error) error {
	connected, err := client.Connect(client.Options{Dir: c.Dir, Body: body})
	if err != nil {
		return err
	}
	defer connected.Close()
	if err := f(connected); err != nil {
		return fmt.Errorf("%s: %w", c.Name, err)
	}
	return nil
}

// stopAll ends the hosts, also any that someone has paused. Signals to those already gone fail.
func stopAll(children []*child) {
	for _, c := range children {
		_ = c.process.Signal(syscall.SIGTERM)
		_ = c.process.Signal(syscall.SIGCONT)
	}
	limit := time.AfterFunc(stopLimit, func() {
		for _, c := range children {
			_ = c.process.Kill()
		}
	})
	defer limit.Stop()
	for _, c := range children {
		<-c.exited
	}
}
