package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// MaxDoubts stops an effect from claiming more while this many values await a verdict.
const MaxDoubts = 10_000

func (b *Metadata) openReader(open *record.OpenReader) (record.Result, *record.Rejection) {
	stream := b.Graph.Outbox(open.Output)
	if stream == graph.None || b.isEffect(stream) || open.Reader == 0 {
		return record.Result{}, record.Reject(record.Invalid, "the program has no output named %q", open.Output)
	}
	flow := &b.Flows[stream]
	if open.After != nil {
		if rejection := flow.resume(open.Output, *open.After); rejection != nil {
			return record.Result{}, rejection
		}
	}
	if flow.Reader = open.Reader; b.View.HasFormat3Rules() {
		flow.OpenedAs = open.Output
	}
	return record.Result{Cursor: flow.Acked}, nil
}

func (b *Metadata) isEffect(outbox int) bool {
	return b.Graph.IsEffects(outbox)
}

// readBy returns the outbox of a name, or else of the output that has that one's reader and has since been renamed.
func (b *Metadata) readBy(component string, reader uint64) int {
	named := b.Graph.Outbox(component)
	if reader == 0 || named != graph.None && b.Flows[named].Reader == reader || !b.View.HasFormat3Rules() {
		return named
	}
	for stream := range b.Flows {
		if b.Flows[stream].Reader == reader && b.Flows[stream].OpenedAs == component {
			return stream
		}
	}
	return named
}

// heldBy returns a component's outbox if reader is the one that holds it.
func (b *Metadata) heldBy(component string, reader uint64) (int, *record.Rejection) {
	stream := b.readBy(component, reader)
	if stream == graph.None || reader == 0 || b.Flows[stream].Reader != reader {
		return graph.None, record.Reject(record.Superseded, "another reader has taken over %s", component)
	}
	return stream, nil
}

func (b *Metadata) claim(claim *record.Claim) (record.Result, *record.Rejection) {
	stream, rejection := b.heldBy(claim.Component, claim.Tenure)
	if rejection != nil {
		return record.Result{}, rejection
	}
	flow := &b.Flows[stream]
	switch {
	case b.View.Held:
		return record.Result{}, errHeld
	case !b.isEffect(stream) || claim.Seq > flow.Head || claim.Seq > flow.Acked+record.MaxClaim:
		return record.Result{}, record.Reject(record.Invalid, "%s cannot claim up to %d", claim.Component, claim.Seq)
	case flow.closing().Tenure != 0 && claim.Seq > flow.Acked:
		return record.Result{}, record.Reject(record.Full, "the host that ran %s before has yet to confirm its actions", claim.Component)
	case flow.closing().Tenure != 0:
		return record.Result{Cursor: flow.Acked}, nil
	case claim.Seq > flow.Claimed && len(b.Doubts) >= MaxDoubts:
		return record.Result{}, record.Reject(record.Full, "%d values are in doubt; settle some", len(b.Doubts))
	}
	flow.Claimed, flow.Lease = max(claim.Seq, flow.Acked), claim.Lease
	if flow.NotesTries = claim.Tried != nil; flow.NotesTries {
		flow.noteTried(*claim.Tried)
	}
	flow.Resumable = claim.Resumable
	flow.forgetLapsed()
	b.noteObstacle(stream, claim.Component, claim.Obstacle)
	b.noteRest(stream, claim.Rest)
	return record.Result{Cursor: flow.Acked, Duty: flow.Duty}, nil
}

func (b *Metadata) ack(ack *record.Ack) (record.Result, *record.Rejection) {
	if ack.Late != nil && ack.Reader != 0 {
		b.settleLate(ack)
		return record.Result{}, nil
	}
	if ack.Resume != nil && ack.Reader != 0 {
		return record.Result{}, b.resumeTenure(ack.Reader, ack.Resume)
	}
	stream, rejection := b.heldBy(ack.Component, ack.Reader)
	if rejection != nil {
		if stream = b.closingOutbox(ack.Reader); stream == graph.None {
			return record.Result{}, rejection
		}
	}
	flow := &b.Flows[stream]
	if ack.Seq > flow.Head || b.isEffect(stream) && ack.Seq > flow.Claimed {
		return record.Result{}, record.Reject(record.Invalid, "%s cannot acknowledge up to %d", ack.Component, ack.Seq)
	}
	if b.isEffect(stream) {
		if rejection := b.takeOutcomes(stream, ack); rejection != nil {
			return record.Result{}, rejection
		}
	} else if ack.Seq > flow.Acked {
		flow.Acked, flow.Leased = ack.Seq, false
	}
	b.clearStalls()
	return record.Result{Cursor: flow.Acked}, nil
}

