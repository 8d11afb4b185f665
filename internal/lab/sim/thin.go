package sim

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A thin link is to the scale of the story of large values, 1 to 64.
const (
	// thinRate is in bytes a second. A link that is thinned twice has half of it.
	thinRate = 80 << 10
	// These are the transport's sizes for a frame, a write, and the messages that may go ahead of the lanes.
	frameBytes = 256
	writeBytes = 1 << 10
	readyBytes = 2 << 10
	// What has been written cannot be overtaken. socketBytes stands for 1 MiB in the kernel and the network together.
	socketBytes = 16 << 10
)

// socket shares a thin link as the transport does. A message of one frame goes into the next write,
// unless its lane has a queue. The lanes take turns to fill the rest, and none is favoured.
type socket struct {
	ready     []unsent
	readySize int
	queues    [wire.Lanes][]unsent
	turns     []wire.Lane
	// busyUntil is when the link will have carried all that was written, and waiting is set until it has room.
	busyUntil time.Duration
	waiting   bool
}

// unsent is a message of which left bytes are still to be written.
type unsent struct {
	packet
	lane wire.Lane
	left int
}

func (s *socket) empty() bool { return len(s.ready) == 0 && len(s.turns) == 0 }

func (s *socket) enqueue(p packet, in wire.Lane) {
	u, idle := unsent{p, in, len(p.message)}, in != wire.Control && len(s.queues[in]) == 0
	if in == wire.Control || idle && u.left <= frameBytes && s.readySize < readyBytes {
		s.ready, s.readySize = append(s.ready, u), s.readySize+u.left
		return
	}
	if s.queues[in] = append(s.queues[in], u); idle {
		s.turns = append(s.turns, in)
	}
}

// unsentBytes counts the pieces that wait.
func (s *socket) unsentBytes() (bytes int) {
	for _, u := range s.queues[wire.Pieces] {
		bytes += u.left
	}
	return bytes
}

func (l *link) limited() bool { return l.thin > 0 || l.from.uplink > 0 || l.from.linkRate > 0 }

// timeFor is how long bytes take to reach an end. A sender's busy sockets have equal shares of its uplink.
func (w *world) timeFor(to *end, bytes int) time.Duration {
	took := time.Duration(to.link.thin*bytes) * time.Second / thinRate
	if w.linkRate > 0 {
		took = max(took, time.Duration(bytes)*time.Second/time.Duration(w.linkRate))
	}
	if uplink := to.link.from.uplink; uplink > 0 {
		shares := 1
		for _, e := range to.peer.process.ends {
			if e.peer != to && e.peer.busyUntil > w.now {
				shares++
			}
		}
		took = max(took, time.Duration(shares*bytes)*time.Second/time.Duration(uplink))
	}
	return took
}

// fillSocket writes while the socket has room, and comes back when it has more.
func (w *world) fillSocket(to *end) {
	for !to.empty() && !to.waiting && !to.peer.process.paused {
		if wait := to.busyUntil - w.now - w.timeFor(to, socketBytes); wait > 0 && to.link.limited() {
			to.waiting = true
			w.after(wait, func() {
				to.waiting = false
				w.fillSocket(to)
			})
			return
		}
		w.write(to)
	}
}

func (w *world) write(to *end) {
	size := to.readySize
	for i := range to.ready {
		for to.ready[i].left > 0 {
			w.writeFrame(to, &to.ready[i])
		}
	}
	for to.ready, to.readySize = nil, 0; size < writeBytes && len(to.turns) > 0; {
		in := to.turns[0]
		size += w.writeFrame(to, &to.queues[in][0])
		if to.queues[in][0].left == 0 {
			to.queues[in] = to.queues[in][1:]
		}
		if to.turns = to.turns[1:]; len(to.queues[in]) > 0 {
			to.turns = append(to.turns, in)
		}
	}
}

// writeFrame returns the size of the frame. A message arrives when its last has crossed.
func (w *world) writeFrame(to *end, u *unsent) int {
	size, wait := min(u.left, frameBytes), time.Duration(0)
	if to.link.limited() {
		to.busyUntil = max(to.busyUntil, w.now) + w.timeFor(to, size)
		wait = to.busyUntil - w.now
	}
	if u.left -= size; u.left == 0 {
		w.launch(to, u.packet, u.lane, wait)
	}
	return size
}
