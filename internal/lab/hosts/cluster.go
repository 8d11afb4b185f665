// Package hosts runs real bodyline processes on loopback, and reaches them only through the
// binary's commands, signals and the public client.
package hosts

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// Build compiles the bodyline command of the module in the working directory into dir.
func Build(ctx context.Context, dir string, flags ...string) (string, error) {
	binary := filepath.Join(dir, "bodyline")
	out, err := exec.CommandContext(ctx, "go", slices.Concat([]string{"build", "-o", binary}, flags, []string{"github.com/hearthnet/bodyline/cmd/bodyline"})...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building bodyline (run in its repository, or give --binary): %w: %s", err, bytes.TrimSpace(out))
	}
	return binary, nil
}

// Profiles returns the offers of the hosts that `bodyline up` would start.
func Profiles(count int) [][]string {
	cycle := [][]string{{"storage"}, {"storage", "display"}, {"storage", "sensor"}, {"display"}, {"sensor"}}
	profiles := make([][]string, count)
	for i := range profiles {
		profiles[i] = slices.Clone(cycle[i%len(cycle)])
	}
	return profiles
}

// Cluster is a set of hosts, and the Bodies that they all belong to.
type Cluster struct {
	// Binary is the bodyline command, and Dir an empty folder for the hosts and their logs.
	Binary, Dir string
	Conditions  Conditions
	// MQTT has each new host serve the broker.
	MQTT bool

	mutex  sync.Mutex
	hosts  []*Host
	bodies []*Body
}

// NewHost prepares a host, which is neither running nor a member of anything. It is named host1,
// host2 and so on, unless a name is given.
func (c *Cluster) NewHost(name string, offers ...string) (*Host, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if name == "" {
		name = fmt.Sprintf("host%d", len(c.hosts)+1)
	}
	addr, reservation, err := lab.ReserveAddr()
	if err != nil {
		return nil, err
	}
	h := &Host{Name: name, Dir: filepath.Join(c.Dir, name), Addr: addr, Offers: offers, binary: c.Binary, usual: c.Conditions, reservations: []io.Closer{reservation}}
	if c.MQTT {
		if h.MQTT, reservation, err = lab.ReserveAddr(); err != nil {
			return nil, errors.Join(err, h.reservations[0].Close())
		}
		h.reservations = append(h.reservations, reservation)
	}
	h.usual.MarkerDir = h.Dir + ".memory"
	h.conditions = h.usual
	c.hosts = append(c.hosts, h)
	return h, os.MkdirAll(c.Dir, 0o700)
}

// Hosts lists every host that was ever made.
func (c *Cluster) Hosts() []*Host {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.hosts)
}

// Bodies lists the Bodies in order of founding.
func (c *Cluster) Bodies() []*Body {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.bodies)
}

// Found makes a Body of these hosts, starting any that are not running, and waits until it is whole.
// From then on, checker hears what each of them claims, unless it is nil.
func (c *Cluster) Found(ctx context.Context, members []*Host, checker *history.Checker) (*Body, error) {
	b := &Body{checker: checker}
	c.mutex.Lock()
	c.bodies = append(c.bodies, b)
	c.mutex.Unlock()
	if err := b.found(ctx, members[0]); err != nil {
		return nil, err
	}
	for _, h := range members[1:] {
		if err := b.Admit(ctx, h); err != nil {
			return nil, err
		}
	}
	_, err := b.Settle(ctx)
	return b, err
}

// Servers lists the hosts that are serving.
func (c *Cluster) Servers() (servers []lab.Server) {
	for _, h := range c.Hosts() {
		if pid := h.Pid(); pid != 0 {
			servers = append(servers, lab.Server{Name: h.Name, Pid: pid, Offers: h.Offers})
		}
	}
	return servers
}

// Profile has every host write a CPU profile of the given length into dir.
func (c *Cluster) Profile(ctx context.Context, dir string, length time.Duration) (err error) {
	for _, h := range c.Hosts() {
		err = errors.Join(err, h.Change(func(conditions *Conditions) { conditions.CPUProfile = filepath.Join(dir, h.Name+".pprof") }))
	}
	err = errors.Join(err, lab.Sleep(ctx, length))
	for _, h := range c.Hosts() {
		err = errors.Join(err, h.Heal())
	}
	return errors.Join(err, lab.Sleep(ctx, 500*time.Millisecond)) // for the files to be written
}

// Close ends every client and process.
func (c *Cluster) Close() {
	for _, b := range c.Bodies() {
		b.close()
	}
	for _, h := range c.Hosts() {
		h.Kill()
		for _, reservation := range h.reservations {
			_ = reservation.Close()
		}
	}
}
