package api

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// release lets a recovered Body's sources and effects work. Whatever is due by now must first have
// reached its effect's outbox, or it would pass for new.
func release(r *Request) (any, error) {
	var request api.ReleaseRequest
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	if v := r.Body.View(); !v.Held && v.Recovery == nil {
		return nil, api.Errorf(body.Rejected, "the Body is not held")
	}
	// The barrier shows that this member has a leader, and so the Body's time.
	if _, err := access.Submit(r.Context(), r.Body, record.Command{Barrier: &struct{}{}}); err != nil {
		return nil, err
	}
	now, err := access.BodyTime(r.Context(), r.Body)
	if err != nil {
		return nil, err
	}
	var found backlog
	for deadline := time.Now().Add(access.CatchUp); ; time.Sleep(50 * time.Millisecond) {
		if found, err = backlogOf(r.Context(), r.Body, now); err != nil {
			return nil, err
		} else if found.behind == "" {
			break
		} else if time.Now().After(deadline) {
			return nil, api.Errorf(body.Busy, "the Body is still held, because %s", found.behind)
		}
	}
	if len(found.timed) > 0 && !request.WithTimers {
		return nil, api.Errorf(api.Unconfirmed, "the Body is still held, because %s set timers since the recovery, and the old Body may have "+
			"done what they lead to; wait until they have run out, or let them act", strings.Join(found.timed, ", "))
	}
	if len(found.undated) > 0 && !request.WithTimers {
		return nil, api.Errorf(api.Unconfirmed, "the Body is still held, because the calendar was behind the backup, and the old Body may have "+
			"reached the timers of %s; set the calendar and recover again, wait until they have run out, or let them act", strings.Join(found.undated, ", "))
	}
	return api.Release{InDoubt: found.actions}, access.Save(r.Context(), r.Body, record.Command{Release: &struct{}{}}, func(v *view.View) bool { return !v.Held && v.Recovery == nil })
}

// backlog is what lies on the way to a held Body's effects.
type backlog struct {
	// behind says which component has yet to handle something, if any has.
	behind string
	// timed names those whose values have set timers since the recovery.
	timed []string
	// undated names those with timers that may be overdue in truth.
	undated []string
	actions uint64
}

func backlogOf(ctx context.Context, b *host.Body, now time.Time) (found backlog, err error) {
	if b.View().Program.IsZero() {
		return found, nil
	}
	program, err := access.Deployed(ctx, b)
	if err != nil {
		return found, err
	}
	answer, err := access.Ask(ctx, b, body.Question{Traffic: true, Losses: true, Pending: true, Current: true})
	if err != nil {
		return found, err
	}
	found.actions = uint64(len(answer.Doubts))
	seen := make([]bool, len(program.Components))
	visit := func(c int) bool {
		if seen[c] {
			return false
		}
		seen[c] = true
		component := &program.Components[c]
		timers := answer.Pending[component.Name]
		if answer.Traffic[component.Name].Waiting > 0 || timers.Owed || timers.Due != 0 && timers.Due <= now.UnixNano() {
			found.behind = component.Name + " has yet to catch up; try again"
			if reason := b.View().Plan.Reason(c); reason != "" {
				found.behind = fmt.Sprintf("%s cannot catch up: %s", component.Name, reason)
			}
		}
		if timers.Fresh > 0 && len(component.From) > 0 {
			found.timed = append(found.timed, component.Name)
		}
		if timers.Undated {
			found.undated = append(found.undated, component.Name)
		}
		return true
	}
	for c := range program.Components {
		if component := &program.Components[c]; component.Edge == shape.Effect {
			found.actions += answer.Traffic[component.Name].Unacknowledged
			program.Upstream(c, visit)
		}
	}
	return found, nil
}
