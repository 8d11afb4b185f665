package wide

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Groups are the names that Options.Only takes.
var Groups = []string{"cli", "http", "go", "mqtt", "deploy", "hosts"}

// relay adds one to each value's number on one host, and keeps it on its way to another.
const relay = `
input "in" {
  type  = { n = int, pad = string }
  needs = ["sensor"]
}
map "next" {
  from = in
  to   = { n = value.n + 1, pad = value.pad }
}
output "out" {
  from  = next
  needs = ["display"]
}
`

func (r *run) play() {
	r.time("init and run", func(ctx context.Context) error { return r.addHost(ctx, "init") })
	r.time("join, new Body", r.join)
	r.untimed("join", r.join)
	r.time("deploy 3 components", func(ctx context.Context) error { return r.deploy(ctx, relay, 3) })
	plays := []func(){r.commands, r.requests, r.goClient, r.mqtt, r.deploys, r.restarts}
	for i, group := range Groups {
		if len(r.Only) == 0 || slices.Contains(r.Only, group) {
			plays[i]()
		}
	}
	for _, h := range r.cluster.Hosts() {
		for _, crash := range h.Crashes() {
			r.err = errors.Join(r.err, errors.New(crash))
		}
	}
}

func (r *run) scaled(usual int) int { return max(1, int(float64(usual)*r.Factor)) }

func (r *run) sizes() []values {
	return []values{{1, 28}, {r.scaled(300_000), 28}, {r.scaled(2000), 16 << 10}, {r.scaled(16), 4 << 20}}
}

// command runs bodyline on a host's folder.
func (r *run) command(ctx context.Context, h *hosts.Host, stdin io.Reader, args ...string) ([]byte, error) {
	return output(exec.CommandContext(ctx, r.cluster.Binary, append(args, "--json", "--dir", h.Dir)...), stdin)
}

func output(cmd *exec.Cmd, stdin io.Reader) ([]byte, error) {
	var complaint bytes.Buffer
	cmd.Stdin, cmd.Stderr = stdin, &complaint
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%v: %w: %s%.200s", cmd.Args, err, &complaint, out)
	}
	return out, nil
}

func (r *run) first() *hosts.Host { return r.cluster.Hosts()[0] }

func (r *run) ask(ctx context.Context, h *hosts.Host, answer any, args ...string) error {
	out, err := r.command(ctx, h, nil, args...)
	if err != nil {
		return err
	}
	return json.Unmarshal(out, answer)
}

func (r *run) addHost(ctx context.Context, enrol ...string) error {
	offers := [][]string{{"storage"}, {"storage", "display"}, {"storage", "sensor"}, {"storage"}, {"storage"}}
	h, err := r.cluster.NewHost("", offers[len(r.cluster.Hosts())]...)
	if err == nil {
		err = h.Enrol(ctx, enrol...)
	}
	if err == nil {
		err = h.Start(ctx)
	}
	if err != nil {
		return err
	}
	return r.await(ctx, h, func(s status) bool { return len(s.Members) == len(r.cluster.Hosts()) })
}

func (r *run) join(ctx context.Context) error {
	var invite struct{ Code string }
	if err := r.ask(ctx, r.first(), &invite, "invite"); err != nil {
		return err
	}
	return r.addHost(ctx, "join", invite.Code)
}

type status struct {
	Majority  bool
	Members   []struct{}
	Placement map[string]string
}

// await waits until a host has a majority, and a status that is good.
func (r *run) await(ctx context.Context, h *hosts.Host, good func(status) bool) error {
	for {
		var s status
		err := r.ask(ctx, h, &s, "status")
		if err == nil && s.Majority && good(s) {
			return nil
		}
		if late := lab.Sleep(ctx, 2*time.Millisecond); late != nil {
			return errors.Join(late, err)
		}
	}
}

// deploy returns once all the program's components are placed.
func (r *run) deploy(ctx context.Context, source string, components int) error {
	path := filepath.Join(r.cluster.Dir, "program.hcl")
	if err := os.WriteFile(path, []byte(source), 0o600); err != nil {
		return err
	}
	if _, err := r.command(ctx, r.first(), nil, "deploy", path, "--yes"); err != nil {
		return err
	}
	return r.await(ctx, r.first(), func(s status) bool { return len(s.Placement) == components })
}

func (r *run) send(ctx context.Context, v values, lines []byte) error {
	out, err := r.command(ctx, r.first(), bytes.NewReader(lines), "send", "in")
	return errors.Join(err, v.checkSaved(out))
}

func (r *run) recv(ctx context.Context, v values) error {
	out, err := r.command(ctx, r.first(), nil, "recv", "out", "--count", fmt.Sprint(v.count))
	return errors.Join(err, v.checkDelivered(out))
}

func (r *run) commands() {
	for _, v := range r.sizes() {
		lines := v.lines()
		r.time("send "+v.String(), func(ctx context.Context) error { return r.send(ctx, v, lines) })
		r.time("recv "+v.String(), func(ctx context.Context) error { return r.recv(ctx, v) })
	}
}

func (r *run) goClient() {
	for _, v := range r.sizes() {
		r.time("Go client, there and back, "+v.String(), func(ctx context.Context) error {
			_, err := output(exec.CommandContext(ctx, filepath.Join(r.programs, "goclient"), r.first().Dir, fmt.Sprint(v.count), fmt.Sprint(v.pad)), nil)
			return err
		})
	}
}

func (r *run) deploys() {
	for _, size := range []int{200, max(8, r.scaled(2000))} {
		program, err := workload.Generate(workload.Reference, 1, size)
		if r.err = errors.Join(r.err, err); err != nil {
			return
		}
		_, source, _ := strings.Cut(program.Source(), "\n") // without its name
		count := 3 + len(program.Components)
		r.time(fmt.Sprint("deploy ", count, " components"), func(ctx context.Context) error { return r.deploy(ctx, relay+source, count) })
		r.untimed("deploy", func(ctx context.Context) error { return r.deploy(ctx, relay, 3) })
	}
}

// restarts times hosts that come and go, beside a backlog that must outlast them.
func (r *run) restarts() {
	for _, backlog := range []values{{1, 28}, {r.scaled(64_000), 1 << 10}} {
		r.untimed("filling", func(ctx context.Context) error { return r.send(ctx, backlog, backlog.lines()) })
		r.time("join, holding "+backlog.String(), r.join)
		for _, stop := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
			for _, h := range r.cluster.Hosts() {
				<-h.Signal(stop)
			}
			r.time(fmt.Sprintf("all %v, until one is read of %v", stop, backlog), r.restart)
		}
		r.untimed("reading", func(ctx context.Context) error { return r.recv(ctx, backlog) })
	}
}

func (r *run) restart(ctx context.Context) error {
	started := make(chan error)
	for _, h := range r.cluster.Hosts() {
		go func() { started <- h.Start(ctx) }()
	}
	var err error
	for range r.cluster.Hosts() {
		err = errors.Join(err, <-started)
	}
	if err == nil {
		err = r.await(ctx, r.first(), func(s status) bool { return len(s.Placement) == 3 })
	}
	if err != nil {
		return err
	}
	_, err = r.command(ctx, r.first(), nil, "recv", "out", "--watch", "--after", "0", "--count", "1")
	return err
}
