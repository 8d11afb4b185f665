package pipeline

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// A sender that cannot wait holds burstGrants of its credit, and at least leastBurst, which rides out the loss of a host.
	burstGrants, leastBurst = 16, 1 << 20
	// It is behind once its queue has grown for trendQueues times as long as a queue should take, and until it has had none for as long.
	trendQueues = 2
	fullBatch   = 132 << 10
)

// allowance is the credit that a sender's host has granted, and how much of it is used. All are a credit.Weight.
type allowance struct {
	granted           credit.Granted
	flying, undecided int
	// short is set if the sender had more to send than credit at the last receipt, at grantedAt. That has been so, or not so, for
	// as long as lasted, since it had earlier undecided. A silence hardly counts, since it may be a loss or a stall.
	short             bool
	earlier           int
	lasted, grantedAt time.Duration
	// behind is set once its queue has grown, and grown old, while receipts came, which a backlog from an outage does not.
	behind bool
}

func (a *allowance) size() int { return a.granted.Size() }

// spent reports whether the next batch must wait for a receipt.
func (a *allowance) spent() bool { return a.flying >= a.size() }

// fills reports whether a batch is large enough, which is when two would use the credit, or small values would notice it.
func (a *allowance) fills(cost int) bool { return 2*cost >= a.size() || cost >= fullBatch }

// full reports whether the next value must wait, or be refused. A sender that waits holds no more
// than its credit: it cannot take values back, and each later one has to follow them.
func (a *allowance) full(waits bool) bool {
	if waits || a.behind {
		return a.undecided >= a.size()
	}
	return a.undecided >= a.burst()
}

func (a *allowance) burst() int { return max(burstGrants*a.size(), leastBurst) }

// grant takes the credit of a receipt, before its batch is decided.
func (a *allowance) grant(g credit.Grant, b *batch, now time.Duration) {
	short, gap := a.undecided >= a.size(), min(now-a.grantedAt, timing.QueueTime*3/2)
	a.granted.Take(g, b.ahead, now-b.launched)
	a.grantedAt, a.lasted = now, a.lasted+gap
	switch {
	case short != a.short:
	case a.lasted < trendQueues*timing.QueueTime, short && !a.behind && now-b.began < (trendQueues+1)*timing.QueueTime:
		return
	default:
		a.behind = short && (a.behind || a.undecided >= min(a.earlier, a.burst()*7/8))
	}
	a.short, a.earlier, a.lasted = short, a.undecided, 0
}

// hoards reports whether a sender that would rather be refused than wait should give up its oldest batch, which
// has this cost. Only what waits behind it counts: without a receipt, the credit would never grow again.
func (a *allowance) hoards(cost int) bool { return a.behind && a.undecided-cost > 2*a.size() }
