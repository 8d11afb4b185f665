package host

import (
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// urgency says how badly a Body needs a member that has yet to start, the worst first.
type urgency int

const (
	// A member is awaited if a client has come for it, or it offers something that no other does.
	awaited urgency = iota
	// One is wanted if the hosts that are connected cannot do without it. That holds for all until the first few have started and dialled.
	wanted
	spared
)

// starts gives members their turns to replay their logs. That is the most of what a restarted host must do
// before its Bodies can use it, and it has only its share of a machine. See journal/return-order.md.
type starts struct {
	mu sync.Mutex
	// free counts the places that are left.
	free    int
	waiting []start
}

type start struct {
	urgency func() urgency
	begin   chan struct{}
}

// await waits for a place, which goes to whoever is most urgent when it comes free.
func (s *starts) await(urgency func() urgency) (done func()) {
	own := start{urgency, make(chan struct{})}
	s.change(func() { s.waiting = append(s.waiting, own) })
	<-own.begin
	return func() { s.change(func() { s.free++ }) }
}

// review follows a change of urgency.
func (s *starts) review() { s.change(func() {}) }

func (s *starts) change(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for change(); s.free > 0 && len(s.waiting) > 0; s.free-- {
		next, most := 0, spared
		for i := 0; i < len(s.waiting) && most > awaited; i++ {
			if u := s.waiting[i].urgency(); u < most {
				next, most = i, u
			}
		}
		if most == spared && s.free == 1 { // The last is for whoever becomes urgent meanwhile.
			return
		}
		close(s.waiting[next].begin)
		s.waiting = slices.Delete(s.waiting, next, next+1)
	}
}

// awaitReplay waits for the Body's turn to replay its log, and returns the end of that.
func (b *Body) awaitReplay() (done func()) {
	if aloneOffers(b.View(), b.host.Key(), func(ident.Key) bool { return true }) {
		b.Hurry()
	}
	return b.host.builder.starts.await(b.urgency)
}

// urgency may change while the member waits. Clients dial a starting host only if they have found no better.
func (b *Body) urgency() urgency {
	switch {
	case len(b.hurry) > 0:
		return awaited
	case !spares(b.View(), b.host.Key(), b.host.connected):
		return wanted
	}
	return spared
}

func (h *Host) connected(key ident.Key) bool {
	_, connected := h.transport.Age(key)
	return connected
}

// spares reports whether the other hosts that are there have a majority, and all that this one offers.
// A remote holder's start costs too little to be put off.
func spares(v *view.View, self ident.Key, connected func(ident.Key) bool) bool {
	own := v.MemberByKey(self)
	return own != nil && !own.Remote && !aloneOffers(v, self, connected) && v.Holders.Majority(func(replicaID uint64) bool {
		m := v.MemberByReplica(replicaID)
		return m != nil && m.Key != self && connected(m.Key)
	})
}

// aloneOffers reports whether a member offers something that no other host that is there does, so that components may be waiting for it.
func aloneOffers(v *view.View, self ident.Key, there func(ident.Key) bool) bool {
	return slices.ContainsFunc(offersOf(v, self), func(offer string) bool {
		return !slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.Key != self && there(m.Key) && slices.Contains(m.Offers, offer) })
	})
}
