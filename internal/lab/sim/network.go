package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/liveness"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/schedule"
)

// smallPacket is the largest message that passes a link which drops full-size packets.
const smallPacket = 200

const chokeTime = 4 * time.Second

// queueTime is more than a timer may be early by.
const queueTime = timeSlack + 300*ms

// link is one direction between two machines of a Body.
type link struct {
	*path
	// dialled is when a dial that is under way will be through, or 0.
	dialled time.Duration
	wasCut  bool
	// overheard holds some of the messages that have passed, for replaying.
	overheard [][]byte
	// evidence is what the receiving process, knownBy, had learnt of the link when its last session ended.
	evidence liveness.Link
	knownBy  *process
	// While holding is set, the Body's messages gather in held, and only the host's heartbeats arrive.
	holding bool
	held    []func()
}

// path is one direction between two computers.
type path struct {
	from, to *machine
	// Each counts the faults that hold it so. A flicker is a cut that is about to mend.
	cut, flicker, smallOnly, slow, thin int
	// choked holds back bulk for as long as chokeTime, as behind the copies of many other Bodies.
	choked int
	// queued holds back all the Body's messages for queueTime, but not the host's heartbeats.
	queued int
}

func (l *link) passes() bool { return l.cut == 0 && l.flicker == 0 }

// end is one process's end of a session. Like TCP, a session keeps order and retries for as long
// as it lasts, and each end finds out by itself that it is over.
type end struct {
	process *process
	peer    *end
	// link leads here from the peer.
	link *link
	open bool
	// openedAt is on its process's clock.
	openedAt time.Duration
	watcher
	control, bulk, pieces lane
	// Nothing of the stream arrives before resendAt.
	resendAt, resendPause time.Duration
	socket
}

// lane holds what is on its way to an end.
type lane struct {
	packets []packet
	moving  bool
}

func (l *lane) stuck() bool { return len(l.packets) > 0 && !l.moving }

func (l *lane) largeFirst() bool {
	return len(l.packets) > 0 && (len(l.packets[0].message) > smallPacket || l.packets[0].full)
}

type packet struct {
	due     time.Duration
	message []byte
	signal
	// closes says that the peer has.
	closes bool
}

func (w *world) link(from, to *machine) *link {
	for len(from.links) <= to.number {
		from.links = append(from.links, nil)
	}
	switch {
	case from.links[to.number] != nil:
	case w.main != nil:
		from.links[to.number] = &link{path: w.main.link(from.landlord, to.landlord).path}
	default:
		from.links[to.number] = &link{path: &path{from: from, to: to}}
	}
	return from.links[to.number]
}

func (w *world) linked(a, b *machine) bool { return w.link(a, b).cut == 0 && w.link(b, a).cut == 0 }

func (w *world) delay(l *link) time.Duration {
	var far time.Duration
	if span := l.span(); span > 0 {
		far = w.between(span*2/3, span)
	}
	if l.slow > 0 {
		return far + pick(&w.timeline, w.about(3*ms), w.about(3*ms), w.about(12*ms))
	}
	return max(far, w.about(w.latency))
}

// tendNetwork stands for dialling, and for TCP's retries.
func (w *world) tendNetwork() {
	for i, a := range w.machines {
		if !a.running() {
			continue
		}
		for _, e := range slices.Clone(a.process.ends) {
			w.watch(e)
		}
		for _, b := range w.machines {
			if a.key != b.key {
				w.tendProof(a, b)
			}
		}
		for _, b := range w.machines[:i] {
			w.dial(a, b)
		}
	}
}

func (w *world) dial(a, b *machine) {
	switch l := w.link(a, b); {
	case !w.mayConnect(a, b):
		l.dialled, l.wasCut = 0, !l.passes() || !w.link(b, a).passes()
	case l.dialled == 0 && l.span() > 0:
		if l.dialled = w.now + 2*dialTrips*l.span(); l.wasCut { // neither knows of the mending until one of them dials
			l.dialled += min(w.between(0, timing.DialBeat), w.between(0, timing.DialBeat))
		}
	case w.now >= l.dialled && w.oneIn(2):
		l.dialled = 0
		w.connect(a.process, b.process)
	}
}

// backOff stands for TCP, which repeats what a cut has lost at ever longer pauses. That is felt only at a distance.
func (w *world) backOff(e *end) {
	switch span := e.link.span(); {
	case span == 0 || w.now < e.resendAt:
	case !e.link.passes() && (e.control.stuck() || e.bulk.stuck() || e.pieces.stuck()):
		e.resendPause = max(2*e.resendPause, timing.ResendMargin+2*span)
		e.resendAt = w.now + e.resendPause
	default:
		e.resendPause = 0
	}
}

func (w *world) watch(e *end) {
	w.backOff(e)
	w.move(e, &e.control)
	w.move(e, &e.bulk)
	w.move(e, &e.pieces)
	w.fillSocket(e)
	stuck := e.control.stuck() || e.bulk.stuck() || e.pieces.stuck() // they share a socket
	flowing := e.control.moving || e.bulk.moving || e.pieces.moving
	if flowing && !stuck && e.peer.open && !e.peer.process.paused && e.link.passes() {
		e.Progress(uptime + w.now)
	}
	if !e.process.wants(e.peer.process.key) {
		w.close(e)
	}
}

