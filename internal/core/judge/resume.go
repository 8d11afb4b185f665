package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// A member that restarts is taken for a lost host, though its actions may still be running. The successor first waits out
// their lease. If the next member resumes the tenure before the successor claims, the successor waits until that has closed.

// resumeTenure makes a tenure that was lost, or is about to be, a closing one of the host's next member.
func (b *Metadata) resumeTenure(tenure uint64, resume *record.Resume) *record.Rejection {
	for _, held := range b.View.Tenures {
		if held.ID == tenure {
			return record.Reject(record.Full, "no plan has ended tenure %d yet", tenure)
		}
	}
	outbox := slices.IndexFunc(b.Flows, func(f StreamProgress) bool {
		return f.Duty != nil && (f.Duty.Closing.Tenure == tenure || f.Duty.Lapsed.Tenure == tenure)
	})
	if outbox == graph.None {
		return record.Reject(record.Superseded, "the Body has gone on without tenure %d", tenure)
	}
	flow := &b.Flows[outbox]
	flow.amend(func(d *record.Duty) {
		if d.Closing.Tenure == 0 {
			d.Closing = record.Closing{Tenure: tenure, Repeatable: d.Lapsed.Repeatable}
			flow.Claimed = max(flow.Claimed, d.Lapsed.Claimed)
		}
		d.Closing.Host = resume.Host
	})
	flow.Lease = resume.Lease
	return nil
}

func (f *StreamProgress) forgetLapsed() {
	if f.Duty != nil && f.Duty.Lapsed.Tenure != 0 {
		f.amend(func(d *record.Duty) { d.Lapsed = record.Lapsed{} })
	}
}

// confirmsDoubts reports whether an Ack is a resumed tenure's first on values that its loss had put in doubt.
func (f *StreamProgress) confirmsDoubts(ack *record.Ack) bool {
	lapsed := f.DutyOrZero().Lapsed
	return lapsed.Tenure == ack.Reader && !lapsed.Repeatable && ack.Seq > lapsed.Confirmed
}

// confirmDoubts takes such an Ack. Its answers are in order, since no successor has acted.
func (b *Metadata) confirmDoubts(outbox int, ack *record.Ack) *record.Rejection {
	causes, rejection := b.appendOutcomes(outbox, ack)
	if rejection != nil {
		return rejection
	}
	var remaining []record.Doubt
	for _, doubt := range b.Doubts {
		switch {
		case doubt.Tenure != ack.Reader || doubt.Seq <= b.Flows[outbox].Duty.Lapsed.Confirmed || doubt.Seq > ack.Seq:
			remaining = append(remaining, doubt)
		case slices.Contains(ack.Unsure, doubt.Seq):
			doubt.Cause = causes[doubt.Seq]
			remaining = append(remaining, doubt)
		default:
			b.shelf.ForgetDoubt(outbox, doubt.Seq)
		}
	}
	b.Doubts = remaining
	b.troubleEdits++
	b.Flows[outbox].amend(func(d *record.Duty) { d.Lapsed.Confirmed = ack.Seq })
	b.noteRest(outbox, ack.Rest)
	return nil
}
