package blob

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// ask is a request for pieces that has not been answered.
type ask struct {
	number uint64
	entry  *entry
	span
	at time.Duration
}

// offer returns what a peer can serve of an entry, as far as is known.
func (s *Store) offer(p *peer, e *entry) pieces {
	if offer, told := p.offers[e.ID]; told || p.key != e.maker {
		return offer
	}
	return allPieces(s.whole(e.ID).end)
}

// obtainable reports whether an entry could get further, given memory.
func (s *Store) obtainable(e *entry) bool {
	return e.filed && !e.loaded || e.cached.count() == s.whole(e.ID).end ||
		slices.ContainsFunc(s.peers, func(p *peer) bool { return s.offer(p, e).without(e.cached) != nil })
}

// Starved reports whether every peer in touch has said that it has no more of a blob that is wanted here.
func (s *Store) Starved(id ID) bool {
	e := s.entries[id]
	return e != nil && e.sought && !s.obtainable(e) && !slices.ContainsFunc(s.peers, func(p *peer) bool {
		_, told := p.offers[id]
		return !told
	})
}

// pull asks each peer for as much as its link will carry without a queue.
func (s *Store) pull() {
	var open []*entry
	for _, e := range s.active {
		seeks := s.demanded(e) && !e.verified && (!e.sealed || !s.awaitsDisk(e))
		if s.seek(e, seeks); seeks && e.admitted && !s.awaitsDisk(e) {
			open = append(open, e)
		}
	}
	// What only one peer has comes first, so that its link carries nothing that another could.
	for _, rare := range [...]bool{true, false} {
		for _, e := range open {
			for _, p := range s.peers {
				s.askFor(p, e, rare)
			}
		}
	}
}

func (s *Store) seek(e *entry, seeks bool) {
	if e.sought == seeks {
		return
	}
	e.sought, e.next = seeks, s.whole(e.ID).end*s.turn/s.turns
	for _, p := range s.peers {
		delete(p.given, e.ID)
		if delete(p.offers, e.ID); seeks {
			p.say(itemWant, e.ID)
		} else {
			p.say(itemUnwant, e.ID)
		}
	}
}

func (s *Store) askFor(p *peer, e *entry, rare bool) {
	if p.window.Full() {
		return
	}
	open := s.offer(p, e).without(e.cached)
	if open != nil {
		open = open.without(s.taken(p, e, rare))
	}
	for open != nil && !p.window.Full() {
		s.messages++
		a := ask{s.messages, e, open.pick(e.next, min(p.window.Share(), askPieces)), s.Owner.Now()}
		if rare {
			e.next = a.end
		}
		p.say(itemAsk, e.ID)
		p.items, p.asks = wire.AppendUints(p.items, a.number, uint64(a.first), uint64(a.end)), append(p.asks, a)
		p.window.Sent(a.at, a.end-a.first)
		var asked pieces
		asked.add(a.span)
		open = open.without(asked)
	}
}

// taken returns the pieces that a peer is not to be asked for. One that another is slow to send is not among them.
func (s *Store) taken(by *peer, e *entry, rare bool) (taken pieces) {
	now := s.Owner.Now()
	if rare {
		taken.addAll(by.given[e.ID])
	}
	for _, p := range s.peers {
		if rare && p != by {
			taken.addAll(s.offer(p, e))
		}
		for _, a := range p.asks {
			due := a.at + timing.PiecePatience
			if a.entry == e && (p == by || now < due) {
				taken.add(a.span)
			}
			if a.entry == e && p != by && now < due {
				s.Owner.WakeAt(due)
			}
		}
	}
	return taken
}

func (s *Store) takePieces(p *peer, id ID, number uint64, data []byte) {
	i := slices.IndexFunc(p.asks, func(a ask) bool { return a.number == number && a.entry.ID == id })
	if i < 0 {
		return
	}
	a, e := p.asks[i], p.asks[i].entry
	p.asks = slices.Delete(p.asks, i, i+1)
	p.window.Answered(s.Owner.Now(), flight.Limits{Widest: max(s.FlightBytes/s.PieceBytes/2, flight.Narrowest), Queue: timing.PieceQueue})
	s.received += int64(len(data))
	var got pieces
	got.add(a.span)
	if from, to := s.bounds(id, a.span); len(data) != to-from || !e.admitted {
		return
	}
	if e.data == nil {
		e.data = make([]byte, e.Size)
	}
	// What is cached may be being read off the loop.
	for some := range got.without(e.cached).spans() {
		copy(s.slice(id, e.data, some), data[(some.first-a.first)*s.PieceBytes:])
		e.cached.add(some)
	}
	e.usedAt = s.Owner.Now()
	s.changed(e)
}
