package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// A fault is in force from when it is made until its heal is called.
type heal func()

// bring records a fault that has just been made, and has the promises reviewed at both its ends.
func (w *world) bring(name string, undo func(), victims ...*machine) heal {
	var names []string
	for _, m := range victims {
		names = append(names, m.name)
	}
	w.result.Faults[name]++
	w.trace("FAULT", name, names)
	w.reviewAll()
	return func() {
		w.trace("HEAL", name, names)
		undo()
		w.reviewAll()
	}
}

func all(heals ...heal) heal {
	return func() {
		for _, h := range heals {
			h()
		}
	}
}

func (m *machine) switchOff(powerCut bool) (on func()) {
	household := m.household()
	for _, m := range household {
		m.down++
		m.stop(powerCut)
	}
	return func() {
		for _, m := range household {
			m.down--
			m.start()
		}
	}
}

func (w *world) kill(m *machine) heal { return w.bring("kill", m.switchOff(false), m) }

func (w *world) powerCut(victims ...*machine) heal {
	var ons []heal
	for _, m := range victims {
		ons = append(ons, m.switchOff(true))
	}
	return w.bring("power cut", all(ons...), victims...)
}

// pause stops the process without its knowing. If frozen, its clocks stop too, as in a paused VM.
func (w *world) pause(m *machine, frozen bool) heal {
	name, household := "pause", m.household()
	for _, m := range household {
		if m.asleep++; m.process != nil {
			m.process.paused = true
		}
	}
	if frozen = frozen && m.clock.frozen == 0; frozen {
		name, m.clock.frozen, m.clock.wrong = "pause with a frozen clock", w.now, true
	}
	return w.bring(name, func() {
		if frozen {
			m.clock.lag, m.clock.frozen = m.clock.lag+w.now-m.clock.frozen, 0
		}
		for _, m := range household {
			m.asleep--
			m.checker.Woke(w.now, m.name) // it runs at once, before the review
			m.resume()
		}
	}, m)
}

// handOver stops a host as SIGTERM does.
func (w *world) handOver(m *machine) heal { return w.leaveAndStop(m, false, false) }

// leaveAndStop hands over and stops. The host may have been told that its machine shuts down, and that may come true.
func (w *world) leaveAndStop(m *machine, told, reboots bool) heal {
	p, on := m.process, func() {}
	if p == nil {
		return on
	}
	m.shaky++
	leave := func() {
		p.condition.Leaving = true
		p.member.SetCondition(p.condition)
	}
	stop := func() {
		p.edges.Stop()
		p.member.Stop()
		if m.stop(false); reboots {
			m.marker, m.watched = 0, false
		}
		w.after(0, m.start)
		w.review()
	}
	var exit func()
	deadline := w.now + 4*time.Second
	exit = func() {
		if !p.condition.Leaving || !p.member.Status().Idle && w.now < deadline {
			p.After(10*ms, exit)
		} else {
			p.After(3*time.Second, stop)
			p.member.Farewell(told, func() { p.Post(stop) })
			if status := p.member.Status(); status.Rebooted && !m.rebooted {
				m.rebooted, m.partedFrom = true, status.Up
			}
		}
	}
	m.down++
	p.do(func() { p.edges.Drain(func() { p.Post(leave) }) })
	p.After(2*time.Second, leave)
	p.After(ms, exit)
	return w.bring("hand-over", func() {
		m.shaky, m.down = m.shaky-1, m.down-1
		m.start()
	}, m)
}

// impair changes the links from each of from to each of to, and returns the undoing.
func (w *world) impair(from, to []*machine, counter func(*link) *int) heal {
	add := func(n int) {
		for _, a := range from {
			for _, b := range without(to, a) {
				*counter(w.link(a, b)) += n
			}
		}
	}
	add(1)
	return func() { add(-1) }
}

func (w *world) impairBothWays(a, b []*machine, counter func(*link) *int) heal {
	return all(w.impair(a, b, counter), w.impair(b, a, counter))
}

func cutting(l *link) *int    { return &l.cut }
func flickering(l *link) *int { return &l.flicker }
func narrowing(l *link) *int  { return &l.smallOnly }
func slowing(l *link) *int    { return &l.slow }
func choking(l *link) *int    { return &l.choked }

// split cuts these machines off from the rest.
func (w *world) split(side ...*machine) heal {
	return w.bring("split", w.impairBothWays(side, without(w.machines, side...), cutting), side...)
}

func (w *world) evenSplit() heal {
	members := shuffled(&w.timeline, w.members())
	return w.split(members[:len(members)/2]...)
}

// oneWayCut leaves m able to send but not to hear, or the reverse.
func (w *world) oneWayCut(m *machine, deaf bool) heal {
	from, to := []*machine{m}, slices.Clone(w.machines)
	if deaf {
		from, to = to, from
	}
	return w.bring("one-way cut", w.impair(from, to, cutting), m)
}

// bridge leaves m the only way between two sides.
func (w *world) bridge(m *machine) heal {
	others := shuffled(&w.timeline, without(w.members(), m))
	half := len(others) / 2
	return w.bring("bridge", w.impairBothWays(others[:half], others[half:], cutting), m)
}

// unreliable has the promises leave m out of account until undo.
func (m *machine) unreliable(undo func()) func() {
	household := m.household()
	for _, m := range household {
		m.shaky++
	}
	return func() {
		for _, m := range household {
			m.shaky--
		}
		undo()
	}
}

