package sim

import "time"

// A thin link is to the scale of the story of large values, 1 to 64.
const (
	// thinRate is in bytes a second. A link that is thinned twice has half of it.
	thinRate = 80 << 10
	// The transport writes pieces a frame at a time, whenever the socket has room. Once there, they
	// cannot be overtaken. socketBytes stands for 1 MiB in the kernel and the network together.
	frameBytes  = 256
	socketBytes = 16 << 10
)

// socket is how pieces share a thin link with ordinary messages.
type socket struct {
	// unsent holds the messages that wait for room, and written counts the bytes of the first that do not.
	unsent  [][]byte
	written int
	waiting bool
}

func (s *socket) unsentBytes() (bytes int) {
	for _, message := range s.unsent {
		bytes += len(message)
	}
	return bytes - s.written
}

func (l *link) timeFor(bytes int) time.Duration {
	return time.Duration(l.thin*bytes) * time.Second / thinRate
}

// crossing returns how long bytes wait for a lane of a thin link, and then take to cross it.
func (w *world) crossing(to *end, l *lane, bytes int) time.Duration {
	if to.link.thin == 0 {
		return 0
	}
	l.busyUntil = max(l.busyUntil, w.now) + to.link.timeFor(bytes)
	return l.busyUntil - w.now
}

// fillSocket puts pieces in the queue that ordinary messages wait in, while that has room.
func (w *world) fillSocket(to *end) {
	for len(to.unsent) > 0 && !to.waiting && !to.peer.process.paused {
		message := to.unsent[0]
		frame := len(message) - to.written
		if to.link.thin > 0 {
			if wait := to.control.busyUntil - w.now - to.link.timeFor(socketBytes); wait > 0 {
				to.waiting = true
				w.after(wait, func() {
					to.waiting = false
					w.fillSocket(to)
				})
				return
			}
			frame = min(frame, frameBytes)
		}
		wait := w.crossing(to, &to.control, frame)
		if to.written += frame; to.written == len(message) {
			to.unsent, to.written = to.unsent[1:], 0
			w.launch(to, &to.pieces, message, wait)
		}
	}
}
