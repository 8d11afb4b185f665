package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

const (
	// longestRoundTrip is the distance up to which recovery is promised in time.
	longestRoundTrip = 500 * ms
	// From farRoundTrip on, the way of a value takes about a second.
	farRoundTrip = 200 * ms
	// mbit is 1 Mbit/s, in bytes a second.
	mbit = 1_000_000 / 8
	// dialTrips is the round trips of a new session: TCP, TLS and the transport's hello.
	dialTrips = 3
)

// place is where a machine is in the network. The zero place is next door, on a link without limit.
type place struct {
	// distance is its part of the longest delay of a message, one way. Jitter takes up to a third off.
	distance time.Duration
	// uplink is what it can send to all its peers together, in bytes a second.
	uplink int
	// dialsOut is set if it has no address, so that it can have no session with another such.
	dialsOut bool
	// remote is set on a remote holder, which serves no client.
	remote bool
	// joinedBlind is set on one that has never been able to read.
	joinedBlind bool
}

// drawPlace puts a machine at or near the limits of the run.
func (w *world) drawPlace(offers []string) (p place) {
	if w.phone && !slices.Contains(offers, view.Storage) {
		p.dialsOut, w.phone = true, false
	}
	if w.farthest > 0 {
		p.distance = w.farthest / pick[time.Duration](&w.timeline, 4, 4, 8, 100)
	}
	if w.slowestUplink > 0 {
		p.uplink = w.slowestUplink * pick(&w.timeline, 1, 1, 4)
	}
	return p
}

// spreadOut moves all machines to this longest round trip from each other.
func (w *world) spreadOut(roundTrip time.Duration) {
	w.farthest = roundTrip
	for _, m := range w.machines {
		m.distance = roundTrip / 4
	}
	w.trace("the hosts", "are", roundTrip, "apart")
}

// span is the longest delay that distance adds to a message.
func (l *link) span() time.Duration { return l.from.distance + l.to.distance }

func (m *machine) addrs() []string {
	if m.dialsOut {
		return nil
	}
	return []string{m.name + ":7700"}
}

// dialOut takes the addresses of these machines away, as when phones leave the house.
func (w *world) dialOut(machines ...*machine) heal {
	set := func(dialsOut bool) {
		for _, m := range machines {
			if m.dialsOut = dialsOut; m.process != nil {
				p := m.process
				p.do(func() {
					p.condition.Addrs = m.addrs()
					p.member.SetCondition(p.condition)
				})
			}
		}
	}
	set(true)
	mend := w.impair(machines, machines, cutting)
	return w.bring("dialling out only", func() { set(false); mend() }, machines...)
}

// inReach reports whether the promises take two machines to reach each other.
func (w *world) inReach(a, b *machine) bool {
	if direct := w.linked(a, b); direct || !w.relayed {
		return direct
	}
	return slices.ContainsFunc(w.fit(), func(via *machine) bool {
		return !via.retiring && w.linked(a, via) && w.linked(via, b)
	})
}
