package stream

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/loop"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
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
	maxTypes    = 4096
)

// session is the host's end of one stream connection. It keeps nothing that a client would miss
// on another host.
type session struct {
	log       shield.Log
	grant     access.Grant
	memberRun *host.MemberRun
	ctx       context.Context
	conn      net.Conn
	// cork is nil if conn cannot be written without waiting. wake has flush called.
	cork *nonblock.Cork
	wake func()
	// roaming is set if the client can dial other members, and so is told of them.
	roaming bool
	// wanted, unless nil, says whether the HTTP request that the session serves is still wanted.
	wanted func() bool
	number uint32
	source *source

	// The reader owns these. task is nil unless it runs on the process's loop.
	task     *loop.Task
	in       guardedReader
	intake   Intake
	gathered []request
	// omitted is what the next large frame leaves out.
	omitted protocol.Stump
	// caller is that of what has arrived since then, unless the host has been away.
	caller *body.Caller
	since  time.Duration
	// types holds those that the client has named, by graph.TypeTag.
	types map[uint32]*value.Type

	// The loop owns these.
	follows map[uint64]*following
	// stumps are for the first Hello.
	stumps    []protocol.Stump
	told      standing
	reviewed  time.Time
	following bool
	// reviewedTurn is read by the pulse too.
	reviewedTurn atomic.Uint64

	mu        sync.Mutex
	room      *sync.Cond
	out       protocol.Buffer
	owed      int
	heartbeat heartbeat
	// stirred is set by emit, and writing while somebody is writing what was taken from out.
	stirred, writing bool
	taken            protocol.Buffer
}

type following struct {
	body.Subscription
	uncredited int
	// stump is what the client has of the first chunk.
	stump protocol.Stump
	// admitting is the last View in which the credential was found good for it.
	admitting *view.View
}

// Serve returns when the connection, the credential or the member's life ends.
func Serve(ctx context.Context, grant access.Grant, in Intake, memberRun *host.MemberRun, conn net.Conn, wanted func() bool) {
	ctx, cancel := grant.While(ctx)
	s := &session{
		roaming: wanted == nil, wanted: wanted, grant: grant, memberRun: memberRun, ctx: ctx, conn: conn, cork: nonblock.CorkOf(conn),
		intake: in, log: grant.Body.Logger().Error, in: guardedReader{Reader: conn, cut: cancel},
		number: connections.Add(1), types: map[uint32]*value.Type{}, follows: map[uint64]*following{},
	}
	s.room = sync.NewCond(&s.mu)
	s.source = in.source(grant, cancel)
	s.stumps = in.uploads.stumps(s.source.client)
	defer in.uploads.end(s.source)
	process := grant.Body.Loop()
	s.wake = process.NewJob(s.flush, nil).Wake
	beat := process.NewJob(s.beat, nil)
	s.mu.Lock()
	s.heartbeat = newHeartbeat(beat.WakeAfter)
	s.mu.Unlock()
	defer beat.StopTimer()
	changed := grant.Body.Changed()
	memberRun.Do(s.review)
	var running sync.WaitGroup
	running.Go(func() { process.Serve(conn, s.read); cancel() })
	for ctx.Err() == nil {
		select {
		case <-changed:
			changed = grant.Body.Changed()
			memberRun.Do(s.review)
		case <-ctx.Done():
		case <-memberRun.Done():
			cancel()
		}
	}
	_ = conn.SetDeadline(time.Now())
	s.mu.Lock()
	s.room.Broadcast()
	s.mu.Unlock()
	running.Wait()
	memberRun.Do(func(*body.Member) {
		for _, f := range s.follows {
			f.Close()
		}
	})
}

// request is a wave to send, or else other work for the Body's loop.
type request struct {
	wave  body.Wave
	run   *run
	other func(*body.Member)
}

func (s *session) gather(work func(*body.Member)) {
	s.gathered = append(s.gathered, request{other: work})
}

// read hands the loop everything that arrived together as one piece of work.
func (s *session) read(task *loop.Task) {
	s.task = task
	in := bufio.NewReaderSize(&s.in, 32<<10)
	var frames []protocol.Frame
	for s.awaitRoom() {
		var done func()
		var err error
		frames, done, err = s.readFrames(frames[:0], in)
		s.gathered = make([]request, 0, len(frames))
		if s.caller == nil || s.since < s.grant.Body.Host().AwakeSince() {
			s.since, s.caller = s.grant.Arrival(s.ctx), s.callerNow()
		}
		for i := 0; i < len(frames) && err == nil; i++ {
			err = s.shielded(func() error { return s.take(frames[i], done) })
		}
		clear(frames)
		if s.handOver(); err != nil {
			return
		}
	}
}

// shielded does work on what the client has sent.
func (s *session) shielded(work func() error) error { return shield.Logged(s.log, work) }

// callerNow stands for the client of what has just been read.
func (s *session) callerNow() *body.Caller {
	own := s.grant.Caller(s.ctx)
	return s.grant.CallerUntil(func() bool { return s.abandoned() || own.Gone() })
}

func (s *session) abandoned() bool { return s.wanted != nil && !s.wanted() }

func (s *session) handOver() {
	work := s.gathered
	if s.gathered = nil; len(work) == 0 {
		return
	}
	s.owe(len(work) * batchWeight)
	s.memberRun.Do(func(m *body.Member) {
		for i := range work {
			if r := &work[i]; r.other != nil {
				r.other(m)
			} else {
				m.Send(r.wave, r.run.answered)
			}
		}
		s.reviewIfDue(m)
		s.owe(-len(work) * batchWeight)
	})
}

// readFrames owes for a frame from its first byte on, since the client of a long upload is waiting.
// A large one comes alone and waits for its turn, which lasts until done is called.
func (s *session) readFrames(frames []protocol.Frame, in *bufio.Reader) (_ []protocol.Frame, done func(), err error) {
	size, err := protocol.FrameSize(in)
	if err != nil {
		return frames, nil, err
	}
	if !protocol.FrameWaiting(in) {
		s.owe(1)
		defer s.owe(-1)
	}
	if size > protocol.LargeBytes {
		frame, done, err := s.readLarge(in, size)
		return append(frames, frame), done, err
	}
	frames, err = protocol.ReadFrames(frames, in)
	return frames, func() {}, err
}

func (s *session) awaitTurn(size int) (done func(), err error) {
	s.task.Aside(func() { done, err = s.intake.awaitFrame(s.ctx, size, s.memberRun.Done()) })
	return done, err
}

func (s *session) owe(weight int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owed == 0 {
		s.heartbeat.asked()
	}
	if s.owed += weight; weight < 0 {
		s.room.Broadcast()
	}
}

func (s *session) awaitRoom() bool {
	full := func() bool { return (s.owed > maxOwedBytes || s.out.Len() > maxOwedBytes) && s.ctx.Err() == nil }
	s.mu.Lock()
	wait := full()
	s.mu.Unlock()
	if wait {
		s.task.Aside(func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			for full() {
				s.room.Wait()
			}
		})
	}
	return s.ctx.Err() == nil
}
