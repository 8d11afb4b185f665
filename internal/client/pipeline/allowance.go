package pipeline

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A sender holds behindGrants of its credit in undecided values, so that they do not grow old with it.
// One that cannot wait holds burstGrants, which rides out the loss of a host, until it proves the faster for good.
const burstGrants, behindGrants = 16, 2

// allowance is the credit that a sender's host has granted, and how much of it is used. All are a credit.Weight.
type allowance struct {
	granted, flying, undecided int
	// The sender has had more to send than credit since shortSince, when it had shortOf undecided.
	shortSince time.Duration
	shortOf    int
	// behind is set once that has grown, which a backlog from an outage does not. It lasts until
	// the sender has been within its credit for a while since shortAt.
	behind  bool
	shortAt time.Duration
}

func (a *allowance) size() int { return cmp.Or(a.granted, credit.FirstGrant) }

// spent reports whether the next batch must wait for a receipt.
func (a *allowance) spent() bool { return a.flying >= a.size() }

// fills reports whether a batch is large enough, which is when two would use the credit.
func (a *allowance) fills(cost int) bool { return 2*cost >= a.size() }

// full reports whether the next value must wait, or be refused.
func (a *allowance) full(waits bool) bool {
	if waits || a.behind {
		return a.undecided >= behindGrants*a.size()
	}
	return a.undecided >= a.burst()
}

func (a *allowance) burst() int { return burstGrants * max(a.size(), credit.Initial) }

// grant takes the credit of a receipt.
func (a *allowance) grant(weight int, now func() time.Duration) {
	a.granted = cmp.Or(weight, a.granted)
	if a.undecided <= a.size() && weight != credit.LeastGrant {
		a.shortSince, a.behind = 0, a.behind && now()-a.shortAt < timing.CreditPatience
		return
	}
	switch a.shortAt = now(); {
	case weight == credit.LeastGrant: // it comes with a refusal for want of time
		a.behind = true
	case a.shortSince == 0:
		a.shortSince, a.shortOf = a.shortAt, a.undecided
	case a.shortAt-a.shortSince > timing.QueueTime:
		a.shortSince, a.shortOf, a.behind = a.shortAt, a.undecided, a.behind || a.undecided >= min(a.shortOf, a.burst()*7/8)
	}
}

// hoards reports whether a sender that would rather be refused than wait should give up its oldest batch, which
// has this cost. Only what waits behind it counts: without a receipt, the credit would never grow again.
func (a *allowance) hoards(cost int) bool {
	return a.behind && a.undecided-cost > 2*behindGrants*a.size()
}
