package host

import (
	"context"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// worthSaving reports whether a view has changed in more than a plan does. A restarting host and the
// commands on its folder go by the saved one. Plans change far more often, and are learnt again.
func worthSaving(old, current *view.View) bool {
	lasting := func(v view.View) view.View {
		v.Height, v.Head, v.Plan, v.Clock, v.Tenures = 0, ident.Hash{}, view.Plan{}, view.Clock{}, nil
		v.Sealed = nil
		return v
	}
	return old != current && !reflect.DeepEqual(lasting(*old), lasting(*current))
}

// saver writes memberships off the loops.
type saver struct {
	identity *identity
	logger   *slog.Logger
	wake     chan struct{}
	// A Body's file changes under the lock for the first byte of its identity, so that few others wait for its syncs.
	writing [256]sync.Mutex

	mu      sync.Mutex
	unsaved map[ident.Body]membership
}

func newSaver(id *identity, logger *slog.Logger) *saver {
	return &saver{identity: id, logger: logger, wake: make(chan struct{}, 1), unsaved: map[ident.Body]membership{}}
}

// note has m saved soon.
func (s *saver) note(m membership) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsaved[m.View.Body] = m
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *saver) run(ctx context.Context) {
	var retry backoff
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		for err := s.flush(); err != nil && ctx.Err() == nil; err = s.flush() {
			s.logger.Warn("cannot save the list of members", "error", err)
			retry.wait(ctx)
		}
	}
}

func (s *saver) flush() error {
	s.mu.Lock()
	ids := slices.Collect(maps.Keys(s.unsaved))
	s.mu.Unlock()
	for _, id := range ids {
		if err := s.flushBody(id); err != nil {
			return err
		}
	}
	return nil
}

func (s *saver) flushBody(id ident.Body) error {
	s.writing[id[0]].Lock()
	defer s.writing[id[0]].Unlock()
	s.mu.Lock()
	m, unsaved := s.unsaved[id]
	s.mu.Unlock()
	if !unsaved {
		return nil
	}
	if err := s.identity.save(m); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if latest := s.unsaved[id]; latest.View == m.View && maps.Equal(latest.Further, m.Further) {
		delete(s.unsaved, id)
	}
	return nil
}

// remove deletes the membership of a Body that has stopped.
func (s *saver) remove(id ident.Body) error {
	s.writing[id[0]].Lock()
	defer s.writing[id[0]].Unlock()
	s.mu.Lock()
	delete(s.unsaved, id)
	s.mu.Unlock()
	return removeFile(s.identity.pathOf(id))
}
