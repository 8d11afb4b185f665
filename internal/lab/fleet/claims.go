package fleet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// askLimit is how long a host that is running has to answer.
const askLimit = 3 * time.Second

// visit returns a client of a site's member, as it is at the given time.
func (h *household) visit(s *site, at time.Duration) (*bodyline.Client, error) {
	c, err := h.run.keys.credential(s, s.generation(at))
	if err != nil {
		return nil, err
	}
	return bodyline.Connect(bodyline.Options{Addr: h.run.addr(s), Key: c.key.String(), Token: h.token, Body: h.id})
}

// ask puts the claims of a site's member, as it is at the given time, before the checker.
func (h *household) ask(ctx context.Context, s *site, at time.Duration) (*bodyline.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	client, err := h.visit(s, at)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	asked := h.run.now()
	status, err := client.Status(ctx)
	if err != nil {
		return nil, err
	}
	claim := history.Claim{
		Host: status.Host, Boot: uint64(count(s.outages, func(o outage) bool { return o.how < paused && o.to <= at })),
		Body: status.Body, Majority: status.Majority, Epoch: status.Epoch, Placement: status.Placement, Refused: status.Refused,
		Holders: status.Holders, Outgoing: status.Outgoing,
	}
	// A refusal is true or false of the members that its plan was made for.
	if len(status.Refused) > 0 {
		if plan, err := client.Plan(ctx); err == nil && plan.Epoch == status.Epoch {
			claim.Live = plan.Hosts
		}
	}
	h.checker.Claimed(claim, asked)
	return status, nil
}

// settle waits until those asked agree that all members, as they are at the given time, are in use.
func (h *household) settle(ctx context.Context, at time.Duration, asked []*site) (first *bodyline.Status, err error) {
	err = persist(ctx, func() error {
		first = nil
		for _, s := range asked {
			status, err := h.ask(ctx, s, at)
			if err != nil {
				return fmt.Errorf("host %d: %w", s.number, err)
			}
			if first == nil {
				first = status
			}
			if flaw := hosts.Flaw(status, first.Epoch, len(h.members), offering(h.members, "storage")); flaw != "" {
				return errors.New(status.Host + " " + flaw)
			}
			if len(status.Placement) != len(h.program.Components) {
				return fmt.Errorf("%s has %d components placed", status.Host, len(status.Placement))
			}
		}
		first.Placement = nil // thousands of these are kept
		return nil
	})
	return first, err
}

// conclude waits for what is owed, has every member's word on the outcome, and sums up.
func (h *household) conclude(ctx context.Context) {
	digest := h.run.digest
	lab.Await(ctx, lab.Patience, func() bool { return h.checker.Outstanding() == 0 })
	status, err := h.settle(ctx, h.run.end(), h.members)
	if err != nil {
		h.checker.Report(history.Stuck, "it did not become whole: %v", err)
		return
	}
	h.plans, h.whole = h.readChain(ctx), true
	h.countPlans(h.plans)
	if len(h.outages) > 0 || h.starveClass() != fed {
		digest.sample(plansInAll, int64(status.Epoch-h.epoch))
	}
	if h.untouched(h.run.acts[0]) {
		digest.sampleTime(untouchedSlowest, time.Duration(h.slowest.Load()))
	}
}

// close gives the verdict.
func (h *household) close() ending {
	end := ending{at: h.run.now(), owed: h.checker.Outstanding()}
	if h.client != nil {
		h.client.Close()
	}
	h.judgeRecoveries(h.plans)
	summary := h.checker.Finish()
	for i := range summary.First {
		summary.First[i].Detail = fmt.Sprintf("Body %d (%.12s): %s", h.number, h.id, summary.First[i].Detail)
	}
	h.run.digest.add(summary)
	end.owed = max(end.owed, summary.Unknown)
	return end
}