func (w *world) mayConnect(a, b *machine) bool {
	if !b.running() || a.key == b.key || !w.link(a, b).passes() || !w.link(b, a).passes() {
		return false
	}
	ours, theirs := a.process.endTo(b.key), b.process.endTo(a.key)
	if ours != nil && theirs != nil {
		return false
	}
	// A machine and its clone take each other's sessions, though not without pause.
	displaces := func(e *end, other *machine) bool { return e != nil && e.peer.process.machine != other }
	if (displaces(ours, b) || displaces(theirs, a)) && (w.refusesClones || w.link(a, b).dialled == 0 && !w.oneIn(10)) {
		return false
	}
	return a.process.wants(b.key) && b.process.wants(a.key)
}

func (w *world) connect(a, b *process) {
	ends := [2]*end{{process: a, link: w.link(b.machine, a.machine)}, {process: b, link: w.link(a.machine, b.machine)}}
	ends[0].peer, ends[1].peer = ends[1], ends[0]
	blocked, nonce := w.patient || w.oneIn(8), w.random.Uint64()
	for _, e := range ends {
		if old := e.process.endTo(e.peer.process.key); old != nil {
			w.close(old)
		}
		e.open, e.openedAt = true, e.process.Now()
		w.startWatching(e, blocked)
		e.process.ends = append(e.process.ends, e)
	}
	for _, e := range ends {
		w.trace(e.process.name, "hears from", e.peer.process.name)
		p, peer := e.process, e.peer.process.key
		p.post(schedule.Event{Barrier: true, Call: func() {
			p.channels[peer] = e
			p.member.PeerUp(peer, nonce)
		}})
	}
}

// close ends a session at one end.
func (w *world) close(e *end) {
	if !e.open {
		return
	}
	w.trace(e.process.name, "has lost", e.peer.process.name)
	w.hangUp(e, true)
	p, peer, vouched := e.process, e.peer.process.key, e.Vouched(uptime+w.now)
	p.post(schedule.Event{Barrier: true, Call: func() {
		delete(p.channels, peer)
		p.member.PeerDown(peer, vouched)
	}})
}

// hangUp loses some tail of what e has sent, and tells the peer if notify.
func (w *world) hangUp(e *end, notify bool) {
	e.open, e.link.evidence, e.link.knownBy = false, e.Link, e.process
	e.process.ends = slices.DeleteFunc(e.process.ends, func(other *end) bool { return other == e })
	for _, l := range []*lane{&e.peer.control, &e.peer.bulk, &e.peer.pieces} {
		l.packets = l.packets[:w.random.IntN(len(l.packets)+1)]
	}
	if notify {
		w.launch(e.peer, packet{closes: true}, wire.Ordinary, max(0, e.peer.busyUntil-w.now))
	}
	e.peer.socket = socket{}
}

func (w *world) transmit(to *end, message []byte, in wire.Lane) {
	p := packet{message: message, signal: signal{number: w.sendCopy(to.peer, message, in)}}
	if !to.link.limited() && to.empty() {
		w.launch(to, p, in, 0)
		return
	}
	to.enqueue(p, in)
	w.fillSocket(to)
}

// launch sends a message that takes wait on top of the link's delay.
func (w *world) launch(to *end, p packet, in wire.Lane, wait time.Duration) {
	l := [...]*lane{wire.Ordinary: &to.control, wire.Control: &to.control, wire.Pages: &to.bulk, wire.Pieces: &to.pieces}[in]
	if in == wire.Pages {
		if wait += w.about(ms); to.link.choked > 0 {
			wait += chokeTime
		}
	}
	delay := w.delay(to.link) + wait
	if to.link.queued > 0 {
		delay += queueTime
	}
	if p.due = w.now + delay; !p.closes {
		p.beat = to.peer.Write(uptime+w.now, true)
		w.arm(to.peer)
	}
	l.packets = append(l.packets, p)
	w.move(to, l)
}

// move delivers what is due and can pass, and comes back for the rest.
func (w *world) move(to *end, l *lane) {
	if l.moving || len(l.packets) == 0 || !to.admits(l.packets[0].message) {
		return
	}
	l.moving = true
	w.after(l.packets[0].due-w.now, func() {
		for len(l.packets) > 0 && l.packets[0].due <= w.now && to.admits(l.packets[0].message) {
			p := l.packets[0]
			l.packets = l.packets[1:]
			if p.closes {
				w.close(to)
			} else if w.arrive(to, p, false); l == &to.bulk {
				w.stir(to.process.machine)
			}
		}
		l.moving = false
		w.move(to, l)
	})
}

func (e *end) admits(message []byte) bool {
	// The lanes share a socket, so a large message that cannot pass holds up the others too.
	large := len(message) > smallPacket || e.control.largeFirst() || e.bulk.largeFirst() || e.pieces.largeFirst()
	return e.open && !e.process.paused && e.link.passes() && e.process.now >= e.resendAt && (e.link.smallOnly == 0 || !large)
}

func (w *world) overhear(to *end, message []byte) {
	const remembered = 32
	if l := to.link; len(l.overheard) < remembered {
		l.overheard = append(l.overheard, message)
	} else if w.oneIn(8) {
		l.overheard[w.random.IntN(remembered)] = message
	}
	w.digest(message)
}
