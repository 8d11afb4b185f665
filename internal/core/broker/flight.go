package broker

import (
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// stage says how far an item in flight has come.
type stage = byte

const (
	done     stage = iota // acknowledged, but behind one that is not
	sent                  // its PUBLISH awaits an answer
	released              // its PUBREL awaits an answer
	// owed is added to sent or released while the present connection has not had that packet.
	owed stage = 4
)

// packetIDs is how many there are. They go round in order, from 1.
const packetIDs = math.MaxUint16

// straggler is an item that the client has passed over. It has moved back in the queue to let later ones land, and keeps its identifier.
type straggler struct {
	packet uint16
	// place counts all the items that were ever ahead of it.
	place uint64
}

func (s *session) packetAt(position int) uint16 {
	place := s.landed + uint64(position)
	if i := slices.IndexFunc(s.stragglers, func(g straggler) bool { return g.place == place }); i >= 0 {
		return s.stragglers[i].packet
	}
	return uint16(place%packetIDs + 1)
}

func (s *session) stragglerWith(packet uint16) int {
	return slices.IndexFunc(s.stragglers, func(g straggler) bool { return g.packet == packet })
}

// positionOf finds the unacknowledged item that has a packet identifier.
func (s *session) positionOf(packet uint16) (position int, found bool) {
	position = (int(packet) - 1 - int(s.landed%packetIDs) + packetIDs) % packetIDs
	if i := s.stragglerWith(packet); i >= 0 {
		position = int(s.stragglers[i].place - s.landed)
	}
	return position, position < len(s.stages) && s.stages[position] != done && s.packetAt(position) == packet
}

// launch puts an item in flight, and returns its packet identifier.
func (s *session) launch(it *item) uint16 {
	for s.stragglerWith(s.packetAt(len(s.stages))) >= 0 { // That identifier is still in use.
		s.stages = append(s.stages, done)
		s.flight.push(&item{})
	}
	s.stages, s.outstanding = append(s.stages, sent), s.outstanding+1
	s.flight.push(it)
	return s.packetAt(len(s.stages) - 1)
}

// land removes the items that are done from the front of those in flight.
func (s *session) land() {
	for len(s.stages) > 0 && s.stages[0] == done {
		s.popFlight()
	}
}

func (s *session) popFlight() {
	if len(s.stragglers) > 0 && s.stragglers[0].place == s.landed {
		s.stragglers = s.stragglers[1:]
	}
	s.stages, s.landed = s.stages[1:], s.landed+1
	s.flight.pop()
}

func (b *Broker) flightIsFull(s *session) bool {
	return len(s.stages) >= brokerlink.MaxInFlight || s.flight.weight >= b.fullPart()
}

// unclog makes room in a flight that is full of items which are done, behind a few that the client has left unanswered.
// It goes once round the whole flight, which keeps their order.
func (b *Broker) unclog(s *session) {
	if !b.flightIsFull(s) || 4*(s.outstanding+s.owed) > 3*len(s.stages) {
		return
	}
	for range len(s.stages) {
		if st := s.stages[0]; st != done {
			it, _ := s.flight.front()
			s.stragglers = append(s.stragglers, straggler{s.packetAt(0), s.landed + uint64(len(s.stages))})
			s.stages = append(s.stages, st)
			s.flight.push(&it)
		}
		s.popFlight()
	}
	b.touch(s)
}

func (s *session) setStage(position int, to stage) {
	s.countStage(s.stages[position], -1)
	s.stages[position] = to
	s.countStage(to, 1)
}

func (s *session) countStage(st stage, n int) {
	if st&owed != 0 {
		s.owed += n
	} else if st != done {
		s.outstanding += n
	}
}

func (s *session) countStages() {
	for _, st := range s.stages {
		s.countStage(st, 1)
	}
}

// oweAll has a new connection get everything in flight again.
func (s *session) oweAll() {
	for i, st := range s.stages {
		if st != done {
			s.setStage(i, st|owed)
		}
	}
}
