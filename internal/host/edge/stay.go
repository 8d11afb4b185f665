package edge

import (
	"context"
	"errors"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/lang/resident"
)

// stay keeps a resident's process running while its component is placed here. It needs no tenure,
// since the process changes nothing that the judge does not check.
type stay struct {
	name     string
	resident resident.Resident
	// cancel is nil unless it runs. ends counts the runs that were cancelled.
	cancel func()
	ends   int
}

func (s *stay) end() {
	if s.cancel != nil {
		s.cancel()
		s.cancel, s.ends = nil, s.ends+1
	}
}

// reviewStays follows the plan. A process goes on through every plan that leaves its component here.
func (e *Edges) reviewStays() {
	previous := e.stays
	e.stays = nil
	for c := range e.program.Instances {
		if host, placed := e.view.Plan.HostOf(c); !placed || host != e.Member.Self() {
			continue
		}
		stays := resident.Of(&e.program.Instances[c])
		if stays == nil {
			continue
		}
		s := &stay{name: e.program.Components[c].Name, resident: stays}
		if i := slices.IndexFunc(previous, func(old *stay) bool { return old.resident == stays }); i >= 0 {
			s = previous[i]
			previous = slices.Delete(previous, i, i+1)
		}
		e.stays = append(e.stays, s)
	}
	for _, s := range previous {
		s.end()
	}
}

func (e *Edges) advanceStay(s *stay) {
	if !e.able(s.name) {
		s.end()
		return
	} else if s.cancel != nil {
		return
	}
	var err error
	site, started, ends := e.site(s.name), e.Env.Now(), s.ends
	s.cancel = e.Devices.Go(func(ctx context.Context) {
		err = shield.Call(func() error { return s.resident.Stay(ctx, site) })
	}, func() {
		if s.ends != ends {
			return
		}
		ran := e.Env.Now() - started
		if s.end(); errors.Is(err, component.ErrNotDone) { // It never got ready, however long it tried.
			ran = 0
		}
		e.sourceFailed(s.name, err, started, ran)
		e.advance()
	})
}
