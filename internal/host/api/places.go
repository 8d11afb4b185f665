package api

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
)

const (
	// maxStreams of JSON lines may be open for one Body. Each has a client, with buffers of its own.
	maxStreams = 256
	// maxReports are drawn up at once for one Body, since each takes a share of a turn of its loop.
	maxReports = 4
	// maxLargeHooks of a Body's webhooks may hold more than maxRequestBytes at once.
	maxLargeHooks = 4
)

// places bounds the requests of each sort that are served for one Body at once.
// Webhooks have places of their own, since streams may keep theirs for ever.
type places struct {
	streams, hooks, largeHooks, reports *semaphore.Weighted
	lanes                               lanes
	desks                               desks
	// refusalLogged is when a refused webhook was last logged, by access.Clock.
	refusalLogged atomic.Int64
}

func newPlaces() *places {
	return &places{
		streams: semaphore.NewWeighted(maxStreams), hooks: semaphore.NewWeighted(maxStreams),
		largeHooks: semaphore.NewWeighted(maxLargeHooks), reports: semaphore.NewWeighted(maxReports),
		lanes: lanes{open: map[errand]*sharedSender{}}, desks: desks{open: map[deskKey]*callWatcher{}, cleared: map[string]*body.Program{}},
	}
}

func (s *Server) placesOf(id ident.Body) *places {
	found, known := s.places.Load(id)
	if !known {
		found, _ = s.places.LoadOrStore(id, newPlaces())
	}
	return found.(*places)
}
