package sim

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/liveness"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/schedule"
)

// watcher drives the real detector for one end of a session, as the transport does.
type watcher struct {
	liveness.Link
	// armed is when it is next polled.
	armed time.Duration
	// blocked drops the datagrams that this end sends.
	blocked bool
	// These count the messages of wire.Control, as in the transport.
	controlsSent, controlsTaken uint64
}

// signal is what a write or a datagram carries besides its message.
type signal struct {
	beat liveness.Beat
	// opinion is of a third host.
	opinion liveness.Opinion
	of      ident.Key
	// full is set for a write that is padded to a full packet.
	full bool
	// number is that of a message of wire.Control, and otherwise 0.
	number uint64
}

func (w *world) startWatching(e *end, blocked bool) {
	known := e.link.to.process == e.link.knownBy
	e.watcher = watcher{Link: e.link.evidence, armed: timing.Never, blocked: blocked}
	e.Open(uptime+w.now, known)
	w.arm(e)
}

func (w *world) arm(e *end) {
	next := e.Next(uptime+w.now) - uptime
	if next >= e.armed {
		return
	}
	e.armed = next
	w.after(next-w.now, func() {
		if e.armed == next {
			w.poll(e)
		}
	})
}

func (w *world) poll(e *end) {
	if e.armed = timing.Never; !e.open || e.process.paused {
		return
	}
	duty := e.Poll(uptime+w.now, func() bool { return false })
	if duty.Beat {
		w.sendDatagram(e, signal{}, nil)
	}
	if duty.Stream {
		w.sendSignal(e, signal{})
	}
	if duty.Lost != "" {
		w.trace(e.process.name, "gives up:", duty.Lost)
		w.close(e)
	} else {
		w.arm(e)
	}
	for _, witness := range e.process.ends {
		if duty.Fill {
			w.sendSignal(witness, signal{full: true})
		}
		if s := (signal{opinion: duty.Tell, of: e.peer.process.key}); witness != e && duty.Tell != liveness.None && !w.patient {
			if w.sendDatagram(witness, s, nil); duty.Tell == liveness.Suspect || !witness.Reaches() {
				w.sendSignal(witness, s)
			}
		}
	}
}

// sendDatagram waits behind none of its session's writes, and a cut loses it for good.
func (w *world) sendDatagram(from *end, s signal, message []byte) {
	to := from.peer
	if s.beat = from.Datagram(uptime + w.now); from.blocked || !to.link.passes() {
		return
	}
	w.after(w.delay(to.link), func() {
		if to.open && !to.process.paused && to.link.passes() && (to.link.smallOnly == 0 || len(message) <= smallPacket) {
			w.arrive(to, packet{signal: s, message: message}, true)
		}
	})
}

// sendSignal makes a write that has no message.
func (w *world) sendSignal(from *end, s signal) {
	s.beat = from.Write(uptime+w.now, false)
	to := from.peer
	to.control.packets = append(to.control.packets, packet{due: w.now + w.delay(to.link), signal: s})
	w.move(to, &to.control)
}

// sendCopy sends a message of wire.Control by datagram, and returns its number.
func (w *world) sendCopy(from *end, message []byte, in wire.Lane) (number uint64) {
	if in != wire.Control {
		return 0
	}
	if from.controlsSent++; from.Reaches() && !w.oneIn(4) { // some are too large
		w.sendDatagram(from, signal{number: from.controlsSent}, message)
	}
	return from.controlsSent
}

func (w *world) arrive(to *end, p packet, datagram bool) {
	to.Arrive(uptime+w.now, p.beat, datagram)
	w.arm(to)
	if about := to.process.endTo(p.of); about != nil && p.opinion != liveness.None {
		about.Told(uptime+w.now, p.opinion)
		w.arm(about)
	}
	if p.message == nil || p.number != 0 && p.number != to.controlsTaken+1 {
		return
	}
	to.controlsTaken = max(to.controlsTaken, p.number)
	w.overhear(to, p.message)
	event := schedule.Event{From: to.peer.process, Message: p.message, Urgent: p.number != 0}
	if to.link.holding {
		to.link.hold(to, event)
		return
	}
	to.process.post(event)
}

func (l *link) hold(to *end, event schedule.Event) {
	l.held = append(l.held, func() {
		if to.open {
			to.process.post(event)
		}
	})
}
