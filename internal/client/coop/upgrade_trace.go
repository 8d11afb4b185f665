package coop

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
)

// A host of 3b4e5495 takes no word, but it keeps what it was sent of a binary, and says how much that is.
// So the command keeps that number odd while a trial is under way, by sending the binary's next byte.
// See journal/bugs/resumed-upgrade-forgets-failure.md.

func isTrace(bytes int64) bool { return bytes%2 == 1 }

// parcelFor returns the binary that can carry a trace at a host. An offer would make the host forget that the release failed there.
func (r *upgrading) parcelFor(i int) (_ parcel, found bool) {
	last := r.targets[i].last
	if last == nil || last.Stage != api.Steady || r.plan.Trying(i) || r.plan.Tried(i) || r.plan.Has(i) {
		return parcel{}, false
	}
	if last.Failure != "" && (last.Failed == "" || last.Failed == r.Release) {
		return parcel{}, false
	}
	p, found := r.parcels[last.Platform]
	return p, found
}

// leaveTraces tells the hosts in reach that take no word whether a trial is under way.
func (r *upgrading) leaveTraces(ctx context.Context, underWay bool) {
	var telling errgroup.Group
	telling.SetLimit(hostsAtOnce)
	for i := range r.targets {
		h := &r.targets[i].hearsay
		p, found := r.parcelFor(i)
		if !found || !h.deaf || h.traced == underWay || !r.inReach(i) {
			continue
		}
		r.visit(ctx, &telling, i, func(ctx context.Context, c *client.Client) {
			err := p.trace(ctx, c, underWay)
			// Only a host that is still polled is tried again, since a silent one would hold up every round.
			if reason, _ := refusal(err); err == nil || reason != "" || r.news[i] == nil {
				h.traced, h.showsTrace = underWay, err == nil
			}
		})
	}
	_ = telling.Wait()
}

func (p parcel) trace(ctx context.Context, c *client.Client, underWay bool) error {
	has, err := c.OfferBinary(ctx, p.Binary)
	if err != nil || isTrace(has.Bytes) == underWay || has.Bytes >= p.Size {
		return err
	}
	next := make([]byte, 1)
	if _, err := p.file.ReadAt(next, has.Bytes); err != nil {
		return err
	}
	return c.SendPiece(ctx, p.Binary, has.Bytes, next)
}

// findsTrace reports whether such a host tells of a trial that this folder does not list. It asks only if some host is silent.
func (r *upgrading) findsTrace(ctx context.Context) bool {
	isListed := func(t target) bool { return r.listed[t.Key].Release == r.Release }
	if !slices.Contains(r.news, nil) || slices.ContainsFunc(r.targets, isListed) {
		return false
	}
	var found atomic.Bool
	var asking errgroup.Group
	asking.SetLimit(hostsAtOnce)
	for i, t := range r.targets {
		p, carries := r.parcelFor(i)
		if !carries {
			continue
		}
		r.visit(ctx, &asking, i, func(ctx context.Context, c *client.Client) {
			if reason, _ := refusal(c.LeaveWord(ctx, api.Word{Trial: t.word})); reason == "" {
				return
			}
			// A whole binary has no next byte, so it may stand for a trace.
			if has, err := c.OfferBinary(ctx, p.Binary); err == nil && (isTrace(has.Bytes) || has.Bytes == p.Size) {
				found.Store(true)
			}
		})
	}
	_ = asking.Wait()
	return found.Load()
}
