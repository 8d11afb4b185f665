package peer

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/hearthnet/bodyline/internal/lab"
)

// Build compiles the unmodified nats-server that this module names into dir.
func Build(ctx context.Context, dir string) (string, error) {
	binary := filepath.Join(dir, "nats-server")
	out, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "github.com/nats-io/nats-server/v2").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building nats-server: %w: %s", err, bytes.TrimSpace(out))
	}
	return binary, nil
}

// server is one nats-server's folder, and the process that runs it, if any.
type server struct {
	name, dir string
	// Other servers dial door, which is route itself unless a relay stands between them.
	clients, route, door string

	process *os.Process
	exited  chan struct{}
	lost    lab.Loss
}

// newServers chooses ports below those that the system hands out, so each stays free while its
// server is down.
func newServers(dir string) (servers []*server) {
	var chosen []string
	address := func() string {
		for range 100 {
			addr := fmt.Sprintf("127.0.0.1:%d", 10_000+rand.IntN(22_000))
			if listener, err := net.Listen("tcp", addr); err == nil && listener.Close() == nil && !slices.Contains(chosen, addr) {
				chosen = append(chosen, addr)
				return addr
			}
		}
		panic("peer: no free port on loopback")
	}
	for i := range replicas {
		name, route := fmt.Sprintf("nats%d", i+1), address()
		servers = append(servers, &server{name: name, dir: filepath.Join(dir, name), clients: address(), route: route, door: route})
	}
	return servers
}

// The store's limit is only a quota, from which each stream reserves its streamBytes.
const configuration = `server_name: %s
listen: %s
max_payload: 2MB
jetstream { store_dir: %q, max_file_store: 16TB, sync_interval: always }
cluster { name: bench, listen: %s, advertise: %s, routes: [%s] }
`

func (s *server) start(options Options, all []*server) error {
	var routes []string
	for _, other := range all {
		if other != s {
			routes = append(routes, "nats://"+other.door)
		}
	}
	text := fmt.Appendf(nil, configuration, s.name, s.clients, s.dir, s.route, s.door, strings.Join(routes, ", "))
	if err := os.WriteFile(s.dir+".conf", text, 0o600); err != nil {
		return err
	}
	log, err := os.OpenFile(s.dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	words := []string{options.Binary, "--config", s.dir + ".conf"}
	if options.Home {
		words = withSlowSyncs(words)
	}
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, lab.Child()
	if options.Procs > 0 {
		cmd.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", options.Procs))
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	s.process, s.exited, s.lost = cmd.Process, exited, ""
	go func() {
		_ = cmd.Wait() // an exit that nobody asked for shows as a cluster that is not whole
		close(exited)
	}()
	return nil
}

var signals = map[lab.Loss]syscall.Signal{lab.Kill: syscall.SIGKILL, lab.Pause: syscall.SIGSTOP, lab.Term: syscall.SIGTERM}

func (s *server) lose(how lab.Loss) error {
	signal, ok := signals[how]
	if !ok {
		return fmt.Errorf("no way to lose a server is called %q", how)
	}
	s.lost = how
	return s.process.Signal(signal)
}

func (s *server) revive(ctx context.Context, options Options, all []*server) error {
	if s.lost == lab.Pause {
		s.lost = ""
		return s.process.Signal(syscall.SIGCONT)
	}
	select {
	case <-s.exited:
		return s.start(options, all)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *server) kill() {
	if s.process != nil {
		_ = s.process.Kill() // it can only have exited already
		<-s.exited
	}
}
