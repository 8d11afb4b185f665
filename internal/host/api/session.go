package api

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/lang/value"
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
	in       guardedReader
	intake   intake
	gathered []func(*body.Member)
	senders  map[uint64]*value.Type

	// The loop owns these.
	follows   map[uint64]*following
	told      standing
	reviewed  time.Time
	following bool
	// reviewedTurn is read by the pulse too.
	reviewedTurn atomic.Uint64

	mu    sync.Mutex
	room  *sync.Cond
	out   protocol.Buffer
	owed  int
	pulse pulse
}

type following struct {
	body.Subscription
	uncredited int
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
		serveSession(r.Context(), r, life, conn, true)
	}
	return nil, nil
}

// serveSession returns when the connection, the credential or the member's life ends.
func serveSession(ctx context.Context, r *Request, life *host.Life, conn net.Conn, roaming bool) {
	ctx, cancel := r.Grant.While(ctx)
	s := &session{
		roaming: roaming, grant: r.Grant, life: life, ctx: ctx, wake: make(chan struct{}, 1),
		intake: r.intake, in: guardedReader{Reader: conn, cut: cancel},
		senders: map[uint64]*value.Type{}, follows: map[uint64]*following{},
	}
	s.room = sync.NewCond(&s.mu)
	s.mu.Lock()
	s.pulse = newPulse(s.beat)
	s.mu.Unlock()
	defer s.pulse.timer.Stop()
	life.Do(s.review)
	var running sync.WaitGroup
	running.Go(func() { s.write(conn); cancel() })
	running.Go(func() { s.read(); cancel() })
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
	var spare protocol.Buffer
	changed := s.grant.Body.Changed()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-changed:
			changed = s.grant.Body.Changed()
			s.life.Do(s.review)
		case <-s.wake:
			s.mu.Lock()
			s.pulse.speak(&s.out, s.owed > 0, s.grant.Body.Host().Slack())
			s.out, spare = spare, s.out
			s.room.Broadcast()
			s.mu.Unlock()
			if spare.Flush(conn) != nil {
				return
			}
		}
	}
}

// read hands the loop everything that arrived together as one piece of work.
func (s *session) read() {
	frames := bufio.NewReaderSize(&s.in, 32<<10)
	defer s.handOver() // or a large frame's turn might never end
	for {
		frame, done, err := s.readFrame(frames)
		if err != nil || s.take(frame, done) != nil {
			return
		}
		if len(s.gathered) < maxGathered && protocol.FrameWaiting(frames) {
			continue
		}
		s.handOver()
		if !s.awaitRoom() {
			return
		}
	}
}

func (s *session) handOver() {
	if work := s.gathered; len(work) > 0 {
		s.gathered = nil
		s.owe(len(work) * batchWeight)
		s.life.Do(func(m *body.Member) {
			for _, f := range work {
				f(m)
			}
			s.reviewIfDue(m)
			s.owe(-len(work) * batchWeight)
		})
	}
}

// readFrame owes for a frame from its first byte on, since the client of a long upload is waiting.
// A large one waits for its turn, which lasts until done is called.
func (s *session) readFrame(frames *bufio.Reader) (frame protocol.Frame, done func(), err error) {
	size, err := protocol.FrameSize(frames)
	if err != nil {
		return frame, nil, err
	}
	if !protocol.FrameWaiting(frames) {
		s.owe(1)
		defer s.owe(-1)
	}
	done = func() {}
	if size > protocol.LargeBytes {
		if done, err = s.intake.awaitFrame(s.ctx, size, s.life.Done()); err != nil {
			return frame, nil, err
		}
	}
	s.in.hasTurn = size > protocol.LargeBytes
	frame, err = protocol.ReadFrame(frames)
	if s.in.hasTurn = false; err != nil {
		done()
	}
	return frame, done, err
}

func (s *session) owe(weight int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owed == 0 {
		s.pulse.asked()
	}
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
