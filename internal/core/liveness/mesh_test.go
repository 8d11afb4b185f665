package liveness_test

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/liveness"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/host/transport/impair"
)

const (
	ms    = time.Millisecond
	hosts = 5
)

// setting is what a mesh runs under.
type setting struct {
	name string
	// delay makes that of one direction. With shared, all that a host sends has the same.
	delay  func(*rand.Rand) impair.Delay
	shared bool
	// loss is the share of packets that are dropped. The stream repeats its own as TCP does.
	loss        float64
	noDatagrams bool
	// stall is the mean length of a host's stalls, which come about every 200 ms.
	stall time.Duration
}

// design leaves out a part of the detector, to show what that part gains.
type design struct{ noProbes, noWitnesses bool }

// mesh is five hosts. Every so often the third sends the first some work, which that passes on to all, who reply.
type mesh struct {
	setting
	design
	random  *rand.Rand
	now     time.Duration
	events  events
	ends    [hosts][hosts]*end
	selves  [hosts]liveness.Self
	watchAt [hosts]time.Duration
	dozing  [hosts]bool
	// A host does nothing before its runsAt.
	runsAt [hosts]time.Duration
	cut    func(from, to int) bool
	// No work is sent before quietUntil.
	quietUntil time.Duration
	// losses has the time of each give-up, and datagrams counts those sent.
	losses    []time.Duration
	datagrams int
}

type end struct {
	liveness.Link
	at, peer        int
	delay           impair.Delay
	armed, streamAt time.Duration
	closed          bool
}

type event struct {
	at time.Duration
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at < e[j].at }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }

func (e *events) Pop() (last any) {
	last, *e = (*e)[len(*e)-1], (*e)[:len(*e)-1]
	return last
}

func newMesh(s setting, d design, workEvery time.Duration, seed uint64) *mesh {
	m := &mesh{setting: s, design: d, random: rand.New(rand.NewPCG(seed, 0)), now: time.Hour, cut: func(int, int) bool { return false }}
	for a := range hosts {
		delay := s.delay(m.random)
		for b := range hosts {
			if !s.shared {
				delay = s.delay(m.random)
			}
			if m.ends[a][b] = (&end{at: a, peer: b, delay: delay, closed: a == b}); a != b {
				m.open(m.ends[a][b])
			}
		}
		m.watch(a, m.now)
		if s.stall > 0 {
			m.stumble(a)
		}
	}
	if workEvery > 0 {
		m.work(workEvery)
	}
	return m
}

func (m *mesh) at(when time.Duration, do func()) { heap.Push(&m.events, event{max(when, m.now), do}) }

// on is at, once a host runs.
func (m *mesh) on(host int, when time.Duration, do func()) {
	m.at(when, func() {
		if m.now >= m.runsAt[host] {
			do()
		} else if m.runsAt[host] != timing.Never {
			m.on(host, m.runsAt[host]+time.Duration(m.random.IntN(1000)), do)
		}
	})
}

func (m *mesh) run(d time.Duration) {
	until := m.now + d
	for len(m.events) > 0 && m.events[0].at <= until {
		next := heap.Pop(&m.events).(event)
		m.now = next.at
		next.do()
	}
	m.now = until
}

func (m *mesh) exponential(mean time.Duration) time.Duration {
	return time.Duration(m.random.ExpFloat64() * float64(mean))
}

func (m *mesh) stumble(host int) {
	m.on(host, m.now+m.exponential(200*ms), func() {
		m.runsAt[host] = m.now + m.exponential(m.stall)
		m.stumble(host)
	})
}

func (m *mesh) watch(host int, when time.Duration) {
	m.watchAt[host], m.dozing[host] = when, false
	m.on(host, when, func() {
		if m.watchAt[host] != when {
			return
		}
		self, busy := &m.selves[host], false
		self.Woke(m.now, m.now-when)
		for _, e := range m.ends[host] {
			e.Self, busy = *self, busy || e.Busy(m.now)
		}
		wake, dozing := self.Watch(m.now, busy)
		m.watch(host, wake)
		m.dozing[host] = dozing
	})
}

func (m *mesh) work(every time.Duration) {
	m.on(2, max(m.now, m.quietUntil)+every/2+time.Duration(m.random.Int64N(int64(every))), func() {
		m.write(m.ends[2][0], true, func(*end) {
			for _, e := range m.ends[0] {
				m.write(e, true, func(to *end) { m.write(to, true, nil) })
			}
		})
		m.work(every)
	})
}

func (m *mesh) open(e *end) {
	e.Open(m.now, true)
	e.closed, e.armed = false, timing.Never
	m.arm(e)
}

func (m *mesh) arm(e *end) {
	if next := e.Next(m.now); next < e.armed && !e.closed {
		e.armed = next
		m.on(e.at, next, func() {
			if e.armed == next && !e.closed {
				m.poll(e)
			}
		})
	}
}

