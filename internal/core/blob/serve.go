package blob

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// askPieces at most are asked for at once, and share the answer.
const askPieces = 8

// request is a peer's ask, which is answered exactly once.
type request struct {
	id     ID
	number uint64
	span
	at time.Duration
}

// offered returns the pieces of an entry that can be served. It may be nil.
func (s *Store) offered(e *entry) (all pieces) {
	switch {
	case e == nil:
	case e.sealed:
		all = allPieces(s.whole(e.ID).end)
	default:
		all.addAll(e.cached)
		all.addAll(e.stored)
	}
	return all
}

// changed follows a change in what an entry offers.
func (s *Store) changed(e *entry) {
	for _, p := range s.peers {
		if p.wants[e.ID] {
			p.retell(e.ID)
		}
	}
}

func (p *peer) retell(id ID) {
	if !slices.Contains(p.untold, id) {
		p.untold = append(p.untold, id)
	}
}

func (s *Store) takeWant(p *peer, id ID) {
	p.wants[id] = true
	p.retell(id)
	// This member may be the only one that the peer reaches, so it does not leave the blob for later.
	if s.Disk != nil && !s.Sealed(id) && s.Owner.Needs(id) {
		s.activate(id)
	}
}

// serve answers a peer's asks while its link takes the answers. What has been handed over cannot be
// called back, so if the link has slowed, asks that have waited too long get an empty answer.
func (s *Store) serve(p *peer) {
	if len(p.requests) == 0 {
		return
	}
	now, unsent := s.Owner.Now(), s.Owner.Unsent(p.key)+p.reading
	for ; len(p.requests) > 0; p.requests = p.requests[1:] {
		r := p.requests[0]
		e, waited := s.entries[r.id], now-r.at
		switch {
		case r.first >= r.end || r.end-r.first > askPieces || !s.offered(e).covers(r.span):
			p.retell(r.id)
			p.refuse(r)
		case waited > timing.PieceQueue && p.stuck:
			p.refuse(r)
		case unsent >= askPieces*s.PieceBytes:
			p.stuck = p.reading == 0
			s.Owner.WakeAt(now + max(timing.PieceRetry, waited/4))
			return
		default:
			s.answer(p, e, r)
			unsent += (r.end - r.first) * s.PieceBytes
		}
	}
	p.stuck = false
}

func (p *peer) refuse(r request) {
	p.say(itemPieces, r.id)
	p.items = wire.AppendUints(p.items, r.number, 0)
}

func (s *Store) answer(p *peer, e *entry, r request) {
	if e.holds > 0 {
		e.given.add(r.span)
		s.changed(e)
	}
	from, to := s.bounds(e.ID, r.span)
	size := to - from
	message := wire.AppendUints(e.Append(wire.AppendUints(s.Owner.BlobMessage(64+size), 0, itemPieces)), r.number, uint64(size))
	if e.cached.covers(r.span) {
		e.usedAt = s.Owner.Now()
		s.Owner.SendBlobs(p.key, append(message, e.data[from:to]...), wire.Pieces)
		return
	}
	var sound pieces
	var err error
	message, p.reading = append(message, make([]byte, size)...), p.reading+size
	s.Owner.Go(func() { sound, err = s.read(r.id, r.span, message[len(message)-size:]) }, func() {
		switch p.reading -= size; {
		case err != nil:
			s.Owner.DiskFailed(err)
		case sound.covers(r.span):
			s.Owner.SendBlobs(p.key, message, wire.Pieces)
		default:
			if p.refuse(r); e.filed && !e.spoiled {
				s.noteSound(e, r.span, sound)
			}
		}
	})
}
