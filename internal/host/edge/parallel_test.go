package edge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// server is an effect that takes eight actions at once.
type server struct {
	mu     sync.Mutex
	acted  []int64
	during func(seq uint64) error
}

func (*server) Parallel() int { return 8 }

func (s *server) Act(_ context.Context, _ component.Site, action component.Action) ([]component.Value, error) {
	if err := s.during(action.Seq); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.acted = append(s.acted, action.Value.Int())
	return []component.Value{action.Value}, nil
}

func newServer(t *testing.T, values int, during func(seq uint64) error) (*world, *server) {
	s := &server{during: during}
	w := newWorld(t, shape.Component{Edge: shape.Effect}, component.Instance{Effect: s})
	w.place()
	w.hand(values)
	return w, s
}

func TestParallelActionsOverlapAndTheirResultsKeepTheirOrder(t *testing.T) {
	// The first action is alone, and none of the next eight ends until all have begun.
	var begun sync.WaitGroup
	begun.Add(8)
	w, s := newServer(t, 100, func(seq uint64) error {
		if 2 <= seq && seq <= 9 {
			begun.Done()
			begun.Wait()
		}
		return nil
	})
	w.run(time.Minute)
	equal(t, "actions", slices.Sorted(slices.Values(s.acted)), upTo(100))
	equal(t, "results", w.answers(), upTo(100))
}

func TestActionsThatPassedARefusedOneAreNotRepeated(t *testing.T) {
	for _, moves := range []bool{false, true} {
		refuses := true
		w, s := newServer(t, 20, func(seq uint64) error {
			if seq == 4 && refuses {
				return component.NotDone(errors.New("refused"))
			}
			return nil
		})
		if w.run(10 * time.Second); w.cursor != 3 || w.claimed < 9 || len(s.acted) != 8 {
			t.Fatalf("%d confirmed and %d claimed after acting on %v", w.cursor, w.claimed, s.acted)
		}
		if refuses = moves; moves {
			w.moveAway()
		}
		if w.run(time.Minute); !moves {
			equal(t, "actions", slices.Sorted(slices.Values(s.acted)), upTo(20))
			continue
		}
		equal(t, "not done", w.lates[0].Late.Undone[:1], []uint64{4})
		equal(t, "done", w.lates[0].Late.Failed, span(5, 9))
	}
}
