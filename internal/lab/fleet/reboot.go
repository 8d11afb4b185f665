package fleet

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
)

// rebootWait follows a Body's waits for an absent holder, from the change that left it waiting to the next save.
type rebootWait struct {
	under atomic.Bool
	// savedAt is when a value was last reported saved.
	savedAt      atomic.Int64
	began, ended time.Duration
}

// mindReboot asks a Body that has a majority up and saves nothing why that is, until its next change.
// If it waits for a host that is gone for good, the owner vouches, as the manual says.
func (h *household) mindReboot(ctx context.Context, since, next time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, next-h.run.now())
	defer cancel()
	for lab.Sleep(ctx, time.Second) == nil {
		if time.Duration(h.wait.savedAt.Load()) > since+2*inFlight {
			return
		}
		asking, cancel := context.WithTimeout(ctx, askLimit)
		status, err := h.client.Status(asking)
		cancel()
		if err != nil {
			continue
		}
		if status.Majority {
			h.endWait()
			return
		}
		if _, whom, waits := strings.Cut(status.Reason, "rebooted, so the Body waits for "); waits {
			h.beginWait(since)
			away := h.away(since, since)
			if h.namesReplaced(whom) && slices.ContainsFunc(h.members, func(s *site) bool { return !slices.Contains(away, s) && h.vouch(ctx, s) == nil }) {
				h.run.digest.count(vouches, 1)
			}
		}
	}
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
