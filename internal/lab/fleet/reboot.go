package fleet

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// rebootWait follows a Body's waits for an absent holder, from the change that left it waiting to the next save.
type rebootWait struct {
	under atomic.Bool
	// savedAt is when a value was last reported saved.
	savedAt      atomic.Int64
	began, ended time.Duration
	// justified is the latest change after which the Body was seen to wait for a member that the schedule has away.
	justified atomic.Int64
}

// mindReboot asks the live members of a Body that saves nothing why that is, until its next change. No others would know.
// If it waits for a host that is gone for good, the owner vouches, as the manual says.
func (h *household) mindReboot(ctx context.Context, since, next time.Duration, ask func(context.Context, *site, time.Duration) (*bodyline.Status, error)) {
	ctx, cancel := context.WithTimeout(ctx, next-h.run.now())
	defer cancel()
	began, live := h.run.now(), h.majority(since, h.away(since, since))
	for turn := 0; live != nil && lab.Sleep(ctx, time.Second) == nil; turn++ {
		if time.Duration(h.wait.savedAt.Load()) > began-skew+2*inFlight {
			return
		}
		status, err := ask(ctx, live[turn%len(live)], since)
		if err != nil {
			continue
		}
		if status.Majority {
			// At first a member may have yet to notice the change.
			if h.endWait(); h.run.now() > began+history.RecoveryLimit {
				return
			}
		}
		if _, whom, waits := strings.Cut(status.Reason, "rebooted, so the Body waits for "); waits {
			h.beginWait(since)
			if h.namesAbsent(status.Reason, h.names(live, since), since) {
				h.wait.justified.Store(int64(since))
			}
			if h.namesReplaced(whom) && slices.ContainsFunc(live, func(s *site) bool { return h.vouch(ctx, s) == nil }) {
				h.run.digest.count(vouches, 1)
			}
		}
	}
}

var awaited = regexp.MustCompile(`so the Body waits for (.*?) to rule out`)

// namesAbsent reports whether a reason waits for a member, or one that has been replaced, that is not among the live.
func (h *home) namesAbsent(reason string, live []string, at time.Duration) bool {
	var names []string
	for _, match := range awaited.FindAllStringSubmatch(reason, -1) {
		names = append(names, strings.Fields(match[1])...)
	}
	for _, s := range h.members {
		for generation := range s.generation(at) + 1 {
			if name := h.name(s, generation); h.mayHold(s) && slices.Contains(names, name) && !slices.Contains(live, name) {
				return true
			}
		}
	}
	return false
}

// mayWaitAfter reports whether the limit on recovery is lifted from a change until the next.
// Promise 4 does not cover "a wait after a reboot". So the change that brings the awaited member back is held to it again.
func (h *household) mayWaitAfter(at time.Duration) bool {
	return time.Duration(h.wait.justified.Load()) == at
}

func (h *household) namesReplaced(text string) bool {
	return slices.ContainsFunc(h.outages, func(o outage) bool {
		return o.how == replaced && o.to <= h.run.now() && strings.Contains(text, h.name(o.site, o.site.generation(o.to)-1)+" ")
	})
}

func (h *household) beginWait(since time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.wait.under.Swap(true) {
		h.wait.began = since
		h.label(h.run.now() + slot)
	}
}

func (h *household) endWait() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.wait.under.Swap(false) {
		h.wait.ended = h.run.now()
		h.run.digest.sampleTime(rebootWaitTime, h.wait.ended-h.wait.began)
		h.label(h.wait.ended + slot)
	}
}

func (h *household) waitedSince(at time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.wait.under.Load() || h.wait.ended > at
}

// glance is ask without the checker, which needs each host's claims in order.
func (h *household) glance(ctx context.Context, s *site, at time.Duration) (*bodyline.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	client, err := h.visit(s, at)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return client.Status(ctx)
}

func (h *household) vouch(ctx context.Context, s *site) error {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	client, err := h.visit(s, h.run.now())
	if err != nil {
		return err
	}
	defer client.Close()
	return client.Vouch(ctx)
}