func (m *mesh) poll(e *end) {
	duty := e.Poll(m.now, func() bool { return false })
	if e.armed = timing.Never; duty.Beat {
		m.post(e, nil)
	}
	if duty.Stream {
		m.write(e, false, nil)
	}
	if duty.Lost != "" {
		e.closed, m.losses = true, append(m.losses, m.now)
	}
	m.arm(e)
	for _, witness := range m.ends[e.at] {
		if witness == e || duty.Tell == liveness.None || m.noWitnesses {
			continue
		}
		tell := func(to *end) {
			about := m.ends[to.at][e.peer]
			about.Told(m.now, duty.Tell)
			m.arm(about)
		}
		if m.post(witness, tell); duty.Tell == liveness.Suspect || !witness.Reaches() {
			m.write(witness, false, tell)
		}
	}
}

func (m *mesh) post(e *end, then func(to *end)) {
	if e.closed {
		return
	}
	beat := e.Datagram(m.now)
	if m.datagrams++; !m.noDatagrams && m.random.Float64() >= m.loss {
		m.carry(e, m.now+e.delay(m.now), beat, true, then)
	}
}

func (m *mesh) write(e *end, work bool, then func(to *end)) {
	if e.closed {
		return
	}
	due := m.now + e.delay(m.now)
	if m.random.Float64() < m.loss {
		due += timing.ResendMargin + 2*(due-m.now)
	}
	e.streamAt = max(e.streamAt+1, due)
	m.carry(e, e.streamAt, e.Write(m.now, work && !m.noProbes), false, then)
	if m.arm(e); m.dozing[e.at] && e.Busy(m.now) {
		m.watch(e.at, m.now)
	}
}

func (m *mesh) carry(from *end, due time.Duration, beat liveness.Beat, datagram bool, then func(to *end)) {
	to, encoded := m.ends[from.peer][from.at], beat.Append(nil)
	m.on(to.at, due, func() {
		if to.closed || m.cut(from.at, to.at) {
			return
		}
		to.Arrive(m.now, liveness.ReadBeat(encoded), datagram)
		if m.arm(to); then != nil {
			then(to)
		}
	})
}

// silence stops a host, and returns how long it is until all the others have given up on it.
func (m *mesh) silence(host int) time.Duration {
	began := m.now
	m.runsAt[host], m.losses = timing.Never, nil
	if m.run(5 * time.Second); len(m.losses) != hosts-1 {
		return timing.Never
	}
	return slices.Max(m.losses) - began
}

func profile(p impair.Profile) func(*rand.Rand) impair.Delay {
	return func(random *rand.Rand) impair.Delay {
		delay, _ := p.Delay(random)
		return delay
	}
}

// hiccups is a wire that stops for up to 60 ms about every ten seconds.
func hiccups(random *rand.Rand) impair.Delay {
	var begin, over time.Duration
	return func(sent time.Duration) time.Duration {
		for over <= sent {
			begin = over + time.Duration(random.ExpFloat64()*float64(10*time.Second))
			over = begin + time.Duration(random.Int64N(int64(60*ms)))
		}
		if sent < begin {
			return ms
		}
		return ms + over - sent
	}
}

// independent has the percentiles of bad Wi-Fi, drawn afresh for each packet, and a tail up to 1 s.
func independent(random *rand.Rand) impair.Delay {
	shares, millis := []float64{0, 0.5, 0.9, 0.99, 0.999, 1}, []float64{1, 3, 20, 250, 600, 1000}
	return func(time.Duration) time.Duration {
		u := random.Float64()
		i, _ := slices.BinarySearch(shares[1:], u)
		part := (u - shares[i]) / (shares[i+1] - shares[i])
		return time.Duration(millis[i] * math.Pow(millis[i+1]/millis[i], part) * float64(ms))
	}
}

var (
	wire     = setting{name: "wire", delay: profile(impair.Home)}
	badWiFi  = setting{name: "bad Wi-Fi", delay: profile(impair.BadWiFi)}
	settings = []setting{
		wire,
		{name: "wire with hiccups", delay: hiccups},
		{name: "3% lost", delay: wire.delay, loss: 0.03},
		{name: "20% lost", delay: wire.delay, loss: 0.2},
		{name: "no UDP", delay: wire.delay, noDatagrams: true},
		{name: "no UDP, 3% lost", delay: wire.delay, noDatagrams: true, loss: 0.03},
		badWiFi,
		{name: "bad Wi-Fi, one radio a host", delay: badWiFi.delay, shared: true},
		{name: "bad Wi-Fi, independent", delay: independent},
		{name: "round trips of 100 ms", delay: profile("50ms")},
		{name: "round trips of 500 ms", delay: profile("250ms")},
		{name: "round trips of 500 ms, 1% lost", delay: profile("250ms"), loss: 0.01},
		{name: "stalls of 10 ms", delay: wire.delay, stall: 10 * ms},
		{name: "stalls of 50 ms", delay: wire.delay, stall: 50 * ms},
	}
)