// takeOutcomes records what an effect's actions led to.
func (b *Metadata) takeOutcomes(outbox int, ack *record.Ack) *record.Rejection {
	flow := &b.Flows[outbox]
	by, closing := record.Closing{Tenure: ack.Reader, Host: b.View.Tenures[ack.Component].Host}, flow.closing()
	if closing.Tenure == ack.Reader {
		by = closing
	}
	switch {
	case flow.confirmsDoubts(ack):
		return b.confirmDoubts(outbox, ack)
	case ack.Seq > flow.Acked:
		causes, rejection := b.appendOutcomes(outbox, ack)
		if rejection != nil {
			return rejection
		}
		for ; flow.Acked < ack.Seq; flow.Acked++ {
			if slices.Contains(ack.Unsure, flow.Acked+1) {
				b.doubt(outbox, by, flow.Acked+1, causes[flow.Acked+1])
			}
		}
		if flow.Leased = false; len(flow.DutyOrZero().Early) > 0 {
			flow.amend(func(*record.Duty) {})
		}
	case len(ack.Early) > 0:
		b.keepEarly(outbox, ack)
	case ack.Close != nil && by == closing:
		b.lapse(outbox, by, ack.Close.Begun)
		flow.forgetLapsed()
	}
	b.noteRest(outbox, ack.Rest)
	return nil
}

// appendOutcomes puts an Ack's results in the effect's inbox, and its failures in the error stream. It returns the causes of its doubts.
func (b *Metadata) appendOutcomes(outbox int, ack *record.Ack) (map[uint64]string, *record.Rejection) {
	inbox := b.Graph.Nodes[b.Graph.Streams[outbox].Owner].Inbox
	results, failures := ack.Outcomes()
	results, rejection := b.widenAnswers(outbox, inbox, ack.Inbox, results)
	if rejection != nil {
		return nil, rejection
	}
	if inbox != graph.None {
		b.AppendValues(inbox, results)
	}
	if flow := &b.Flows[outbox]; flow.Duty != nil && min(flow.Acked, ack.Seq-1) < flow.Duty.Uncaused {
		b.markUncausedAnswers(outbox, inbox)
	}
	return b.appendFailures(failures, ack.Explains), nil
}

func (b *Metadata) doubt(outbox int, by record.Closing, seq uint64, cause string) {
	b.Doubts = append(b.Doubts, record.Doubt{
		Component: b.Graph.Components[b.Graph.Streams[outbox].Owner].Name, Seq: seq, Cause: cause,
		Host: b.View.NameOf(by.Host.Member), Tenure: by.Tenure, Epoch: b.View.Plan.Epoch,
	})
	b.shelf.KeepDoubt(outbox, seq)
	b.troubleEdits++
}

func (b *Metadata) settle(settle *record.Settle) *record.Rejection {
	stream := b.Graph.Outbox(settle.Component)
	if stream == graph.None || !b.isEffect(stream) {
		return record.Reject(record.Invalid, "the program has no effect named %q", settle.Component)
	}
	if !slices.Contains([]record.Verdict{record.Done, record.NotDone, record.Retry, record.Drop}, settle.Verdict) {
		return record.Reject(record.Invalid, "%q is not a verdict", settle.Verdict)
	}
	if b.View.Held && settle.Verdict == record.Retry { // the release would put it in doubt again
		return errHeld
	}
	if rejection := b.giveUp(stream, settle); rejection != nil {
		return rejection
	}
	var remaining []record.Doubt
	for _, doubt := range b.Doubts {
		switch {
		case doubt.Component != settle.Component || doubt.Seq < settle.First || doubt.Seq > settle.Last:
			remaining = append(remaining, doubt)
		case settle.Verdict == record.NotDone:
			doubt.NotDone = true
			remaining = append(remaining, doubt)
		default:
			if settle.Verdict == record.Retry {
				b.shelf.Requeue(stream, doubt.Seq, b.nextChunk(stream, 1, nil))
				b.noteRetry(stream, doubt.Seq)
				if doubt.Seq <= b.Flows[stream].DutyOrZero().Uncaused {
					b.markUncaused(stream)
				}
			}
			b.shelf.ForgetDoubt(stream, doubt.Seq)
		}
	}
	b.Doubts = remaining
	return nil
}

func (b *Metadata) watch(watch *record.Watch) *record.Rejection {
	stream := b.Graph.Port(watch.Component, watch.Port)
	if stream == graph.None {
		return record.Reject(record.Invalid, "%s has no such stream", watch.Component)
	}
	b.Flows[stream].Watched = watch.On
	return nil
}
