package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/hearthnet/bodyline/internal/lab"
)

// streamBytes keeps a long run from filling the disk. It is several times any backlog.
const streamBytes = 512 << 20

var errUnsettled = errors.New("the cluster is not whole")

// stream is one hop of one program.
type stream struct {
	jetstream.Stream
	name string
	hop  int
}

// persist repeats an attempt for as long as several elections take.
func persist(ctx context.Context, attempt func(context.Context) error) (err error) {
	lab.Await(ctx, time.Minute, func() bool {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		err = attempt(ctx)
		return err == nil
	})
	return err
}

// connect returns a hop's connection. It leaves a silent server before any election can end.
func (s *System) connect(ctx context.Context, hop int) (*nats.Conn, error) {
	if hop < len(s.conns) {
		return s.conns[hop], nil
	}
	var urls []string
	for i := range replicas {
		urls = append(urls, s.home(hop+i).clients)
	}
	var conn *nats.Conn
	err := persist(ctx, func(context.Context) (err error) {
		conn, err = nats.Connect(strings.Join(urls, ","), nats.DontRandomize(), nats.PingInterval(time.Second),
			nats.MaxReconnects(-1), nats.ReconnectWait(probeInterval), nats.ReconnectBufSize(-1), nats.Timeout(time.Second),
			nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {})) // writers repeat, and readers fetch
		return err
	})
	if err == nil {
		s.conns = append(s.conns, conn)
	}
	return conn, err
}

// open makes a stream for a hop, and its two ends.
func (s *System) open(ctx context.Context, hop int, layout Layout) (*writer, *reader, error) {
	conn, err := s.connect(ctx, hop)
	if err != nil {
		return nil, nil, err
	}
	api, err := jetstream.New(conn)
	if err != nil {
		return nil, nil, err
	}
	name := fmt.Sprintf("hop%d", len(s.streams))
	r := &reader{messages: make(chan *nats.Msg, 4*burstMessages)}
	if err := persist(ctx, func(ctx context.Context) (err error) {
		r.stream, err = api.CreateStream(ctx, jetstream.StreamConfig{
			Name: name, Subjects: []string{"in." + name}, Storage: jetstream.FileStorage, Replicas: replicas,
			MaxBytes: streamBytes, AllowBatchPublish: true, RePublish: &jetstream.RePublish{Source: "in." + name, Destination: "out." + name},
		})
		return err
	}); err != nil {
		return nil, nil, fmt.Errorf("making stream %s: %w", name, err)
	}
	s.streams = append(s.streams, stream{r.stream, name, hop})
	if _, err := conn.ChanSubscribe("out."+name, r.messages); err != nil {
		return nil, nil, err
	}
	w, err := newWriter(conn, name, layout)
	return w, r, err
}

// leader names the stream's leader, once every replica is current.
func (s stream) leader(ctx context.Context) (string, error) {
	info, err := s.Info(ctx)
	if err != nil {
		return "", err
	}
	behind := func(replica *jetstream.PeerInfo) bool { return !replica.Current }
	if c := info.Cluster; c == nil || c.Leader == "" || len(c.Replicas) < replicas-1 || slices.ContainsFunc(c.Replicas, behind) {
		return "", errUnsettled
	}
	return info.Cluster.Leader, nil
}

// settle brings the leader of each stream and its hop's connection together on the hop's home, so
// that no message takes a detour. It counts the leaders that it found elsewhere.
func (s *System) settle(ctx context.Context, streams []stream) (moved uint64, err error) {
	for _, stream := range streams {
		conn, home, away := s.conns[stream.hop], s.home(stream.hop).name, uint64(0)
		if err := persist(ctx, func(ctx context.Context) error {
			leader, err := stream.leader(ctx)
			switch {
			case err != nil:
				return err
			case leader != home:
				away = 1
				_, err = conn.RequestWithContext(ctx, "$JS.API.STREAM.LEADER.STEPDOWN."+stream.name,
					fmt.Appendf(nil, `{"placement":{"preferred":%q}}`, home))
			case conn.ConnectedServerName() != home:
				err = conn.ForceReconnect() // to the next server in turn
			default:
				return nil
			}
			return errors.Join(errUnsettled, err, lab.Sleep(ctx, probeInterval))
		}); err != nil {
			return moved, fmt.Errorf("settling stream %s: %w", stream.name, err)
		}
		moved += away
	}
	return moved, nil
}
