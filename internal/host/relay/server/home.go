package server

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/hearthnet/bodyline/internal/host/relay"
)

const (
	// strangerShare is the part of a home's Rate that its strangers get, beside it.
	strangerShare = 8
	// strangerBurst lets a few browsers load the page at full speed before they sign in.
	strangerBurst = 1 << 20
	// reviewEvery is how soon a home that is no longer admitted loses its connections.
	reviewEvery = 2 * time.Second
)

// home is one Body's share of the relay. Strangers have a share of their own there, so they take nothing from those with a credential.
type home struct {
	name  string
	lines map[*line]bool
	// vouched has the calls with a credential, and strangers the others, oldest first.
	vouched            map[*call]bool
	strangers          []*call
	rate, strangerRate *rate.Limiter
	// disownedAt is when the home under its new pass ended this one, if it has.
	disownedAt time.Time
}

// newHome needs s.mu.
func (s *Server) newHome(name string) *home {
	h := &home{
		name: name, lines: map[*line]bool{}, vouched: map[*call]bool{},
		rate:         rate.NewLimiter(rate.Limit(s.config.Rate), max(s.config.Rate/4, chunkBytes)),
		strangerRate: rate.NewLimiter(rate.Limit(s.config.Rate)/strangerShare, strangerBurst),
	}
	s.homes[name] = h
	return h
}

// forgetIfIdle needs s.mu.
func (s *Server) forgetIfIdle(h *home) {
	if len(h.lines)+len(h.vouched)+len(h.strangers) == 0 && s.homes[h.name] == h {
		delete(s.homes, h.name)
	}
}

// displaced picks the stranger that must make way for one from this source. That is the oldest of the source with the most,
// if that has more than its share, or else the oldest that has had its time. It returns nil if the newcomer must wait.
func (h *home) displaced(source netip.Prefix) *call {
	held, most := map[netip.Prefix]int{}, 0
	for _, c := range h.strangers {
		held[c.source]++
		most = max(most, held[c.source])
	}
	for _, c := range h.strangers {
		if held[c.source] == most && (most > held[source]+1 || time.Since(c.began) > strangerGrace) {
			return c
		}
	}
	return nil
}

func (h *home) hasStrangerRoom() bool { return len(h.strangers) < relay.MaxStrangers }

// watchFolder ends what a home has once its operator has revoked it.
func (s *Server) watchFolder(ctx context.Context) {
	for ticker := time.Tick(reviewEvery); !s.config.Open; {
		select {
		case <-ctx.Done():
			return
		case <-ticker:
			s.review()
		}
	}
}

func (s *Server) review() {
	s.mu.Lock()
	served := slices.Collect(maps.Values(s.homes))
	s.mu.Unlock()
	// These were all admitted before the folder is read, so one that is missing there has been revoked.
	admitted, err := s.config.Folder.names()
	if err != nil {
		s.config.Logger.Warn("cannot read which homes are admitted", "error", err)
		return
	}
	for _, h := range served {
		if _, found := slices.BinarySearch(admitted, h.name); !found && !s.admits(h.name) {
			s.evict(h)
		}
	}
}

func (s *Server) evict(h *home) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(h.disownedAt) < partingGrace {
		return
	}
	for l := range h.lines {
		s.dropLine(l)
	}
	for _, c := range slices.AppendSeq(slices.Clone(h.strangers), maps.Keys(h.vouched)) {
		s.dropCall(c)
	}
}
