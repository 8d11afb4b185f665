package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// An effect's tenure that ends with claims, on a host that lives, is left closing. That host confirms what
// it did and gives the rest back, and only then may a successor claim. A lost host's claims are in doubt.

// Duty is what an effect's outbox keeps from one tenure to the next. One that a Flow points to is never modified.
type Duty struct {
	// Origin is the effect's name when the rules changed, if it is that old. Its tokens are made from that.
	Origin  string  `json:"origin,omitempty"`
	Closing Closing `json:"closing,omitzero"`
	// Early has the outcomes of actions that passed one which was given back.
	Early []Outcome `json:"early,omitempty"`
	Rest  Rest      `json:"rest,omitzero"`
}

// Closing is an ended tenure whose claims still stand.
type Closing struct {
	Tenure uint64 `json:"tenure"`
	Host   Host   `json:"host"`
	// Repeatable is that of the program under which it claimed.
	Repeatable bool `json:"repeatable,omitempty"`
}

// Outcome is that of an action which a successor confirms in its turn, without acting.
type Outcome struct {
	Seq    uint64 `json:"seq"`
	Unsure bool   `json:"unsure,omitempty"`
	// Results have the type Inbox.
	Results [][]byte `json:"results,omitempty"`
	Inbox   string   `json:"inbox,omitempty"`
	Failure *Failure `json:"failure,omitempty"`
}

// Rest says that a device wants no actions until a moment of the Body's time as of Epoch, from the effect with this Config.
type Rest struct {
	Until  int64  `json:"until"`
	Epoch  uint64 `json:"epoch,omitempty"`
	Config string `json:"config"`
}

// Close is a tenure's last word. It gives back all that is claimed after Begun, and leaves the rest in doubt.
type Close struct {
	Begun uint64 `json:"begun,omitempty"`
}

// Late settles the doubts that a tenure has left, from what its host knows. The Ack has a failure for each of Failed.
type Late struct {
	Done   []uint64 `json:"done,omitempty"`
	Failed []uint64 `json:"failed,omitempty"`
	Undone []uint64 `json:"undone,omitempty"`
}

// duty returns a copy, for Flow.Duty to point to once it is changed.
func (f *Flow) duty() (duty Duty) {
	if f.Duty != nil {
		duty = *f.Duty
	}
	return duty
}

func (f *Flow) closing() Closing { return f.duty().Closing }

func (f *Flow) amend(change func(*Duty)) {
	duty := f.duty()
	change(&duty)
	duty.Early = slices.DeleteFunc(slices.Clone(duty.Early), func(e Outcome) bool { return e.Seq <= f.Acked })
	f.Duty = &duty
}

// fixOrigins keeps the tokens of the effects that the rules record finds.
func (b *Metadata) fixOrigins() {
	for stream := range b.Graph.Streams {
		if b.Graph.IsOutbox(stream) && b.isEffect(stream) {
			b.Flows[stream].amend(func(d *Duty) { d.Origin = b.Graph.Components[b.Graph.Streams[stream].Owner].Name })
		}
	}
}

// closingOutbox returns the outbox in which a tenure is closing, under whatever name, or None.
func (b *Metadata) closingOutbox(tenure uint64) int {
	if tenure == 0 {
		return None
	}
	return slices.IndexFunc(b.Flows, func(f Flow) bool { return f.Duty != nil && f.Duty.Closing.Tenure == tenure })
}

func (p *Plan) lives(host Host) bool {
	return slices.Contains(p.Hosts, host) || slices.Contains(p.Closers, host)
}

// HasClaims reports whether losing a host would lose claims of an effect's.
func (b *Metadata) HasClaims(host Host) bool {
	for name, tenure := range b.View.Tenures {
		if outbox := b.Graph.Outbox(name); tenure.Host == host && outbox != None && b.Flows[outbox].Claimed > b.Flows[outbox].Acked {
			return true
		}
	}
	return slices.ContainsFunc(b.Flows, func(f Flow) bool { return f.Duty != nil && f.Duty.Closing.Host == host })
}

// lapse puts in doubt what a tenure has claimed up to through, unless that is safe to repeat, and gives back the rest.
func (b *Metadata) lapse(outbox int, by Closing, through uint64) {
	flow := &b.Flows[outbox]
	for ; !by.Repeatable && flow.Acked < min(through, flow.Claimed); flow.Acked++ {
		b.doubt(outbox, by, flow.Acked+1)
	}
	if flow.Claimed = flow.Acked; flow.Duty != nil {
		flow.amend(func(d *Duty) { d.Closing = Closing{} })
	}
}

// loseClaims follows the loss of a host, which may yet act under its lease.
func (b *Metadata) loseClaims(outbox int, by Closing) {
	flow := &b.Flows[outbox]
	flow.Leased = flow.Leased || flow.Claimed > flow.Acked
	b.lapse(outbox, by, flow.Claimed)
}

// keepEarly saves outcomes for a successor. Any failures that come with them are of answers too large to keep.
func (b *Metadata) keepEarly(outbox int, ack *Ack) {
	flow := &b.Flows[outbox]
	first := ack.Early[0].Seq
	if first <= flow.Acked || slices.ContainsFunc(flow.duty().Early, func(e Outcome) bool { return e.Seq == first }) {
		return
	}
	flow.amend(func(d *Duty) { d.Early = slices.Concat(d.Early, ack.Early) })
	_, failures := ack.outcomes()
	b.appendFailures(failures)
}

func (b *Metadata) noteRest(outbox int, rest Rest) {
	if flow := &b.Flows[outbox]; rest != (Rest{}) && rest != flow.duty().Rest {
		flow.amend(func(d *Duty) { d.Rest = rest })
	}
}

// settleLate touches only the tenure's own doubts. If its last claim was never saved, the same values may be a successor's.
func (b *Metadata) settleLate(ack *Ack) {
	_, rest := ack.outcomes()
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
	var remaining []Doubt
	for _, doubt := range b.Doubts {
		if failure, known := over[doubt.Seq]; known && doubt.Tenure == ack.Reader {
			b.appendFailures(failure)
			b.shelf.forgetDoubt(b.Graph.Outbox(doubt.Component), doubt.Seq)
			continue
		}
		doubt.NotDone = doubt.NotDone || doubt.Tenure == ack.Reader && undone[doubt.Seq]
		remaining = append(remaining, doubt)
	}
	b.Doubts = remaining
	b.troubleEdits++
}
