package edge

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// farLamp is 30 ms away, and loses the actions of its third round.
type farLamp struct {
	lamp
	flushes       int
	arrived, lost []int64
}

func (l *farLamp) Flush(context.Context, component.Site, func() error) error {
	sent := l.acted
	l.acted, l.w.now = nil, l.w.now+30*time.Millisecond
	if l.flushes++; l.flushes == 3 {
		l.lost = sent
		return errors.New("hung up")
	}
	l.arrived = append(l.arrived, sent...)
	return nil
}

func TestActionsShareAFlushAndItsFailure(t *testing.T) {
	for _, repeatable := range []bool{false, true} {
		l := &farLamp{}
		l.w = newWorld(t, shape.Component{Edge: shape.Effect, Repeatable: repeatable}, component.Instance{Effect: l})
		l.w.place()
		l.w.hand(1000)
		l.w.run(time.Minute)
		if len(l.lost) < 2 || l.flushes > 50 || l.w.cursor != 1000 {
			t.Fatalf("%d confirmed in %d flushes, of which one lost %d", l.w.cursor, l.flushes, len(l.lost))
		}
		var unsure []int64
		for _, ack := range l.w.acks {
			for _, seq := range ack.Unsure {
				unsure = append(unsure, int64(seq))
			}
		}
		if repeatable {
			l.lost = nil
		}
		equal(t, "doubts", unsure, l.lost)
		equal(t, "actions and doubts", slices.Sorted(slices.Values(append(l.arrived, unsure...))), upTo(1000))
	}
}
