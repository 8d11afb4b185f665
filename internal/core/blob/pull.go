package blob

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// source is a peer, as a place to get one blob from.
type source struct {
	*peer
	// offer is what it can serve, which is only presumed until it has told. It has sent given to others.
	offer, given pieces
	told         bool
	asks         []ask
	// spent is set while it is known to have nothing more to ask for: nothing rare, and nothing at all.
	spent [2]bool
}

// ask is a request for pieces that has not been answered.
type ask struct {
	number uint64
	span
	at time.Duration
}

// source returns an entry's record of a peer, or nil unless it is sought. The entry may be nil.
func (e *entry) source(p *peer) *source {
	for i := 0; e != nil && i < len(e.sources); i++ {
		if e.sources[i].peer == p {
			return e.sources[i]
		}
	}
	return nil
}

func (s *Store) addSource(e *entry, p *peer) {
	from := &source{peer: p}
	if p.key == e.maker {
		from.offer = allPieces(s.whole(e.ID).end)
	}
	e.sources = append(e.sources, from)
	p.say(itemWant, e.ID)
}

// stir follows a change that may leave a source with more to ask for.
func (e *entry) stir() {
	for _, from := range e.sources {
		from.spent = [2]bool{}
	}
}

// obtainable reports whether an entry could get further, given memory.
func (s *Store) obtainable(e *entry) bool {
	has := e.cached
	if e.filed && !e.loaded {
		if e.sealed || s.Owner.Now() >= e.restsUntil {
			return true
		}
		has = e.stored
		s.Owner.WakeAt(e.restsUntil)
	}
	return slices.ContainsFunc(e.sources, func(from *source) bool { return from.offer.exceeds(has) }) || has.count() == s.whole(e.ID).end
}

// Starved reports whether every peer in touch has said that it has no more of a blob that is wanted here, and it is not Elsewhere.
func (s *Store) Starved(id ID) bool {
	return s.unserved(s.entries[id]) && (s.Elsewhere == nil || !s.Elsewhere(id))
}

func (s *Store) unserved(e *entry) bool {
	return e != nil && e.sought && !s.obtainable(e) && !slices.ContainsFunc(e.sources, func(from *source) bool { return !from.told })
}

// pull asks each peer for as much as its link will carry without a queue.
func (s *Store) pull() {
	now := s.Owner.Now()
	s.open = s.open[:0]
	for _, e := range s.active {
		seeks := e.demanded() && !e.verified && (!e.sealed || !s.awaitsDisk(e))
		if s.seek(e, seeks); !seeks || !e.admitted || s.awaitsDisk(e) {
			continue
		}
		if s.open = append(s.open, e); e.overdue > now {
			s.Owner.WakeAt(e.overdue)
		} else if e.overdue != 0 {
			e.overdue = 0
			e.stir()
		}
	}
	// What only one peer has comes first, so that its link carries nothing that another could.
	for pass := range 2 {
		for _, e := range s.open {
			for _, from := range e.sources {
				if !from.spent[pass] && !from.window.Full() {
					from.spent[pass] = s.askFor(e, from, pass == 0, now)
				}
			}
		}
	}
	clear(s.open)
}

func (s *Store) seek(e *entry, seeks bool) {
	if e.sought == seeks {
		return
	}
	e.sought, e.sources, e.next = seeks, nil, s.whole(e.ID).end*s.turn/s.turns
	for _, p := range s.peers {
		if seeks {
			s.addSource(e, p)
		} else {
			p.say(itemUnwant, e.ID)
		}
	}
}

// askFor fills a source's window, and reports whether it ran out of pieces first.
func (s *Store) askFor(e *entry, from *source, rare bool, now time.Duration) (spent bool) {
	open := from.offer.without(e.cached)
	if open != nil {
		open = open.without(s.taken(e, from, rare, now))
	}
	for open != nil && !from.window.Full() {
		s.messages++
		a := ask{s.messages, open.pick(e.next, min(from.window.Share(), askPieces)), now}
		if rare {
			e.next = a.end
		}
		from.say(itemAsk, e.ID)
		from.items = wire.AppendUints(from.items, a.number, uint64(a.first), uint64(a.end))
		from.asks, from.unanswered[a.number] = append(from.asks, a), true
		from.window.Sent(now, a.end-a.first)
		var asked pieces
		asked.add(a.span)
		open = open.without(asked)
	}
	return open == nil
}

// taken returns the pieces that a source is not to be asked for. One that another is slow to send is not among them.
func (s *Store) taken(e *entry, by *source, rare bool, now time.Duration) (taken pieces) {
	if rare {
		taken.addAll(by.given)
	}
	for _, from := range e.sources {
		if rare && from != by {
			taken.addAll(from.offer)
		}
		for _, a := range from.asks {
			due := a.at + timing.PiecePatience
			if from == by || now < due {
				taken.add(a.span)
			}
			if from != by && now < due && (e.overdue == 0 || due < e.overdue) {
				e.overdue = due
				s.Owner.WakeAt(due)
			}
		}
	}
	return taken
}

func (s *Store) takeHave(p *peer, id ID, offer, given pieces) {
	e := s.entries[id]
	if from := e.source(p); from != nil {
		from.offer, from.given, from.told = offer.without(offer.without(allPieces(s.whole(id).end))), given, true
		e.stir()
	}
}

func (s *Store) takePieces(p *peer, id ID, number uint64, data []byte) {
	if !p.unanswered[number] {
		return
	}
	delete(p.unanswered, number)
	if len(data) == 0 {
		p.window.Refused()
	} else {
		p.window.Answered(s.Owner.Now(), flight.Limits{Widest: max(s.FlightBytes/s.PieceBytes/2, flight.Narrowest), Queue: timing.PieceQueue})
	}
	s.received += int64(len(data))
	e := s.entries[id]
	from, i := e.source(p), -1
	if from != nil {
		i = slices.IndexFunc(from.asks, func(a ask) bool { return a.number == number })
	}
	if i < 0 {
		return
	}
	asked := from.asks[i].span
	from.asks = slices.Delete(from.asks, i, i+1)
	if first, end := s.bounds(id, asked); len(data) != end-first || !e.admitted {
		e.stir()
		return
	}
	if e.data == nil {
		e.data = make([]byte, e.Size)
	}
	var got pieces
	got.add(asked)
	// What is cached may be being read off the loop.
	for some := range got.without(e.cached).spans() {
		copy(s.slice(id, e.data, some), data[(some.first-asked.first)*s.PieceBytes:])
		e.cached.add(some)
	}
	e.usedAt = s.Owner.Now()
	s.changed(e)
}
