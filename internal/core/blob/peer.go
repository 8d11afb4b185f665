package blob

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The items of a message between Stores. Each is its kind and an ID, and then what is said here.
const (
	itemWant   = iota + 1 // asks for an itemHave now, and at each change
	itemUnwant            // ends that
	itemHave              // the pieces that the sender can serve, and those that it has been asked for
	itemAsk               // a number, and a span of pieces
	itemPieces            // that number, and the bytes, or none if the sender lacks them or the time
	itemCheck             // says that the pieces which the sender gathered did not match the hash
)

// peer is another member's Store, for as long as no message between the two is lost.
type peer struct {
	key ident.Key
	// heard is the number of its last message, and items the next to it.
	heard uint64
	items []byte

	// unanswered holds the numbers of what it has been asked for.
	unanswered map[uint64]bool
	window     flight.Window

	// wants holds the blobs that it seeks, and untold those of them that have changed here.
	wants  map[ID]bool
	untold []ID
	// requests wait for the link, if stuck, or for the disk, which is busy with reads.
	requests []request
	reads    []*request
	stuck    bool
}

func (p *peer) say(kind uint64, id ID) { p.items = id.Append(wire.AppendUints(p.items, kind)) }

// Meet says that messages to and from a member now arrive.
func (s *Store) Meet(key ident.Key) { s.meet(key) }

func (s *Store) meet(key ident.Key) *peer {
	for _, p := range s.peers {
		if p.key == key {
			return p
		}
	}
	p := &peer{key: key, unanswered: map[uint64]bool{}, wants: map[ID]bool{}}
	s.peers = append(s.peers, p)
	for _, e := range s.active {
		if e.sought {
			s.addSource(e, p)
		}
	}
	return p
}

// Lose ends Meet. What was asked of the member is asked of others.
func (s *Store) Lose(key ident.Key) {
	i := slices.IndexFunc(s.peers, func(p *peer) bool { return p.key == key })
	if i < 0 {
		return
	}
	lost := s.peers[i]
	s.peers, s.unswept = slices.Delete(s.peers, i, i+1), s.unswept || len(lost.wants) > 0
	for _, e := range s.active {
		e.sources = slices.DeleteFunc(e.sources, func(from *source) bool { return from.peer == lost })
		e.stir()
	}
}

// Stagger says that this member is so manyth of the count that pull at once.
func (s *Store) Stagger(turn, count int) { s.turn, s.turns = turn, max(count, 1) }

// Receive takes a message from another member's Store, and keeps the slice.
func (s *Store) Receive(from ident.Key, in *wire.Reader) {
	p := s.meet(from)
	// Pieces have no number, since other messages overtake them.
	if number := in.Uint(); number != 0 && number <= p.heard {
		return
	} else if number != 0 {
		p.heard = number
	}
	for in.More() {
		kind := in.Uint()
		id, ok := ReadStoredID(in)
		if !ok {
			return
		}
		switch kind {
		case itemWant:
			s.takeWant(p, id)
		case itemUnwant:
			delete(p.wants, id)
			if e := s.entries[id]; s.sweeping && e != nil && !e.spoiled && s.isGarbage(e) {
				s.spoil(e)
			}
		case itemCheck:
			s.Check(id)
		case itemHave:
			s.takeHave(p, id, in.Bytes(), in.Bytes())
		case itemAsk:
			p.requests = append(p.requests, request{id: id, number: in.Uint(), span: span{in.Small(), in.Small()}, at: s.Owner.Now()})
		case itemPieces:
			s.takePieces(p, id, in.Uint(), in.Bytes())
		}
	}
}

// tell sends what the round has gathered for each peer.
func (s *Store) tell() {
	for _, p := range s.peers {
		s.serve(p)
	}
	for _, p := range s.peers {
		for _, id := range p.untold {
			p.say(itemHave, id)
			e := cmp.Or(s.entries[id], &entry{})
			given := e.given
			if len(s.peers) == 1 { // It asks last for what others have been given, and there are no others.
				given = nil
			}
			p.items = wire.AppendBytes(wire.AppendBytes(p.items, []byte(s.offered(e))), []byte(given))
		}
		if p.untold = p.untold[:0]; len(p.items) > 0 {
			s.messages++
			s.Owner.SendBlobs(p.key, append(wire.AppendUints(s.Owner.BlobMessage(10+len(p.items)), s.messages), p.items...), wire.Ordinary)
			p.items = p.items[:0]
		}
	}
}

// NoteMemory notes what a Poll with nothing to do reads.
func (s *Store) NoteMemory(h *prefetch.Habit) {
	prefetch.Note(h, s)
	prefetch.NoteSlice(h, s.peers)
	for _, p := range s.peers {
		prefetch.Note(h, p)
	}
}
