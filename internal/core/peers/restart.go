package peers

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// farewell is a peer's word that its next boot will wind up the effects of these. It holds until that one greets.
type farewell struct {
	boots msg.IDSet
	until time.Duration
}

// BidFarewell tells every peer that this member restarts. It says nothing about the disk, so it may go when nothing else does.
func (s *Set) BidFarewell() {
	for _, p := range s.All {
		if p.Up {
			s.member.Env.Send(p.Key, wire.AppendUints(nil, msg.KindFarewell, s.member.Self.Boot, 0), wire.Control)
		}
	}
}

// TakeFarewell notes that a peer restarts.
func (s *Set) TakeFarewell(p *Peer, boot uint64) {
	if p.Greeted && boot == p.Boot {
		p.farewell = farewell{p.Greeting.Finishing.With(boot), s.member.Env.Now() + timing.RestartPatience}
	}
}

// Finishes reports whether a host lives, and will report what the effects of one of its ended boots have done.
func (s *Set) Finishes(key ident.Key, boot uint64) bool {
	if key == s.member.Key {
		return s.member.Finishing.Has(boot)
	}
	p := s.ByKey(key)
	return p != nil && (p.Present() && p.Greeting.Finishing.Has(boot) || p.farewell.boots.Has(boot) && s.member.Now < p.farewell.until)
}
