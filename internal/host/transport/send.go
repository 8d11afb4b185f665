package transport

import "github.com/hearthnet/bodyline/internal/x"
import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/liveness"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// readyBytes bounds the small messages that are framed at once, ahead of all that waits.
	readyBytes = 128 << 10
	// writeBytes is the size up to which a write is filled with waiting pieces.
	writeBytes = 64 << 10
	// On a crowded machine, a flush makes up to crowdedWrites itself.
	crowdedWrites = 16
	// Past roomyBytes, a backlog takes no more memory than it counts for.
	roomyBytes = 1 << 20
	// messageOverhead is charged for each message on top of its size, so that tiny ones count.
	messageOverhead = 64
)

// outbox is what a session has yet to write. session.mu guards it.
//
// A small message is framed straight into ready. A large one, and whatever follows it in its
// lane, waits there; the lanes take turns to add a piece to each write.
type outbox struct {
	ready []byte
	turns []*lane
	// writing is set while some goroutine is the session's writer.
	writing bool
	// work is set while ready has a message.
	work bool
	// recordBytes is the most that is encrypted at once. It never changes.
	recordBytes int
}

// lane holds what a channel has yet to write in one wire.Lane.
type lane struct {
	channel *Channel
	kind    byte
	// Of the oldest message, written bytes have gone.
	queue   [][]byte
	written int
}

// Round gathers sends, so that each peer gets one write for all of them.
// It belongs to one goroutine, and its zero value is ready for use.
type Round struct{ sessions []*session }

// Send queues a message until the next Flush at the latest, and gives it to wire.GiveBack once it is framed.
// It never blocks. If the channel is down, or goes down, the message may be lost.
func (r *Round) Send(c *Channel, message []byte, lane wire.Lane) {
	if lane == wire.Ordinary {
		c.session.socket.ordinaryBytes.Add(int64(len(message)))
	}
	c.session.enqueue(c, lane, message)
	r.add(c.session)
}

// Unsent returns the bytes that wait in a lane for the socket to take them.
func (c *Channel) Unsent(lane wire.Lane) (bytes int) {
	c.session.mu.Lock()
	defer c.session.mu.Unlock()
	for _, message := range c.lanes[lane].queue {
		bytes += len(message)
	}
	return max(0, bytes-c.lanes[lane].written)
}

func (r *Round) add(s *session) {
	if !slices.Contains(r.sessions, s) {
		r.sessions = append(r.sessions, s)
	}
}

// Flush writes what was sent, without blocking.
func (r *Round) Flush() {
	for _, s := range r.sessions {
		s.flush()
	}
	clear(r.sessions)
	r.sessions = r.sessions[:0]
}

func (s *session) enqueue(c *Channel, in wire.Lane, message []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.work = true
	switch l := &c.lanes[in%wire.Control]; {
	case c.down:
	case len(message) > MaxMessageBytes || in == wire.Control && len(message) > maxControlBytes:
		s.announce(c.endpoint)
	case in == wire.Control:
		s.enqueueControl(c, message)
	case len(l.queue) == 0 && len(message) <= pieceBytes && len(s.ready) < readyBytes:
		s.ready, _ = appendPiece(s.opened(), l.kind, c.theirSlot, c.slot, message)
		wire.GiveBack(message)
	default:
		if len(l.queue) == 0 {
			s.turns, l.written = append(s.turns, l), 0
		} else if c.queuedBytes > roomyBytes || len(message) <= pieceBytes {
			message = wire.Tighten(message)
		}
		l.queue = append(l.queue, message)
		c.queuedBytes += len(message) + messageOverhead
		if c.queuedBytes > maxBacklogBytes {
			s.announce(c.endpoint)
		}
	}
}

// opened returns ready, begun with the beat that starts every write.
func (o *outbox) opened() []byte {
	if len(o.ready) == 0 {
		o.ready = appendBeat(wire.Borrow(), liveness.Beat{})
	}
	return o.ready
}

func (o *outbox) empty() bool { return len(o.ready) == 0 && len(o.turns) == 0 }

// take returns the next write, in a borrowed buffer.
func (s *session) take() []byte {
	frames, work := s.opened(), s.work || len(s.turns) > 0
	for len(frames) < writeBytes && len(s.turns) > 0 {
		frames = s.takeTurn(frames)
	}
	at := now()
	appendBeat(frames[:0], s.link.Write(at, work))
	if s.arm(at); s.link.Busy(at) || len(s.turns) > 0 {
		s.host.stir()
	}
	s.ready, s.work = nil, false
	return frames
}

func (o *outbox) takeTurn(frames []byte) []byte {
	l := o.turns[0]
	o.turns[0], o.turns = nil, o.turns[1:]
	if len(l.queue) == 0 { // its channel went down
		return frames
	}
	c := l.channel
	frames, rest := appendPiece(frames, l.kind, c.theirSlot, c.slot, l.queue[0][l.written:])
	piece := len(l.queue[0]) - l.written - len(rest)
	c.queuedBytes -= piece
	if l.written += piece; len(rest) == 0 {
		wire.GiveBack(l.queue[0])
		l.queue[0], l.queue, l.written = nil, l.queue[1:], 0
		c.queuedBytes -= messageOverhead
	}
	if len(l.queue) > 0 {
		o.turns = append(o.turns, l)
	}
	return frames
}

// flush makes one write on the caller's goroutine, which saves waking another. Only if more
// remains, or the kernel would not take it all, does a goroutine start and carry on.
func (s *session) flush() {
	s.mu.Lock()
	if s.writing || s.empty() || s.cause != nil {
		s.mu.Unlock()
		return
	}
	s.writing = true
	frames := s.take()
	s.mu.Unlock()

	for writes := 1; s.write(frames, Wire.TryWrite); writes++ {
		if frames = s.next(); frames == nil {
			return
		} else if !x.I || writes == crowdedWrites || !s.host.config.Loop.Crowded() {
			go s.drain(frames)
			return
		}
	}
	go s.drain(nil)
}

func (s *session) drain(frames []byte) {
	for s.write(frames, Wire.Write) {
		if frames = s.next(); frames == nil {
			return
		}
	}
}

// next gives the writer its next write, or relieves it.
func (s *session) next() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.empty() || s.cause != nil {
		s.writing = false
		return nil
	}
	return s.take()
}

// write encrypts frames and reports whether they, and all before them, have reached the wire.
func (s *session) write(frames []byte, how func(Wire, []byte) (int, error)) (done bool) {
	var err error
	for record := range slices.Chunk(frames, s.recordBytes) {
		_, err = s.tls.Write(record) // An error lasts.
	}
	wire.GiveBack(frames)
	if err == nil {
		done, err = s.socket.flush(how)
	}
	if err != nil {
		s.end(err)
	}
	return done && err == nil
}
