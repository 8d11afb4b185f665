package blob

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// askPieces at most are asked for at once, and share the answer.
	askPieces = 8
	// A link is handed no more once it has yet to take 1/unsentShare of a flight.
	unsentShare = 16
)

// request is a peer's ask, which is answered exactly once.
type request struct {
	id     ID
	number uint64
	span
	at time.Duration
	// late is set once it has been refused while it was being read.
	late bool
}

// offered returns the pieces of an entry that can be served. It may be nil.
func (s *Store) offered(e *entry) (all pieces) {
	switch {
	case e == nil:
	case s.lateReads > 0:
		all.addAll(e.cached)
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
	if s.giveUpReads(p); len(p.requests) == 0 {
		return
	}
	now, unsent := s.Owner.Now(), s.Owner.Unsent(p.key)
	for _, r := range p.reads {
		unsent += (r.end - r.first) * s.PieceBytes
	}
	for ; len(p.requests) > 0; p.requests = p.requests[1:] {
		r := p.requests[0]
		e, waited := s.entries[r.id], now-r.at
		switch {
		case r.first >= r.end || r.end-r.first > askPieces || !s.offered(e).covers(r.span):
			p.retell(r.id)
			p.refuse(r)
		case waited > timing.PieceQueue && p.stuck:
			p.refuse(r)
		case unsent >= max(askPieces*s.PieceBytes, s.FlightBytes/unsentShare):
			p.stuck = len(p.reads) == 0
			s.Owner.WakeAt(now + max(timing.PieceRetry, waited/4))
			return
		default:
			s.answer(p, e, r)
			unsent += (r.end - r.first) * s.PieceBytes
		}
	}
	p.stuck = false
}

// giveUpReads refuses the asks that the disk is slow to answer. Until it does, only what is in memory
// is offered, so a stalled disk does not keep the blobs that this member makes from the others.
func (s *Store) giveUpReads(p *peer) {
	for ; len(p.reads) > 0; p.reads = p.reads[1:] {
		if due := p.reads[0].at + timing.PiecePatience; s.Owner.Now() < due {
			s.Owner.WakeAt(due)
			return
		}
		p.refuse(*p.reads[0])
		p.retell(p.reads[0].id)
		p.reads[0].late, s.lateReads = true, s.lateReads+1
	}
}

func (s *Store) endLateRead() {
	if s.lateReads--; s.lateReads > 0 {
		return
	}
	for _, p := range s.peers {
		for _, id := range slices.SortedFunc(maps.Keys(p.wants), func(a, b ID) int { return bytes.Compare(a.Hash[:], b.Hash[:]) }) {
			p.retell(id)
		}
	}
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
	message, r.at, p.reads = append(message, make([]byte, size)...), s.Owner.Now(), append(p.reads, &r)
	s.Owner.Go(func() { sound, _, err = s.read(r.id, r.span, message[len(message)-size:]) }, func() {
		p.reads = slices.DeleteFunc(p.reads, func(other *request) bool { return other == &r })
		switch {
		case err != nil:
			s.Owner.DiskFailed(err)
		case r.late:
			s.endLateRead()
		case sound.covers(r.span):
			s.Owner.SendBlobs(p.key, message, wire.Pieces)
		default:
			if p.refuse(r); e.filed && !e.spoiled {
				s.noteSound(e, r.span, sound)
			}
		}
	})
}
