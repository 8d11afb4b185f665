package fleet

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// datedPlan is a plan of the continuity chain, with its time in the run.
type datedPlan struct {
	*view.Plan
	at time.Duration
}

// readChain checks the continuity chain, measures what the run added to it, and returns its plans.
func (h *household) readChain(ctx context.Context) []datedPlan {
	var chain *bodyline.History
	if err := persist(ctx, func() (err error) { chain, err = h.client.History(ctx); return err }); err != nil {
		h.checker.Report(history.Stuck, "its history cannot be had: %v", err)
		return nil
	}
	var links []history.Link
	var records, bytes int64
	for _, rec := range chain.Records {
		links = append(links, history.Link{Height: rec.Height, Hash: rec.Hash, Record: rec.Record})
		if rec.Time.After(h.run.Start) {
			records, bytes = records+1, bytes+int64(len(rec.Record))
		}
	}
	h.checker.Chain("the leader", h.id, links)
	if len(h.outages) > 0 {
		h.run.digest.sample(recordsAdded, records)
		h.run.digest.sample(recordBytes, bytes)
	}
	return h.plansOf(chain)
}

func (h *household) plansOf(chain *bodyline.History) (plans []datedPlan) {
	for _, rec := range chain.Records {
		var command record.Command
		if json.Unmarshal([]byte(rec.Record), &command) == nil && command.Plan != nil {
			plans = append(plans, datedPlan{command.Plan, rec.Time.Sub(h.run.Start)})
		}
	}
	return plans
}

// countPlans counts, by phase and cause, the plans that no fault of the schedule called for.
func (h *household) countPlans(plans []datedPlan) {
	act := h.run.acts[0]
	for _, plan := range plans {
		at := slices.IndexFunc(h.run.phases, func(p phase) bool { return p.covers(plan.at) })
		// A clock may be a little behind the fault that follows.
		if at < 0 || plan.at >= act.to-skew || plan.at >= act.from-skew && !h.untouched(act) {
			continue
		}
		cause, _, _ := strings.Cut(plan.Cause, ";")
		h.run.digest.count(unpromptedPlans+figure(h.run.phases[at].name+": "+particulars.ReplaceAllString(cause, "…")), 1)
		if at >= calmPhase {
			h.run.digest.count(untouchedPlans, 1)
		}
	}
}

// lateRecovery is a loss or a return after which outputs did not flow in time, although the members in live were up.
type lateRecovery struct {
	kind        figure
	since, took time.Duration
	live        []string
	// outputs counts the late ones, and behind those of them whose every route could wait behind another source's stuck values.
	outputs, behind int
}

// judgeRecoveries reports each late one, unless the chain shows holders of whom no majority was up.
// Without a chain, all are reported.
func (h *household) judgeRecoveries(plans []datedPlan) {
	for _, late := range h.late {
		if lackedMajority(plans, late) {
			h.run.digest.count(late.kind+holdersHadChanged, 1)
			continue
		}
		h.run.digest.sampleTime(late.kind, late.took)
		h.run.digest.count(lateOutputs, int64(late.outputs))
		h.run.digest.count(lateOutputsBehind, int64(late.behind))
		if h.run.digest.count(lateRecoveries, 1); late.behind > 0 && late.behind == late.outputs {
			h.run.digest.count(lateRecoveriesBehind, 1)
			h.checker.Report(history.SlowRecovery, "%s: %v after the change at %v, only outputs that could wait behind another source's stuck values had yet to flow",
				late.kind, late.took.Round(time.Millisecond), late.since)
			continue
		}
		h.checker.Report(history.SlowRecovery, "%s: %v after the change at %v, its outputs had yet to flow", late.kind, late.took.Round(time.Millisecond), late.since)
	}
}

// lackedMajority goes by promise 4, which needs "a majority of holders", and while they change "a majority of both the old and the new ones".
// It must have been lacking from the change until the limit. Holders that the Body chose after the change excuse nothing.
func lackedMajority(plans []datedPlan, late lateRecovery) (lacked bool) {
	for _, plan := range plans {
		lacks := !isMajority(late.live, view.Names(plan.Roster.Holders)) || !isMajority(late.live, view.Names(plan.Roster.Outgoing))
		if plan.at <= late.since+skew {
			lacked = lacks
		} else if plan.at < late.since+history.RecoveryLimit {
			lacked = lacked && lacks
		}
	}
	return lacked
}

// isMajority is also true of an empty set.
func isMajority(names, set []string) bool {
	return len(set) == 0 || 2*count(set, func(name string) bool { return slices.Contains(names, name) }) > len(set)
}
