package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/bench/peer"
	"github.com/hearthnet/bodyline/internal/lab"
)

// peerPatience is how long a peer may take to start, or to become whole again.
const peerPatience = 2 * time.Minute

// forwarder is another broker, which only forwards, unless folds is set.
type forwarder struct {
	setup
	addrs []string
	// folds says that the last process answers the devices, and so counts as a server.
	folds bool
	// processes has the nodes, and then any helper that they need.
	processes    []*process
	reservations []io.Closer
	// whole returns the leader, once every node has its copy.
	whole func(context.Context) (int, error)
	// err is the first failure in setting up.
	err error
}

type process struct {
	log       string
	args, env []string
	cmd       *exec.Cmd
	paused    bool
}

func (p *process) start() error {
	log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	p.cmd = exec.Command(p.args[0], p.args[1:]...)
	p.cmd.Env, p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = append(os.Environ(), p.env...), log, log, lab.Child()
	return p.cmd.Start()
}

func (f *forwarder) reserve(count int) (addrs []string) {
	for range count {
		addr, reservation, err := lab.ReserveAddr()
		if addrs, f.err = append(addrs, addr), cmp.Or(f.err, err); err == nil {
			f.reservations = append(f.reservations, reservation)
		}
	}
	return addrs
}

func portOf(addr string) string { return addr[strings.LastIndexByte(addr, ':')+1:] }

func (f *forwarder) write(name, format string, args ...any) (path string) {
	path = filepath.Join(f.dir, name)
	f.err = cmp.Or(f.err, os.WriteFile(path, fmt.Appendf(nil, format, args...), 0o600))
	return path
}

func (f *forwarder) add(env []string, program string, args ...string) {
	node := len(f.processes)
	program, err := exec.LookPath(program)
	program, pinErr := f.pinned(node, program)
	f.err = cmp.Or(f.err, err, pinErr)
	f.processes = append(f.processes, &process{log: filepath.Join(f.dir, fmt.Sprintf("node%d.log", node)), args: append([]string{program}, args...), env: env})
}

// start runs the processes, last first, and waits until each node accepts a client.
func (f *forwarder) start(ctx context.Context) (system, error) {
	for i := len(f.processes) - 1; i >= 0 && f.err == nil; i-- {
		f.err = f.processes[i].start()
	}
	for i := 0; i < len(f.addrs) && f.err == nil; i++ {
		f.err = awaitBroker(ctx, f.addrs[i])
	}
	return f, f.err
}

func awaitBroker(ctx context.Context, addr string) (err error) {
	lab.Await(ctx, peerPatience, func() bool {
		var c *mqttConn
		if c, err = dialMQTT(addr, hello("probe", true), 10*time.Second); err == nil {
			c.Close()
		}
		return err == nil
	})
	return err
}

func (f *forwarder) ways() ways { return ways{mqtt: f.addrs, folds: f.folds} }

func (f *forwarder) pids() (pids []int) {
	for i, p := range f.processes {
		if i < len(f.addrs) || f.folds {
			pids = append(pids, p.cmd.Process.Pid)
		}
	}
	return pids
}

func (f *forwarder) leader(ctx context.Context) (node int, err error) {
	lab.Await(ctx, peerPatience, func() bool {
		node, err = f.whole(ctx)
		return err == nil
	})
	return node, err
}

func (f *forwarder) signal(node int, signal syscall.Signal) {
	p := f.processes[node]
	p.paused = signal == syscall.SIGSTOP
	_ = p.cmd.Process.Signal(signal) // An exit that nobody asked for shows as a cluster that is not whole.
}

func (f *forwarder) revive(ctx context.Context, node int) error {
	if p := f.processes[node]; p.paused {
		f.signal(node, syscall.SIGCONT)
	} else if _ = p.cmd.Wait(); p.start() != nil {
		return fmt.Errorf("node %d did not start again", node)
	}
	err := awaitBroker(ctx, f.addrs[node])
	_, wholeErr := f.leader(ctx)
	return cmp.Or(err, wholeErr)
}

func (f *forwarder) close() {
	for _, p := range f.processes {
		if p.cmd != nil && p.cmd.Process != nil {
			_, _ = p.cmd.Process.Kill(), p.cmd.Wait()
		}
	}
	for _, reservation := range f.reservations {
		_ = reservation.Close()
	}
}

func startMosquitto(ctx context.Context, s setup) (system, error) {
	return newMosquitto(s, cmp.Or(s.program, "mosquitto")).start(ctx)
}

// newMosquitto sets up one server, which acknowledges from its memory.
func newMosquitto(s setup, program string) *forwarder {
	f := &forwarder{setup: s, whole: func(context.Context) (int, error) { return 0, nil }}
	f.addrs = f.reserve(1)
	f.add(nil, program, "-c", f.write("mosquitto.conf", `listener %s 127.0.0.1
allow_anonymous true
persistence true
persistence_location %s/
set_tcp_nodelay true
max_inflight_messages 1000
max_queued_messages 1000000
`, portOf(f.addrs[0]), s.dir))
	return f
}

