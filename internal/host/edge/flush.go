package edge

import (
	"context"
	"errors"
	"maps"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shield"
)

// flusher is an effect whose actions may still be on their way when Act returns.
type flusher interface {
	// Flush waits until they have arrived. After an error, any of them may have.
	Flush(ctx context.Context, site component.Site, lease func() error) error
}

// flush ends a round. If it fails, what seemed done is tried again, or else is in doubt.
func (r *round) flush(ctx context.Context) {
	device, ok := r.instance.Effect.(flusher)
	if !ok {
		return
	}
	err := shield.Call(func() error { return device.Flush(ctx, r.site, r.lapsed) })
	if err == nil {
		return
	}
	seemsDone := func(_ uint64, o outcome) bool { return o.failure == nil && !o.kept }
	if r.shape.Repeatable && !errors.Is(err, component.ErrFailed) {
		r.outcomes, r.obstacle, r.tried = nil, err, max(r.tried, r.tasks[len(r.tasks)-1].seq)
		maps.DeleteFunc(r.early, seemsDone)
		return
	}
	for i, t := range r.tasks {
		if t.skip {
			continue
		}
		if i < len(r.outcomes) && seemsDone(t.seq, r.outcomes[i]) {
			r.outcomes[i] = r.doubted(t, err)
		} else if o, early := r.early[t.seq]; early && seemsDone(t.seq, o) {
			r.early[t.seq] = r.doubted(t, err)
		}
	}
}
