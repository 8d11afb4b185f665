package depot

import (
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

// Shelf is a blind holder's duty to keep sealed blobs. It is the blob.Catalog of its Store.
type Shelf struct {
	member *local.Facts
	// The speaker has a stream while the replica with replicaID takes that leader's orders.
	speaker
	replicaID uint64
	orders    []order
	dropped   map[blob.ID]bool
	// unread has the files that this round has yet to check, the next of them at checkAt.
	unread  []blob.ID
	checkAt time.Duration
}

// order is a blob to fetch. It is begun once there is room for it.
type order struct {
	word
	begun bool
}

// NewShelf returns a Shelf that has no leader yet.
func NewShelf(m *local.Facts) *Shelf { return &Shelf{member: m, speaker: speaker{item: msg.UpShelf}} }

// Needs implements blob.Catalog.
func (s *Shelf) Needs(name blob.ID) bool {
	return slices.ContainsFunc(s.orders, func(o order) bool { return o.name == name && o.begun })
}

// Keeps implements blob.Catalog.
func (s *Shelf) Keeps(name blob.ID) bool {
	r := s.member.Replica
	return !s.dropped[name] && (r == nil || !r.HandedBack())
}

// Damaged has the leader supply a blob again.
func (s *Shelf) Damaged(name blob.ID) {
	if s.stream != nil {
		s.say(wordDamaged, name, 0)
		s.member.WakeAt(s.member.Now)
	}
}

// obeys reports whether the replica counts, and can never again obey a leader from before that of a stream.
func (s *Shelf) obeys(stream *leaderstream.Stream) bool {
	m, r := s.member, s.member.Replica
	return stream != nil && m.Active() && r != nil && r.Blind() && r.Started() && r.Standing() == replica.Sound &&
		!m.View().Retired(r.ReplicaID()) && r.Term() == stream.Term && r.SavedTerm() == stream.Term
}

// Poll follows the member's leader stream, which may be nil.
func (s *Shelf) Poll(stream *leaderstream.Stream) {
	if !s.obeys(stream) {
		s.stream, s.words, s.orders, s.dropped = nil, nil, nil, nil
		return
	}
	store := s.member.Blobs
	if replicaID := s.member.Replica.ReplicaID(); stream != s.stream || replicaID != s.replicaID {
		s.stream, s.replicaID, s.listing = stream, replicaID, s.listing+1
		s.words, s.orders, s.dropped = nil, nil, map[blob.ID]bool{}
		s.list()
	}
	s.orders = slices.DeleteFunc(s.orders, func(o order) bool {
		synced := store.Sealed(o.name)
		if synced {
			s.say(wordSynced, o.name, o.number)
		}
		return synced
	})
	for i := range s.orders {
		o := &s.orders[i]
		if o.begun = o.begun || s.hasRoom(o.name); o.begun {
			store.Keep(o.name, stream.Peer.Key)
		}
	}
	s.flush()
	s.checkNext()
}

// One file is read every checkGap, and none twice within proofLasts.
const checkGap, proofLasts = 10 * time.Second, time.Hour

// checkNext finds damage while there is a home to mend it, since nothing else reads a sealed blob until that is gone.
func (s *Shelf) checkNext() {
	m, store := s.member, s.member.Blobs
	if m.Now < s.checkAt {
		if len(s.unread) > 0 {
			m.WakeAt(s.checkAt)
		}
		return
	}
	if s.checkAt = m.Now + checkGap; len(s.unread) == 0 {
		s.unread = slices.DeleteFunc(store.Filed(), func(name blob.ID) bool { return !store.Sealed(name) || store.ProvenSince(name, m.Now-proofLasts) })
	}
	if len(s.unread) > 0 {
		store.Check(s.unread[0])
		s.unread = s.unread[1:]
	}
}

func (s *Shelf) list() {
	for _, name := range s.member.Blobs.Filed() {
		if s.member.Blobs.Sealed(name) {
			s.say(wordListed, name, 1)
		} else {
			s.say(wordListed, name, 0)
		}
	}
	s.say(wordReplica, blob.ID{}, s.replicaID)
}

func (s *Shelf) hasRoom(name blob.ID) bool {
	return credit.Fits(int64(name.Size)*int64(s.member.Tuning.DiskScale), s.member.Condition.DiskFree)
}

// Take follows the orders in a msg.DownShelf, and reports whether that made sense.
func (s *Shelf) Take(stream *leaderstream.Stream, listing uint64, payload []byte) bool {
	if s.Poll(stream); s.stream == nil || listing != s.listing {
		return true
	}
	store := s.member.Blobs
	maps.DeleteFunc(s.dropped, func(name blob.ID, _ bool) bool { return !store.HasFile(name) })
	s.member.WakeAt(s.member.Now)
	return eachWord(payload, func(w word) {
		s.orders = slices.DeleteFunc(s.orders, func(o order) bool { return o.name == w.name })
		switch w.kind {
		case wordFetch:
			delete(s.dropped, w.name)
			s.orders = append(s.orders, order{word: w})
		case wordDrop:
			if w.number != unlessWhole || !store.Sealed(w.name) {
				s.dropped[w.name] = true
				store.Sweep()
			}
		}
	})
}
