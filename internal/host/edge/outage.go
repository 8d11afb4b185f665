package edge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shield"
)

// This file sends the notice that a program has for an outage. It is the one action that no log covers, since there
// is no majority to save it. An outage is known by the last epoch before it. See journal/hearing-of-trouble.md.

const (
	// outageLooks is how often within its wait a host looks for a majority, and so at least every mostBetweenLooks.
	outageLooks      = 8
	mostBetweenLooks = 10 * time.Second
	// outageTurn is how much longer each host waits than the one before it, which is enough to hear that it has sent.
	outageTurn = 15 * time.Second
)

// Outages remembers for which outage the notice has gone. It is used on the loop.
type Outages interface {
	// Noticed returns the epoch that was last given to SetNoticed, also before a restart, or 0.
	Noticed() uint64
	// SetNoticed also makes it body.Condition.Noticed.
	SetNoticed(epoch uint64)
}

// outageWatch is the watch for one program.
type outageWatch struct {
	name   string
	notice *component.OutageNotice
	// since is when the last majority was seen, or the host woke, and lookedAt when it last looked.
	since, lookedAt time.Duration
	sending         bool
	// anchored is set once a record has been asked for to follow the deploy.
	anchored bool
}

func (w *outageWatch) pace() time.Duration { return min(w.notice.After/outageLooks, mostBetweenLooks) }

// reviewOutageWatch follows a program. One without a notice sets no timer.
func (e *Edges) reviewOutageWatch() {
	for c := range e.program.Instances {
		teller, ok := e.program.Instances[c].Effect.(component.OutageTeller)
		if !ok || teller.OutageNotice() == nil || e.Outages == nil {
			continue
		}
		if notice, now := teller.OutageNotice(), e.Env.Now(); e.outage == nil || e.outage.notice != notice {
			e.outage = &outageWatch{name: e.program.Components[c].Name, notice: notice, since: now, lookedAt: now}
			e.lookForOutage(e.outage)
		}
		return
	}
	e.outage = nil
}

func (e *Edges) lookForOutage(w *outageWatch) {
	if e.outage != w {
		return
	}
	e.after(w.pace(), func() { e.lookForOutage(w) })
	now, s := e.Env.Now(), e.Member.Status()
	if s.Majority && !w.anchored {
		// A disk learns that a deploy is saved only with the next entry. Without one, a host that restarts alone would not have this program.
		w.anchored = true
		e.Member.Submit(record.Command{Barrier: &struct{}{}}, func(_ record.Result, err *body.Error) { w.anchored = err == nil })
	}
	slept := now-w.lookedAt > w.pace()+mostBetweenLooks
	if w.lookedAt = now; s.Majority || slept || e.draining.Load() || !isAtHome(s) {
		w.since = now
		return
	}
	epoch := s.View.Plan.Epoch
	if s.Noticed >= epoch && e.Outages.Noticed() < epoch {
		e.Outages.SetNoticed(epoch) // The host that sent it may be the next to go.
	}
	turn := slices.Index(s.Up, s.Self.Member)
	if !w.sending && e.Outages.Noticed() < epoch && now-w.since >= w.notice.After+time.Duration(turn)*outageTurn && e.able(w.name) {
		e.sendOutageNotice(w, s)
	}
}

// isAtHome reports whether a member's lack of a majority says something about the Body. That of a laptop does only
// while it is in touch with a member that stays on.
func isAtHome(s body.Status) bool {
	if self := s.View.Member(s.Self.Member); self == nil || !self.Works() || s.Removed || s.View.Held {
		return false
	}
	for _, id := range s.Up {
		if m := s.View.Member(id); !m.Sleeper && !m.Remote {
			return true
		}
	}
	return s.Stationary
}

func (e *Edges) sendOutageNotice(w *outageWatch, s body.Status) {
	site, epoch := e.site(w.name), s.View.Plan.Epoch
	action := component.Action{Token: fmt.Sprintf("%s-outage-%d", s.View.Body.Short(), epoch), Epoch: epoch, Lease: func() error { return nil }}
	w.sending = true
	var err error
	e.Devices.Go(func(ctx context.Context) {
		err = shield.Call(func() error { return w.notice.Send(ctx, site, action) })
	}, func() {
		if w.sending = false; e.stopped {
			return
		}
		e.Env.Log("tried to send the notice of an outage", "component", w.name, "error", err)
		if !errors.Is(err, component.ErrNotDone) {
			e.Outages.SetNoticed(epoch)
		} else if pause, ok := errors.AsType[component.RetryAfter](err); ok {
			w.since = e.Env.Now() + pause.Wait
		} else {
			w.since = e.Env.Now()
		}
	})
}
