package edge

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

type limitedLamp struct {
	*lamp
	limit time.Duration
}

func (l limitedLamp) Timeout() time.Duration { return l.limit }

func TestAnActionThatOutlastsItsLimitIsAnObstacle(t *testing.T) {
	for _, limit := range []time.Duration{0, time.Minute} {
		l := &lamp{}
		w := newWorld(t, shape.Component{Edge: shape.Effect}, component.Instance{Effect: limitedLamp{l, limit}})
		l.w, l.during = w, func(seq uint64) error {
			if seq != 2 {
				return nil
			}
			if w.run(limit); w.obstacle != nil {
				t.Errorf("within a limit of %v, claims carry %+v", limit, w.obstacle)
			}
			if w.run(5 * time.Second); w.obstacle == nil || w.obstacle.Seq != 2 {
				t.Errorf("past a limit of %v, claims carry %+v", limit, w.obstacle)
			}
			return nil
		}
		w.place()
		w.hand(3)
		w.run(time.Hour)
		w.hand(1)
		w.run(time.Second)
		if equal(t, "actions", l.acted, upTo(4)); w.obstacle != nil {
			t.Errorf("claims still carry %+v", w.obstacle)
		}
	}
}

// mounted is a lamp whose probes wait for a hung folder.
type mounted struct {
	*lamp
	hangs *bool
}

func (m mounted) Probe(component.Site) error {
	if *m.hangs {
		m.w.run(time.Minute)
		if reasons := m.w.unable; len(reasons) == 0 || reasons[len(reasons)-1]["it"] == "" {
			m.w.t.Errorf("after a minute the host has said %v", reasons)
		}
		*m.hangs = false
	}
	return nil
}

func TestAHungFolderMakesItsHostWithdraw(t *testing.T) {
	for _, fromTheStart := range []bool{true, false} {
		l, hangs := &lamp{}, fromTheStart
		w := newWorld(t, shape.Component{Edge: shape.Effect}, component.Instance{Effect: mounted{l, &hangs}})
		l.w, l.during = w, func(uint64) error {
			hangs = !fromTheStart
			w.run(2 * time.Minute)
			return nil
		}
		w.place()
		w.hand(1)
		if w.run(time.Hour); len(w.unable) != 2 || len(w.unable[1]) > 0 {
			t.Errorf("the host has said %v", w.unable)
		}
	}
}
