package judge

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// An effect's tenure that ends with claims, on a host that lives, is left closing. That host confirms what
// it did and gives the rest back, and only then may a successor claim. A lost host's claims are in doubt.

// DutyOrZero returns a copy, for Flow.Duty to point to once it is changed.
func (f *StreamProgress) DutyOrZero() (duty record.Duty) {
	if f.Duty != nil {
		duty = *f.Duty
	}
	return duty
}

func (f *StreamProgress) closing() record.Closing { return f.DutyOrZero().Closing }

func (f *StreamProgress) amend(change func(*record.Duty)) {
	duty := f.DutyOrZero()
	change(&duty)
	duty.Early = slices.DeleteFunc(slices.Clone(duty.Early), func(e record.Outcome) bool { return e.Seq <= f.Acked })
	f.Duty = &duty
}

// FixOrigins keeps the tokens of the effects that the rules record finds.
func (b *Metadata) FixOrigins() {
	for stream := range b.Graph.Streams {
		if b.Graph.IsOutbox(stream) && b.isEffect(stream) {
			b.Flows[stream].amend(func(d *record.Duty) { d.Origin = b.Graph.Components[b.Graph.Streams[stream].Owner].Name })
		}
	}
}

// expectNarrowAnswers lets the actions that are under way at a change of language answer in the type that they began with.
func (b *Metadata) expectNarrowAnswers(k *Carry, flows []StreamProgress) {
	for c, node := range k.Graph.Nodes {
		if node.Inbox == graph.None || node.Outbox == graph.None || k.Streams[node.Inbox] == graph.None {
			continue
		}
		if flow := &flows[node.Outbox]; flow.Claimed > flow.Acked && k.Edit.Of(k.Graph.Components[c].Name).Grown {
			flow.amend(func(d *record.Duty) { d.NarrowAnswers = b.StageBefore(k, node.Inbox) })
		}
	}
}

// widenAnswers returns the results of an Ack, whose type has this tag, in the present type of the effect's inbox.
func (b *Metadata) widenAnswers(outbox, inbox int, tag uint32, results []byte) ([]byte, *record.Rejection) {
	if tag == 0 || inbox != graph.None && tag == graph.TypeTag(b.Graph.Streams[inbox].Type) {
		return results, nil
	}
	if narrow := b.Flows[outbox].DutyOrZero().NarrowAnswers; inbox != graph.None && tag == graph.TypeTag(narrow.Type) {
		if widened, err := record.Widen(results, narrow, record.Stage{Type: b.Graph.Streams[inbox].Type}); err == nil {
			return widened, nil
		}
	}
	return nil, record.Reject(record.Invalid, "a deploy has changed the type of its answers")
}

// closingOutbox returns the outbox in which a tenure is closing, under whatever name, or None.
func (b *Metadata) closingOutbox(tenure uint64) int {
	if tenure == 0 {
		return graph.None
	}
	return slices.IndexFunc(b.Flows, func(f StreamProgress) bool { return f.Duty != nil && f.Duty.Closing.Tenure == tenure })
}

func lives(p *view.Plan, host view.Host) bool {
	return slices.Contains(p.Hosts, host) || slices.Contains(p.Closers, host)
}

// HasClaims reports whether losing a host would lose claims of an effect's.
func (b *Metadata) HasClaims(host view.Host) bool {
	for name, tenure := range b.View.Tenures {
		if outbox := b.Graph.Outbox(name); tenure.Host == host && outbox != graph.None && b.Flows[outbox].Claimed > b.Flows[outbox].Acked {
			return true
		}
	}
	return slices.ContainsFunc(b.Flows, func(f StreamProgress) bool { return f.Duty != nil && f.Duty.Closing.Host == host })
}

// lapse puts in doubt what a tenure has claimed up to through, unless that is safe to repeat, and gives back the rest.
func (b *Metadata) lapse(outbox int, by record.Closing, through uint64) {
	flow := &b.Flows[outbox]
	for ; !by.Repeatable && flow.Acked < min(through, flow.Claimed); flow.Acked++ {
		b.doubt(outbox, by, flow.Acked+1, "")
	}
	if flow.NotesTries {
		flow.noteTried(min(through, flow.Claimed))
	}
	if flow.Claimed = flow.Acked; flow.Duty != nil {
		flow.amend(func(d *record.Duty) { d.Closing = record.Closing{} })
	}
}

