package coop

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// relays lists where the Body's relays listen.
func (b Body) relays() (places []string) {
	for _, member := range b.Members {
		for _, addr := range member.Addrs {
			if place, label := relay.Route(addr); label != "" && !slices.Contains(places, place) {
				places = append(places, place)
			}
		}
	}
	return places
}

// tryRelays connects once to each relay of the Bodies that did not answer.
func (s *survey) tryRelays(ctx context.Context) {
	s.lostRelays = map[string]error{}
	tried := map[string]bool{}
	var trying errgroup.Group
	trying.SetLimit(hostsAtOnce)
	for _, b := range s.bodies {
		for _, place := range b.relays() {
			if b.Reached || tried[place] {
				continue
			}
			tried[place] = true
			trying.Go(func() error {
				conn, err := (&net.Dialer{Timeout: hostPatience}).DialContext(ctx, "tcp", place)
				if err == nil {
					return conn.Close()
				}
				s.mu.Lock()
				defer s.mu.Unlock()
				s.lostRelays[place] = err
				return nil
			})
		}
	}
	_ = trying.Wait() // Only a close can fail.
}

// explainSilence says what keeps a Body from answering, if that is known, and whether that lies at its home.
func (s *survey) explainSilence(b Body) (obstacle string, atHome bool) {
	for _, member := range b.Members {
		if refusal, ok := errors.AsType[*api.Error](s.failures[member.Key]); ok && refusal.Code == api.Denied {
			return "its host answers, but does not admit this operator", true
		}
	}
	places := b.relays()
	if len(places) == 0 || slices.ContainsFunc(places, func(place string) bool { return s.lostRelays[place] == nil }) {
		return "", true
	}
	return fmt.Sprintf("its relay %s cannot be reached from here: %v", places[0], s.lostRelays[places[0]]), false
}
