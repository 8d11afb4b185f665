package hosts

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// System is a Cluster as a lab.System. Each program gets a Body of its own on all the hosts.
type System struct {
	*Cluster
	// via names the host that clients start at, or is empty if they follow the leader.
	via     string
	random  *rand.Rand
	deploys atomic.Int64
	// ReadersApart gives the receivers a client of their own, which no send keeps busy.
	ReadersApart bool
	// AsJSON has values sent and received one at a time, as text.
	AsJSON bool
}

// NewSystem prepares count hosts with the profiles of `bodyline up`. Those with a display also
// offer the custom capabilities, if shape needs them.
func NewSystem(cluster *Cluster, count int, shape workload.Shape, via string, seed uint64) (*System, error) {
	for _, offers := range Profiles(count) {
		if shape == workload.Custom && slices.Contains(offers, "display") {
			offers = append(offers, workload.CustomCapabilities...)
		}
		if _, err := cluster.NewHost("", offers...); err != nil {
			return nil, err
		}
	}
	s := &System{Cluster: cluster, via: via, random: rand.New(rand.NewPCG(seed, 0x6c6f7373))}
	if via != "" && s.host(via) == nil {
		return nil, fmt.Errorf("there is no host named %q: they are host1 to host%d", via, count)
	}
	return s, nil
}

func (s *System) host(name string) *Host {
	for _, h := range s.Hosts() {
		if h.Name == name {
			return h
		}
	}
	return nil
}

// DeploysAtOnce is how many calls of Deploy may overlap, once the first has returned.
func (s *System) DeploysAtOnce() int { return runtime.GOMAXPROCS(0) }

// Deploy implements lab.System.
func (s *System) Deploy(ctx context.Context, program *workload.Program, checker *history.Checker) (lab.Session, error) {
	// Founders take turns, so that the first leaders are not all on one host.
	members := s.Hosts()
	founder := (s.deploys.Add(1) - 1) % 3
	members[0], members[founder] = members[founder], members[0]
	body, err := s.Found(ctx, members, checker)
	if err != nil {
		return nil, err
	}
	if err := body.Deploy(ctx, program.Source()); err != nil {
		return nil, err
	}
	if _, err := body.Settle(ctx); err != nil {
		return nil, err
	}
	options := bodyline.Options{Dir: members[0].Dir, PreferLeader: true}
	if s.via != "" {
		options = bodyline.Options{Dir: s.host(s.via).Dir}
	}
	client, err := body.Connect(options)
	var session lab.Session = Session{client}
	if err == nil && s.ReadersApart {
		var readers *bodyline.Client
		readers, err = body.Connect(options)
		session = apart{Session{client}, Session{readers}}
	}
	if s.AsJSON {
		session = struct{ lab.Session }{session} // which hides Waves
	}
	return session, err
}

// apart is a Session whose receivers have another.
type apart struct {
	Session
	readers Session
}

func (a apart) Receive(ctx context.Context, output string, got func(lab.Delivery)) error {
	return a.readers.Receive(ctx, output, got)
}

// Choose implements lab.System. If no host fits, it restarts hosts, unmeasured, until one does.
func (s *System) Choose(ctx context.Context, leader bool) (string, error) {
	for attempt := range 30 {
		status, err := s.Bodies()[0].Settle(ctx)
		if err != nil {
			return "", err
		}
		working := slices.Compact(slices.Sorted(maps.Values(status.Placement)))
		fitting := slices.DeleteFunc(slices.Clone(working), func(name string) bool { return (name == status.Leader) != leader })
		if len(fitting) > 0 {
			return fitting[s.random.IntN(len(fitting))], nil
		}
		// Moving the lead is usually enough. Among many hosts, the work may have to move too.
		moved := status.Leader
		if attempt >= 3 && len(working) > 0 && attempt%3 != 0 {
			moved = working[s.random.IntN(len(working))]
		}
		if err := errors.Join(s.Lose(moved, lab.Term), s.Restore(ctx, moved)); err != nil {
			return "", err
		}
	}
	return "", fmt.Errorf("found no host that runs components, with leader = %v", leader)
}

// Lose implements lab.System.
func (s *System) Lose(name string, how lab.Loss) error {
	signal, ok := map[lab.Loss]syscall.Signal{lab.Kill: syscall.SIGKILL, lab.Pause: syscall.SIGSTOP, lab.Term: syscall.SIGTERM}[how]
	if !ok {
		return fmt.Errorf("no way to lose a host is called %q", how)
	}
	s.host(name).Signal(signal)
	return nil
}

// Restore implements lab.System.
func (s *System) Restore(ctx context.Context, names ...string) error {
	for _, name := range names {
		if err := s.host(name).Revive(ctx); err != nil {
			return err
		}
	}
	for _, body := range s.Bodies() {
		if _, err := body.Settle(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Replans implements lab.System.
func (s *System) Replans(ctx context.Context) (total uint64, err error) {
	for _, body := range s.Bodies() {
		status, err := body.Settle(ctx)
		if err != nil {
			return 0, err
		}
		total += status.Epoch
	}
	return total, nil
}

// Session is the public client as a lab.Session.
type Session struct{ Client *bodyline.Client }

// Sender implements lab.Session.
func (s Session) Sender(ctx context.Context, input string, told func(int64, history.Outcome)) (func([]byte), error) {
	sender, err := s.Client.Sender(ctx, input, bodyline.SenderOptions{
		RefuseWhenFull: true,
		OnOutcome:      func(o bodyline.Outcome) { told(int64(o.N), history.Outcome(o.Outcome)) },
	})
	if err != nil {
		return nil, err
	}
	return func(json []byte) { sender.SendJSON(json) }, nil
}

// Receive implements lab.Session.
func (s Session) Receive(ctx context.Context, output string, got func(lab.Delivery)) error {
	_, err := s.Client.Receiver(ctx, output, bodyline.ReceiverOptions{Handle: func(d bodyline.Delivery) { got(Delivery(d)) }})
	return err
}

// Delivery converts the client's form of a delivery.
func Delivery(d bodyline.Delivery) lab.Delivery {
	return lab.Delivery{Seq: d.Seq, Epoch: d.Epoch, Host: d.Host, Value: d.Value}
}