// noteTried remembers, for later tenures, that attempts on the values up to seq may have taken effect.
func (f *StreamProgress) noteTried(seq uint64) {
	if seq > max(f.Acked, f.DutyOrZero().Tried) {
		f.amend(func(d *record.Duty) { d.Tried = seq })
	}
}

// loseClaims follows the loss of a host, which may yet act under its lease.
func (b *Metadata) loseClaims(outbox int, by record.Closing) {
	flow := &b.Flows[outbox]
	flow.Leased = flow.Leased || flow.Claimed > flow.Acked
	if flow.Resumable && flow.Claimed > flow.Acked {
		flow.amend(func(d *record.Duty) {
			d.Lapsed = record.Lapsed{Tenure: by.Tenure, Confirmed: flow.Acked, Claimed: flow.Claimed, Repeatable: by.Repeatable}
		})
	}
	b.lapse(outbox, by, flow.Claimed)
}

// keepEarly saves outcomes for a successor. Any failures that come with them are of answers too large to keep.
func (b *Metadata) keepEarly(outbox int, ack *record.Ack) {
	flow := &b.Flows[outbox]
	first := ack.Early[0].Seq
	if first <= flow.Acked || slices.ContainsFunc(flow.DutyOrZero().Early, func(e record.Outcome) bool { return e.Seq == first }) {
		return
	}
	flow.amend(func(d *record.Duty) { d.Early = slices.Concat(d.Early, ack.Early) })
	_, failures := ack.Outcomes()
	b.AppendFailures(failures)
}

func (b *Metadata) noteRest(outbox int, rest record.Rest) {
	if flow := &b.Flows[outbox]; rest != (record.Rest{}) && rest != flow.DutyOrZero().Rest {
		flow.amend(func(d *record.Duty) { d.Rest = rest })
	}
}

// settleLate touches only the tenure's own doubts. If its last claim was never saved, the same values may be a successor's.
func (b *Metadata) settleLate(ack *record.Ack) {
	if ack.Late.Overran != 0 {
		b.noteOverrun(ack)
	}
	_, rest := ack.Outcomes()
	over, undone := map[uint64][]byte{}, map[uint64]bool{}
	for _, seq := range ack.Late.Failed {
		failure := rest
		rest = wire.Skip(rest, 1)
		over[seq] = failure[:len(failure)-len(rest)]
	}
	for _, seq := range ack.Late.Done {
		over[seq] = nil
	}
	for _, seq := range ack.Late.Undone {
		undone[seq] = true
	}
	var remaining []record.Doubt
	for _, doubt := range b.Doubts {
		if failure, known := over[doubt.Seq]; known && doubt.Tenure == ack.Reader {
			b.AppendFailures(failure)
			b.shelf.ForgetDoubt(b.Graph.Outbox(doubt.Component), doubt.Seq)
			continue
		}
		doubt.NotDone = doubt.NotDone || doubt.Tenure == ack.Reader && undone[doubt.Seq]
		remaining = append(remaining, doubt)
	}
	b.Doubts = remaining
	b.troubleEdits++
}

// noteOverrun tells the owner of an action that outlasted its lease, if a successor has gone on to later values.
// The action has ended by now, so a successor that has not done so cannot overtake it any more.
func (b *Metadata) noteOverrun(ack *record.Ack) {
	name, lastOwn := ack.Component, ack.Late.Overran
	for _, doubt := range b.Doubts {
		if doubt.Tenure == ack.Reader {
			name, lastOwn = doubt.Component, max(lastOwn, doubt.Seq)
		}
	}
	if outbox := b.Graph.Outbox(name); outbox != graph.None && b.Flows[outbox].Claimed <= lastOwn {
		return
	}
	cause := fmt.Sprintf("the action on value %d may have taken effect after later ones", ack.Late.Overran)
	repeated := slices.ContainsFunc(b.Failing, func(t record.Trouble) bool { return t.Component == name && t.Cause == cause })
	if !repeated {
		b.Failing = b.Failing.Add(record.Trouble{Kind: record.Overtaken, Component: name, Count: 1, Seq: ack.Late.Overran, Cause: cause, Since: b.Time})
	}
}
