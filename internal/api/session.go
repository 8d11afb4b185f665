package api

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/body"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/protocol"
	"github.com/hearthnet/bodyline/internal/shape"
	"github.com/hearthnet/bodyline/internal/transport"
	"github.com/hearthnet/bodyline/internal/value"
)

const (
	// maxOwedBytes bounds a session's unanswered requests, and again its unwritten answers. Past
	// it the session stops reading, which the client feels through TCP.
	maxOwedBytes = 16 << 20
	// maxUnwrittenBytes bounds the values that wait for a client, however many streams it follows.
	maxUnwrittenBytes = 4 * maxOwedBytes
	// batchWeight and callWeight stand for the bookkeeping of one request.
	batchWeight = 512
	callWeight  = 16 << 10
	maxFollows  = 2 * shape.MaxComponents
	maxSenders  = 4096
	// maxGathered bounds the requests handed to the loop at once.
	maxGathered = 1024
)

// session is the host's end of one stream connection. It keeps nothing that a client would miss
// on another host.
type session struct {
	grant Grant
	life  *host.Life
	ctx   context.Context
	wake  chan struct{}
	// roaming is set if the client can dial other members, and so is told of them.
	roaming bool

	// The reading goroutine owns these.
	gathered []func(*body.Member)
	senders  map[uint64]*value.Type

	// The loop owns these.
	follows map[uint64]*following
	told    standing

	mu   sync.Mutex
	room *sync.Cond
	out  protocol.Buffer
	owed int
	// beating is set while a beat waits for the loop.
	beating bool
}

type following struct {
	body.Subscription
	uncredited int
}

// standing is what a Hello is made from.
type standing struct {
	height   uint64
	leader   ledger.MemberID
	majority bool
	reason   string
	gap      time.Duration
}

func upgrade(r *Request) (any, error) {
	if r.Header.Get("Upgrade") != protocol.Upgrade {
		return nil, protocol.Errorf(body.Rejected, "this host speaks the stream protocol %s", protocol.Upgrade)
	}
	if r.Grant.Role == "" {
		return nil, errRemoved
	}
	life, err := alive(r.Context(), r.Body)
	if err != nil {
		return nil, err
	}
	conn, buffered, err := http.NewResponseController(r.Writer).Hijack()
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if buffered.Reader.Buffered() > 0 {
		return nil, nil // A client speaks only after the hello.
	}
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol.Upgrade+"\r\n\r\n"); err == nil {
		serveSession(r.Context(), r.Grant, life, conn, true)
	}
	return nil, nil
}

// serveSession returns when the connection, the credential or the member's life ends.
func serveSession(ctx context.Context, grant Grant, life *host.Life, conn net.Conn, roaming bool) {
	ctx, cancel := grant.While(ctx)
	s := &session{
		roaming: roaming, grant: grant, life: life, ctx: ctx, wake: make(chan struct{}, 1),
		senders: map[uint64]*value.Type{}, follows: map[uint64]*following{},
	}
	s.room = sync.NewCond(&s.mu)
	life.Do(s.beat)
	var running sync.WaitGroup
	running.Go(func() { s.write(conn); cancel() })
	running.Go(func() { s.read(conn); cancel() })
	select {
	case <-ctx.Done():
	case <-life.Done():
		cancel()
	}
	_ = conn.SetDeadline(time.Now())
	s.mu.Lock()
	s.room.Broadcast()
	s.mu.Unlock()
	running.Wait()
	life.Do(func(*body.Member) {
		for _, f := range s.follows {
			f.Close()
		}
	})
}

// emit adds frames to the next write, and takes settled off what is owed.
func (s *session) emit(settled int, add func(*protocol.Buffer)) {
	s.mu.Lock()
	add(&s.out)
	s.owed -= settled
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *session) write(conn net.Conn) {
	beat := time.NewTimer(transport.UntilBeat(protocol.BeatInterval))
	defer beat.Stop()
	var spare protocol.Buffer
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-beat.C:
			beat.Reset(transport.UntilBeat(protocol.BeatInterval))
			s.requestBeat()
		case <-s.wake:
			s.mu.Lock()
			s.out, spare = spare, s.out
			s.room.Broadcast()
			s.mu.Unlock()
			if spare.Flush(conn) != nil {
				return
			}
		}
	}
}

// requestBeat goes through the loop, so that a client leaves a host whose loop is stuck.
func (s *session) requestBeat() {
	s.mu.Lock()
	waiting := s.beating
	s.beating = true
	s.mu.Unlock()
	if !waiting {
		s.life.Do(s.beat)
	}
}

func (s *session) beat(m *body.Member) {
	status := m.Status()
	now := standing{status.View.Height, status.Leader, status.Majority, status.Reason, s.grant.Body.Host().WaveGap()}
	s.emit(0, func(out *protocol.Buffer) {
		s.beating = false
		switch {
		case now != s.told:
			out.JSON(protocol.KindHello, 0, s.hello(status))
		case status.Majority:
			out.Numbers(protocol.KindBeat, 1)
		default:
			out.Numbers(protocol.KindBeat, 0)
		}
	})
	s.told = now
}

func (s *session) hello(status body.Status) protocol.Hello {
	view := status.View
	hello := protocol.Hello{
		Body: view.Body, Host: nameOf(view, status.Self.Member), Leader: nameOf(view, status.Leader),
		Majority: status.Majority, Reason: status.Reason, Gap: s.grant.Body.Host().WaveGap(),
	}
	if s.roaming {
		hello.Members = protocol.Contacts(view)
	}
	return hello
}

// read hands the loop everything that arrived together as one piece of work.
func (s *session) read(conn net.Conn) {
	frames := bufio.NewReaderSize(conn, 32<<10)
	for {
		frame, err := protocol.ReadFrame(frames)
		if err != nil || s.take(frame) != nil {
			return
		}
		if len(s.gathered) < maxGathered && protocol.FrameWaiting(frames) {
			continue
		}
		if work := s.gathered; len(work) > 0 {
			s.gathered = nil
			s.owe(len(work) * batchWeight)
			s.life.Do(func(m *body.Member) {
				for _, f := range work {
					f(m)
				}
				s.owe(-len(work) * batchWeight)
			})
		}
		if !s.awaitRoom() {
			return
		}
	}
}

func (s *session) owe(weight int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owed += weight; weight < 0 {
		s.room.Broadcast()
	}
}

func (s *session) awaitRoom() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for (s.owed > maxOwedBytes || s.out.Len() > maxOwedBytes) && s.ctx.Err() == nil {
		s.room.Wait()
	}
	return s.ctx.Err() == nil
}
