// Package peers keeps who is in touch with this member, what each last announced, and the way to send to them.
//
// Nothing is sent once the member has stopped or its disk has failed, since what it read could be wrong.
package peers

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Set is a member's peers, in the order in which it first met them.
type Set struct {
	All []*Peer
	// Me is the member's own end of its leader stream while it leads.
	Me *Peer
	// YieldsAt is when it may next give up the lead for a better holder.
	YieldsAt time.Duration
	// Unfit is the last list of unfit replicas that any leader gave, if KnowsUnfit.
	Unfit      msg.IDSet
	KnowsUnfit bool
	// Reach is what the member last announced of its own sessions.
	Reach msg.Reach

	member     *local.Facts
	loopback   []looped
	enclosures [][]byte
	// distance holds until distanceDue.
	distance, distanceDue time.Duration
}

// NewSet returns an empty set.
func NewSet(m *local.Facts) *Set {
	return &Set{member: m, Me: &Peer{Key: m.Key, Up: true, Boot: m.Self.Boot, Greeted: true}}
}

// Remove forgets a peer that is not a member.
func (s *Set) Remove(p *Peer) {
	s.All = slices.DeleteFunc(s.All, func(other *Peer) bool { return other == p })
}

// Opening holds the challenges that came with a session, which spare its contact half a round trip.
// Ours is one that no message from before the session can hold, and Theirs is the same for the peer. Either may be 0.
type Opening struct{ Ours, Theirs uint64 }

// Up says that a session with another host is open.
func (s *Set) Up(key ident.Key, opening Opening) {
	p := s.ByKey(key)
	if p == nil && key != s.member.Key {
		p = &Peer{Key: key}
		s.All = append(s.All, p)
	}
	if p != nil {
		s.ReviewBlind(p)
	}
	if p != nil && !p.Up {
		p.Up, p.ToldView = true, false
		p.GreetAtOnce() // No entries are ahead on a new session, and a request for votes must not overtake the greeting.
		p.opening, p.Heard = opening.Ours, opening.Theirs
	}
	if p != nil && p.Boot == 0 {
		p.MustGreet = true // it may have become a member only just now
	}
}

// Challenge is a number that no message from before the present contact with a peer can hold.
func (s *Set) Challenge(p *Peer) uint64 { return s.member.Self.Boot + p.ended }

// Answers reports whether a greeting was made for the contact that is about to begin.
func (s *Set) Answers(p *Peer, g *msg.Greeting) bool {
	return g.Heard == s.Challenge(p) || g.Heard != 0 && g.Heard == p.opening
}

// ByKey returns a peer, or nil.
func (s *Set) ByKey(key ident.Key) *Peer {
	for _, p := range s.All {
		if p.Key == key {
			return p
		}
	}
	return nil
}

// WithReplica returns the peer whose Raft messages count for a replica, or nil.
func (s *Set) WithReplica(replicaID uint64) *Peer {
	for _, p := range s.All {
		if p.ReplicaID == replicaID && replicaID != 0 {
			return p
		}
	}
	return nil
}

// SoundMajority reports whether a majority of holders are in touch, with disks that nothing has ruled out.
func (s *Set) SoundMajority(holders view.Holders) bool {
	return holders.Majority(func(replicaID uint64) bool {
		return s.WithReplica(replicaID) != nil || s.member.Replica != nil && s.member.Replica.ReplicaID() == replicaID && s.member.Replica.Standing() == replica.Sound
	})
}

// Leading returns the peer that claims to lead the highest term, if any.
func (s *Set) Leading() (best *Peer) {
	for _, p := range s.All {
		if p.Present() && p.Greeting.Leading != 0 && (best == nil || p.Greeting.Leading > best.Greeting.Leading) {
			best = p
		}
	}
	return best
}

// Ready reports whether the replica with an id can vote and write at present.
func (s *Set) Ready(replicaID uint64) bool {
	if replicaID == s.member.Replica.ReplicaID() {
		return s.member.Ready()
	}
	p := s.WithReplica(replicaID)
	return p != nil && p.Greeting.Ready && (!p.Blind || !s.homeDiffers())
}

// LastGreeted is when the newest of the present peers came.
func (s *Set) LastGreeted() (latest time.Duration) {
	for _, p := range s.All {
		if p.Greeted {
			latest = max(latest, p.GreetedAt)
		}
	}
	return latest
}

// Newest returns the highest version at which a member can work, or 0 if that member is not in touch.
func (s *Set) Newest(key ident.Key) version.Number {
	if key == s.member.Key {
		return s.member.Versions().Newest
	}
	if p := s.ByKey(key); p != nil {
		return p.Greeting.Versions.Newest
	}
	return 0
}
