// Package peer runs the lab's generated programs on NATS JetStream, as a lab.System: three server
// processes, three replicas of every stream, and a sync before every acknowledgement.
//
// A value passes through a series of streams, called hops. The steps between them run in this process.
package peer

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"

	"github.com/nats-io/nats.go"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

const replicas = 3

// Options say where and how the peer runs.
type Options struct {
	// Binary is nats-server, and Dir an empty folder for the servers and their logs.
	Binary, Dir string
	Layout      Layout
	// Home delays the links between servers and their syncs. It needs strace.
	Home bool
	// Procs is each server's GOMAXPROCS, or zero for Go's choice.
	Procs int
}

// System is a JetStream cluster. Its methods are for one goroutine.
type System struct {
	options Options
	servers []*server
	relays  []net.Listener
	// conns has a connection for each hop, which all programs share.
	conns    []*nats.Conn
	streams  []stream
	checkers []*history.Checker
	replans  uint64

	running context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
}

// Start runs the servers. The caller must Close the System.
func Start(options Options) (*System, error) {
	s := &System{options: options, servers: newServers(options.Dir)}
	s.running, s.stop = context.WithCancel(context.Background())
	if err := s.start(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *System) start() error {
	for i := 0; s.options.Home && i < replicas; i++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		s.relays, s.servers[i].door = append(s.relays, listener), listener.Addr().String()
		go relay(listener, s.servers[i].route)
	}
	for _, server := range s.servers {
		if err := server.start(s.options, s.servers); err != nil {
			return fmt.Errorf("starting %s: %w", server.name, err)
		}
	}
	return nil
}

// Close ends every step, connection and process.
func (s *System) Close() {
	s.stop()
	s.workers.Wait()
	for _, conn := range s.conns {
		conn.Close()
	}
	for _, server := range s.servers {
		server.kill()
	}
	for _, listener := range s.relays {
		listener.Close()
	}
}

// Deploy implements lab.System.
func (s *System) Deploy(ctx context.Context, program *workload.Program, checker *history.Checker) (lab.Session, error) {
	p, err := newPipeline(program, s.options.Layout)
	if err != nil {
		return nil, err
	}
	s.checkers = append(s.checkers, checker)
	for _, server := range s.servers {
		checker.Offers(server.name, program.Capabilities()...)
	}
	var readers []*reader
	for hop := range p.layout.Hops {
		w, r, err := s.open(ctx, hop, p.layout)
		if err != nil {
			return nil, err
		}
		p.writers, readers = append(p.writers, w), append(readers, r)
	}
	for hop, w := range p.writers {
		saved := p.saved
		if hop > 0 {
			saved = nil
		}
		readers[hop].handle = p.handler(hop)
		s.workers.Go(func() { w.run(s.running, saved) })
		s.workers.Go(func() { readers[hop].run(s.running, w.stored.Load) })
	}
	_, err = s.settle(ctx, s.streams[len(s.streams)-p.layout.Hops:])
	return p, err
}

// Servers implements lab.System.
func (s *System) Servers() (servers []lab.Server) {
	for _, server := range s.servers {
		if server.lost == "" {
			servers = append(servers, lab.Server{Name: server.name, Pid: server.process.Pid})
		}
	}
	return servers
}

// Choose implements lab.System. The leader is the first hop's, and the other server leads the second.
func (s *System) Choose(ctx context.Context, leader bool) (string, error) {
	_, err := s.Replans(ctx)
	if leader {
		return s.home(0).name, err
	}
	return s.home(1).name, err
}

// Lose implements lab.System.
func (s *System) Lose(name string, how lab.Loss) error { return s.server(name).lose(how) }

// Restore implements lab.System.
func (s *System) Restore(ctx context.Context, names ...string) (err error) {
	for i := 0; err == nil && i < len(names); i++ {
		err = s.server(names[i]).revive(ctx, s.options, s.servers)
	}
	for i := 0; err == nil && i < len(s.streams); i++ {
		err = persist(ctx, func(ctx context.Context) error {
			_, err := s.streams[i].leader(ctx)
			return err
		})
	}
	return err
}

// Replans implements lab.System. It counts the streams whose leader has moved, and moves each back.
func (s *System) Replans(ctx context.Context) (uint64, error) {
	moved, err := s.settle(ctx, s.streams)
	s.replans += moved
	return s.replans, err
}

// Sound reports whether the checkers found nothing wrong but slow recovery. Recovering within
// five seconds is Bodyline's promise, and not one that NATS makes.
func (s *System) Sound() bool {
	return !slices.ContainsFunc(s.checkers, func(c *history.Checker) bool {
		return slices.ContainsFunc(c.Summary().First, func(v history.Violation) bool { return v.Rule != history.SlowRecovery })
	})
}

func (s *System) server(name string) *server {
	return s.servers[slices.IndexFunc(s.servers, func(s *server) bool { return s.name == name })]
}

// home is the server that should lead a hop's streams, and hold its connection.
func (s *System) home(hop int) *server { return s.servers[hop%replicas] }
