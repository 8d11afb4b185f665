package replica

import (
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Inspected is the outcome of a replica's latest inspection. It is kept only in memory.
type Inspected struct {
	ledger.Finding
	// From and Next are where its stretch of the state starts and ends.
	From, Next record.Inspect
}

// Inspected is zero until this boot has finished an inspection.
func (r *Replica) Inspected() Inspected { return r.inspected }

// InspectDispute keeps the finding on a disputed stretch up to the end of the log, which stands still until that is settled.
func (r *Replica) InspectDispute() {
	if l := r.Ledger(); l != nil && l.Dispute != nil && l.Index == r.log.last() && r.inspected.Index != l.Index && r.inspecting == 0 {
		r.inspect(*l.Dispute)
	}
}

// inspect takes the state as it is at this record.
func (r *Replica) inspect(from record.Inspect) {
	if r.inspecting >= mostInspections || r.ledger.LacksSegments() {
		return
	}
	r.inspecting++
	inspected, inspection, outcome := r.ledger, r.ledger.Inspect(from, r.Storage.State), Inspected{From: from}
	var err error
	r.Owner.Go(func() {
		defer inspection.Close()
		outcome.Finding, outcome.Next, err = inspection.Run()
	}, func() {
		r.inspecting--
		if r.fail(err); err == nil && r.ledger == inspected && outcome.Index > r.inspected.Index {
			r.inspected = outcome
		}
	})
}

// mostInspections run at once. A replica that catches up meets many, which nobody compares any more.
const mostInspections = 2

// Overrule has the replica dissent, since a majority of holders has other contents than it has.
func (r *Replica) Overrule() {
	r.ledger.Dissent = ledger.Dissent{Index: r.ledger.Index, Reason: "most holders have other contents", Overruled: true}
}