func startNATS(ctx context.Context, s setup, syncInterval string) (_ system, err error) {
	if s.program == "" {
		if s.program, err = peer.Build(ctx, s.dir); err != nil {
			return nil, err
		}
	}
	f := &forwarder{setup: s}
	f.addrs = f.reserve(nodes)
	clients, routes, monitors := f.reserve(nodes), f.reserve(nodes), f.reserve(nodes)
	for i := range nodes {
		f.add(nil, s.program, "--config", f.write(fmt.Sprintf("nats%d.conf", i), `server_name: node%d
listen: %s
http: %s
max_payload: 4MB
jetstream { store_dir: "%s/nats%[1]d", sync_interval: %[5]q }
cluster { name: bench, listen: %s, routes: [nats://%s] }
mqtt { listen: %s, stream_replicas: 3 }
`, i, clients[i], monitors[i], s.dir, syncInterval, routes[i], strings.Join(routes, ", nats://"), f.addrs[i]))
	}
	f.whole = func(ctx context.Context) (int, error) { return natsLeader(ctx, monitors) }
	return f.start(ctx)
}

// natsLeader returns that of the stream which holds the messages, once every server is healthy.
func natsLeader(ctx context.Context, monitors []string) (int, error) {
	var report struct {
		Accounts []struct {
			Streams []struct {
				Name    string
				Cluster struct{ Leader string }
			} `json:"stream_detail"`
		} `json:"account_details"`
	}
	for _, monitor := range monitors {
		if err := cmp.Or(getJSON(ctx, monitor, "healthz", new(any)), getJSON(ctx, monitor, "jsz?streams=true", &report)); err != nil {
			return 0, err
		}
	}
	for _, account := range report.Accounts {
		for _, stream := range account.Streams {
			if stream.Name == "$MQTT_msgs" {
				return nodeIn(stream.Cluster.Leader)
			}
		}
	}
	return 0, errors.New("NATS has no stream for MQTT")
}

func getJSON(ctx context.Context, addr, path string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/"+path, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", path, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(into)
}

var nodeName = regexp.MustCompile(`node(\d)`)

// nodeIn returns the first node that a text names.
func nodeIn(text string) (int, error) {
	name := nodeName.FindStringSubmatch(text)
	if name == nil {
		return 0, fmt.Errorf("no leader is named in %q", text)
	}
	return int(name[1][0] - '0'), nil
}

// startRabbitMQ keeps each subscriber's messages in a quorum queue. Erlang must be beside its program, or on the path.
func startRabbitMQ(ctx context.Context, s setup) (system, error) {
	server, err := exec.LookPath(cmp.Or(s.program, "rabbitmq-server"))
	if err != nil {
		return nil, err
	}
	f, bin := &forwarder{setup: s}, filepath.Dir(server)
	f.addrs = f.reserve(nodes)
	links, mapper := f.reserve(nodes), f.reserve(1)[0]
	f.write(".erlang.cookie", "bench")
	env := []string{
		"HOME=" + s.dir, "PATH=" + bin + ":" + os.Getenv("PATH"), "ERL_EPMD_PORT=" + portOf(mapper), "RUNNING_UNDER_SYSTEMD=true",
		"RABBITMQ_ENABLED_PLUGINS_FILE=" + f.write("plugins", "[rabbitmq_mqtt].\n"), "RABBITMQ_MNESIA_BASE=" + s.dir, "RABBITMQ_LOG_BASE=" + s.dir,
		"RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=-start_epmd false -kernel inet_dist_use_interface {127,0,0,1}",
	}
	for i := range nodes {
		host, port, _ := net.SplitHostPort(f.addrs[i])
		configuration := f.write(fmt.Sprintf("rabbit%d.conf", i), `listeners.tcp = none
mqtt.listeners.tcp.default = %s:%s
mqtt.durable_queue_type = quorum
mqtt.prefetch = 1000
cluster_formation.peer_discovery_backend = classic_config
cluster_formation.classic_config.nodes.1 = node0@localhost
cluster_formation.classic_config.nodes.2 = node1@localhost
cluster_formation.classic_config.nodes.3 = node2@localhost
`, host, port)
		own := []string{fmt.Sprintf("RABBITMQ_NODENAME=node%d@localhost", i), "RABBITMQ_DIST_PORT=" + portOf(links[i]), "RABBITMQ_CONFIG_FILE=" + configuration}
		f.add(append(own, env...), server)
	}
	f.add(env, "sh", "-c", "exec epmd -address 127.0.0.1")
	f.whole = func(ctx context.Context) (int, error) {
		list := exec.CommandContext(ctx, filepath.Join(bin, "rabbitmqctl"), "-n", "node0@localhost", "-s", "list_queues", "leader", "online")
		list.Env = append(os.Environ(), env...)
		out, err := list.CombinedOutput()
		if err != nil || strings.Count(string(out), "@") != 1+nodes {
			return 0, fmt.Errorf("the quorum queue is not on every node: %s", out)
		}
		return nodeIn(string(out))
	}
	return f.start(ctx)
}
