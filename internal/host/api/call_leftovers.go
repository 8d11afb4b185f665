package api

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/stream"
)

// A program's shape speaks only for the values that have met no other program. An earlier one may have left a copy anywhere,
// and nothing tells when a repeated call first entered. So the host waits until it has seen the way to the output empty once.
// See journal/bugs/repeated-call-changes-outcome.md.

// hasCleared reports whether the way to an output has held nothing at some moment under this program.
func (all *desks) hasCleared(ctx context.Context, b *host.Body, program *body.Program, output string) bool {
	all.mu.Lock()
	known := all.cleared[output] == program
	all.mu.Unlock()
	if known {
		return true
	}
	counts, err := access.Ask(ctx, b, body.Question{Current: true, Traffic: true, Lineage: program.Hash})
	if err != nil || counts.LookedAt != program.Hash || !isEmpty(program, output, &counts) {
		return false
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.cleared, func(_ string, other *body.Program) bool { return other != program })
	all.cleared[output] = program
	return true
}

// isEmpty reports whether nothing on the way to an output holds a value that could have a call's id.
func isEmpty(program *body.Program, output string, counts *body.Answer) bool {
	end, empty := program.Index(output)
	if !empty {
		return false
	}
	seen := map[int]bool{}
	program.Upstream(end, func(c int) bool {
		spec := &program.Components[c]
		if seen[c] || !slices.ContainsFunc(spec.Ports, func(p shape.Port) bool { return holdsText(p.Type) }) && c != end {
			return false
		}
		seen[c] = true
		has := counts.Traffic[spec.Name]
		acts := spec.Edge == shape.Effect && has.Unacknowledged > 0
		keeps := len(spec.From) > 0 && (has.Timers > 0 || has.StateBytes > 0 && !passesEachOnce(program, c))
		empty = empty && has.Waiting == 0 && !acts && !keeps
		return empty
	})
	return empty
}

// awaitEnd follows a failure that is final in the program in which it arose. It reports whether no answer can still come,
// and sole if none can have come either. It gives up once the call has an answer. With fresh, this try has saved the value.
func (d *callWatcher) awaitEnd(ctx context.Context, r *Request, failedAt string, fresh bool, expected expectation) (ended, sole bool) {
	for pause := time.Millisecond; len(expected.answers) == 0; pause = min(2*pause, longestLook) {
		if latest, err := stream.Latest(ctx, r.Body); err == nil {
			if latest == d.program && fresh {
				return true, true
			}
			if onTheWay, alone := placeIn(latest, failedAt); latest != d.program && onTheWay && !alone {
				break // The value may have waited for a deploy that forks it.
			}
			if r.places.desks.hasCleared(ctx, r.Body, latest, d.output) {
				return true, false
			}
		}
		select {
		case <-ctx.Done():
			return false, false
		case <-time.After(pause):
		}
	}
	return false, false
}