// flap cuts and mends m's links again and again.
func (w *world) flap(m *machine) heal {
	others, period, over := slices.Clone(w.machines), pick(&w.timeline, 100*ms, 400*ms, time.Second), false
	var mend heal
	var toggle func()
	toggle = func() {
		if mend != nil {
			mend()
			mend = nil
		} else if !over {
			mend = w.impairBothWays([]*machine{m}, others, flickering)
		}
		if !over {
			w.after(w.between(period/4, 2*period), toggle)
		}
	}
	toggle()
	return w.bring("flapping links", m.unreliable(func() {
		over = true
		toggle()
	}), m)
}

// smallPackets makes m's links pass heartbeats but nothing large.
func (w *world) smallPackets(m *machine) heal {
	return w.bring("small packets only", m.unreliable(w.impairBothWays([]*machine{m}, slices.Clone(w.machines), narrowing)), m)
}

// stallStream holds up the messages from one machine to another, while their heartbeats keep the session open.
func (w *world) stallStream(from, to *machine) heal {
	l := w.link(from, to)
	l.holding = true
	return w.bring("stalled stream", from.unreliable(func() {
		for _, deliver := range l.held {
			deliver()
		}
		l.holding, l.held = false, nil
	}), from, to)
}

func (w *world) badWiFi() heal {
	machines := slices.Clone(w.machines)
	return w.bring("bad Wi-Fi", w.impair(machines, machines, slowing))
}

// replay delivers old messages again, in the sessions that are open now. Those of removed members
// come from them, and some from a stranger, which is also what a member of another Body is here.
func (w *world) replay() heal {
	for range 1 + w.random.IntN(20) {
		from, to := pick(&w.timeline, w.machines...), pick(&w.timeline, w.machines...)
		overheard, p, key := w.link(from, to).overheard, to.process, from.key
		if len(overheard) == 0 || p == nil {
			continue
		}
		if w.oneIn(4) {
			key = stranger
		}
		message := pick(&w.timeline, overheard...)
		p.After(w.between(0, time.Second), func() {
			w.trace(p.name, "gets an old message of", from.name)
			if p.member.View().MemberByKey(key) == nil && p.endTo(key) == nil {
				p.member.PeerUp(key, w.random.Uint64())
				defer p.member.PeerDown(key, false)
			}
			p.member.Receive(key, message)
		})
	}
	return w.bring("replayed messages", func() {})
}

// jumpClock sets m's calendar wrong. It is not put right, since no promise depends on it.
func (w *world) jumpClock(m *machine) heal {
	m.clock.set(w.now, w.wrongDate(m), w.oneIn(4))
	return w.bring("clock jump", func() {}, m)
}

func (w *world) wrongDate(m *machine) time.Time {
	const day = 24 * time.Hour
	return pick(&w.timeline, time.Unix(0, 0), dawn.Add(w.between(-day, day)), dawn.Add(w.between(0, 3650*day)), m.clock.wall(w.now))
}

func (w *world) stallReader() heal { return w.stall(w.readers[w.random.IntN(len(w.workload.Outputs))]) }

func (w *world) stall(f *follower) heal {
	f.stalled++
	w.checker.Stalled(f.request.Component, true)
	return w.bring("stalled reader", func() {
		f.stalled--
		w.checker.Stalled(f.request.Component, f.stalled > 0)
		f.read()
	})
}

// flurry sends on every input, and lets so little time pass that the values are still in flight.
func (w *world) flurry() {
	for range 1 + w.random.IntN(3) {
		for _, s := range w.senders {
			s.produce()
		}
		w.wait(w.between(0, 4*w.latency+4*ms))
	}
	if w.oneIn(3) {
		w.awaitPromise()
	}
}

// awaitPromise returns at the instant when a sender is told that a value is saved, if that is soon.
func (w *world) awaitPromise() {
	saved := w.checker.Summary().Saved
	w.watchFor(100*ms, func() bool { return w.checker.Summary().Saved > saved })
}

// flood sends enough at once to fill every window.
func (w *world) flood() heal {
	for range 60 {
		pick(&w.timeline, w.senders...).produce()
	}
	return w.bring("flood", func() {})
}

// withdraw takes away what a host offers, as failing devices do, until the host restarts.
func (w *world) withdraw(m *machine) heal { return w.withdrawOnly(m, "display", "sensor") }

func (w *world) withdrawOnly(m *machine, offers ...string) heal {
	p := m.process
	set := func(withdrawn map[string]string) {
		if p != nil {
			p.do(func() {
				p.condition.Withdrawn = withdrawn
				p.member.SetCondition(p.condition)
			})
		}
	}
	unplugged := map[string]string{}
	for _, offer := range offers {
		unplugged[offer] = "it was unplugged"
	}
	set(unplugged)
	return w.bring("withdrawn offers", m.unreliable(func() { set(nil) }), m)
}

// hostOf returns the machine on which a generated component of this kind is placed, or the leader.
func (w *world) hostOf(kind workload.Kind) *machine {
	program := w.leader().process.member.Program()
	for _, c := range shuffled(&w.timeline, w.workload.Components) {
		at, _ := program.Index(c.Name)
		if host, placed := w.newest.Plan.HostOf(at); placed && c.Kind == kind {
			return w.machine(w.names[host.Member])
		}
	}
	return w.leader()
}
