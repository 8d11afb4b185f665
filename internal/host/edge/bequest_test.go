package edge

import (
	"context"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// resume is granted unless a successor has claimed.
func (w *world) resume(tenure uint64) *body.Error {
	if w.claimed > 1 {
		return &body.Error{Code: body.Closed}
	}
	w.closing = tenure
	return nil
}

// restart replaces the Edges after a gap, and moves the effect away meanwhile.
func (w *world) restart(gap time.Duration) {
	left := w.edges.Bequeath(w.After)
	w.moveAway()
	w.run(gap)
	w.edges = New(w.edges.Config)
	w.edges.Inherit(left)
	w.edges.Changed()
}

// valve is an effect whose action lasts as long as a function does.
type valve func(context.Context)

func (v valve) Act(ctx context.Context, _ component.Site, action component.Action) ([]component.Value, error) {
	v(ctx)
	return []component.Value{action.Value}, ctx.Err()
}

// duringAnAction runs a function two seconds into the only action of a world.
func duringAnAction(t *testing.T, f func(*world, context.Context)) (w *world) {
	w = newWorld(t, shape.Component{Edge: shape.Effect, Repeatable: true}, component.Instance{Effect: valve(func(ctx context.Context) {
		w.run(2 * time.Second)
		f(w, ctx)
	})})
	w.place()
	w.hand(1)
	w.run(time.Hour)
	return w
}

func TestAnActionOutlastsRestartsOfItsMember(t *testing.T) {
	w := duringAnAction(t, func(w *world, _ context.Context) {
		for range 3 {
			w.restart(w.lease / 2)
			w.run(2 * time.Second)
		}
	})
	if equal(t, "answers", w.answers(), upTo(1)); w.closing != 0 {
		t.Error("the successor is still held back")
	}
}

func TestAnActionThatIsNotResumedEndsBeforeItsSuccessorBegins(t *testing.T) {
	for name, restart := range map[string]func(*world){
		"a slow start": func(w *world) { w.restart(w.lease - 1) },
		"a cut": func(w *world) {
			w.cut = true
			w.restart(0)
			w.run(w.lease / 2)
			w.restart(0)
			w.run(w.lease/2 - 1)
		},
		"a refusal": func(w *world) {
			w.claimed = 2
			w.restart(0)
			w.run(commitTime)
		},
	} {
		var cause error
		duringAnAction(t, func(w *world, ctx context.Context) {
			restart(w)
			cause = ctx.Err()
		})
		if cause == nil {
			t.Errorf("the action goes on after %s", name)
		}
	}
}

func TestALoneHoldersActionGoesOnUntilItsNextPlan(t *testing.T) {
	var before, after error
	duringAnAction(t, func(w *world, ctx context.Context) {
		w.view.Members[0].ReplicaID, w.view.Holders.Voters, w.cut = 1, []uint64{1}, true
		w.restart(5 * time.Second)
		before = ctx.Err()
		w.view.Plan.Hosts = append(w.view.Plan.Hosts, here)
		w.moveAway()
		w.run(w.lease - 1)
		after = ctx.Err()
	})
	if before != nil || after == nil {
		t.Errorf("the action had %v before the plan, and %v after it", before, after)
	}
}
