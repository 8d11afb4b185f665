package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A Body that a loss should have left without a majority is held to that at once. But the lab saw its holders some time before,
// and under overload they may have changed since. So if it then saves, the survivors are asked who holds.

// askSurvivors withdraws the cut of a change for the side that shows that it had a majority before the loss.
// Its violations stand if nobody answers before the next change.
func (h *household) askSurvivors(ctx context.Context, at, next time.Duration) {
	near, far := h.sides(at, h.away(at, at))
	for h.run.await(ctx, h.run.now()+sweepEvery) == nil && h.run.now() < next {
		if !h.checker.CutBroken() {
			continue
		}
		for _, side := range [][]*site{near, far} {
			if len(side) == 0 {
				continue
			}
			status, plans := h.wordOf(ctx, side[0], at)
			if status != nil && heldMajority(h.names(side, at), status, plans, h.lostAt(at)) {
				h.learn(status)
				h.withdrawCut(at, side)
				return
			}
		}
	}
}

// wordOf returns a member's status and the plans of its chain, or nil.
func (h *household) wordOf(ctx context.Context, s *site, at time.Duration) (*bodyline.Status, []datedPlan) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	client, err := h.visit(s, at)
	if err != nil {
		return nil, nil
	}
	defer client.Close()
	status, err := client.Status(ctx)
	if err != nil {
		return nil, nil
	}
	chain, err := client.History(ctx)
	if err != nil {
		return nil, nil
	}
	return status, h.plansOf(chain)
}

// heldMajority reports whether some members are a majority of the holders that one of them names, and were so by the last plan
// before the loss. Each change of holders comes with a plan. Holders that they chose afterwards excuse nothing: that would be a fork.
func heldMajority(live []string, status *bodyline.Status, plans []datedPlan, lostAt time.Duration) bool {
	for _, plan := range slices.Backward(plans) {
		if plan.at <= lostAt {
			return len(plan.Roster.Holders) > 0 && isMajority(live, view.Names(plan.Roster.Holders)) && isMajority(live, view.Names(plan.Roster.Outgoing)) &&
				status.Majority && isMajority(live, status.Holders) && isMajority(live, status.Outgoing)
		}
	}
	return false
}

// withdrawCut excuses a side that has shown its majority, unless it is too small to have one or the next change has begun.
func (h *household) withdrawCut(at time.Duration, side []*site) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	proven := h.names(side, at)
	if h.begun > at || slices.Contains(h.outnumbered(at), proven[0]) {
		return
	}
	// What may have gone through any host is this side's only if no other is running.
	if near, far := h.sides(at, h.away(at, at)); len(near) == 0 || len(far) == 0 {
		proven = append(proven, "")
	}
	if h.checker.WithdrawCut(proven...) {
		h.run.digest.count(cutsWithdrawn, 1)
	}
}
