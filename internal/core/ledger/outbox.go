package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// MaxClaim bounds the values that an effect has claimed but not confirmed.
const MaxClaim = 4096

// maxDoubts stops an effect from claiming more while this many values await a verdict.
const maxDoubts = 10_000

func (b *Metadata) openReader(open *OpenReader) (Result, *Rejection) {
	stream := b.Graph.Outbox(open.Output)
	if stream == None || b.isEffect(stream) || open.Reader == 0 {
		return Result{}, reject(Invalid, "the program has no output named %q", open.Output)
	}
	flow := &b.Flows[stream]
	if open.After != nil {
		if *open.After > flow.Head {
			return Result{}, reject(Invalid, "%s has had only %d values, not %d", open.Output, flow.Head, *open.After)
		}
		flow.Acked = max(flow.Acked, *open.After)
	}
	flow.Reader = open.Reader
	return Result{Cursor: flow.Acked}, nil
}

func (b *Metadata) isEffect(outbox int) bool {
	return outbox != ErrorStream && b.Graph.Components[b.Graph.Streams[outbox].Owner].Edge == shape.Effect
}

// heldBy returns a component's outbox if reader is the one that holds it.
func (b *Metadata) heldBy(component string, reader uint64) (int, *Rejection) {
	stream := b.Graph.Outbox(component)
	if stream == None || reader == 0 || b.Flows[stream].Reader != reader {
		return None, reject(Superseded, "another reader has taken over %s", component)
	}
	return stream, nil
}

func (b *Metadata) claim(claim *Claim) (Result, *Rejection) {
	stream, rejection := b.heldBy(claim.Component, claim.Tenure)
	if rejection != nil {
		return Result{}, rejection
	}
	flow := &b.Flows[stream]
	switch {
	case b.View.Held:
		return Result{}, errHeld
	case !b.isEffect(stream) || claim.Seq > flow.Head || claim.Seq > flow.Acked+MaxClaim:
		return Result{}, reject(Invalid, "%s cannot claim up to %d", claim.Component, claim.Seq)
	case claim.Seq > flow.Claimed && len(b.Doubts) >= maxDoubts:
		return Result{}, reject(Full, "%d values are in doubt; settle some", len(b.Doubts))
	}
	flow.Claimed, flow.Lease = max(claim.Seq, flow.Acked), claim.Lease
	b.noteObstacle(stream, claim.Component, claim.Obstacle)
	return Result{Cursor: flow.Acked}, nil
}

func (b *Metadata) ack(ack *Ack) (Result, *Rejection) {
	stream, rejection := b.heldBy(ack.Component, ack.Reader)
	if rejection != nil {
		return Result{}, rejection
	}
	flow := &b.Flows[stream]
	if ack.Seq > flow.Head || b.isEffect(stream) && ack.Seq > flow.Claimed {
		return Result{}, reject(Invalid, "%s cannot acknowledge up to %d", ack.Component, ack.Seq)
	}
	if ack.Seq > flow.Acked {
		if b.isEffect(stream) {
			b.takeOutcomes(stream, ack)
		}
		flow.Acked, flow.Leased = ack.Seq, false
		b.clearStalls()
	}
	return Result{Cursor: flow.Acked}, nil
}

// takeOutcomes records what an effect's actions led to.
func (b *Metadata) takeOutcomes(outbox int, ack *Ack) {
	inbox := b.Graph.Nodes[b.Graph.Streams[outbox].Owner].Inbox
	results, failures := ack.outcomes()
	if inbox != None {
		b.append(inbox, results)
	}
	b.appendFailures(failures)
	for seq := b.Flows[outbox].Acked + 1; seq <= ack.Seq; seq++ {
		if slices.Contains(ack.Unsure, seq) {
			b.doubt(outbox, ack.Component, seq)
		}
	}
}

func (b *Metadata) doubt(outbox int, component string, seq uint64) {
	tenure := b.View.Tenures[component]
	b.Doubts = append(b.Doubts, Doubt{
		Component: component, Seq: seq, Host: b.View.NameOf(tenure.Host.Member), Tenure: tenure.ID, Epoch: b.View.Plan.Epoch,
	})
	b.shelf.keepDoubt(outbox, seq)
}

func (b *Metadata) settle(settle *Settle) *Rejection {
	stream := b.Graph.Outbox(settle.Component)
	if stream == None || !b.isEffect(stream) {
		return reject(Invalid, "the program has no effect named %q", settle.Component)
	}
	if !slices.Contains([]Verdict{Done, NotDone, Retry, Drop}, settle.Verdict) {
		return reject(Invalid, "%q is not a verdict", settle.Verdict)
	}
	if b.View.Held && settle.Verdict == Retry { // the release would put it in doubt again
		return errHeld
	}
	if rejection := b.giveUp(stream, settle); rejection != nil {
		return rejection
	}
	var remaining []Doubt
	for _, doubt := range b.Doubts {
		switch {
		case doubt.Component != settle.Component || doubt.Seq < settle.First || doubt.Seq > settle.Last:
			remaining = append(remaining, doubt)
		case settle.Verdict == NotDone:
			doubt.NotDone = true
			remaining = append(remaining, doubt)
		default:
			if settle.Verdict == Retry {
				b.shelf.requeue(stream, doubt.Seq, b.nextChunk(stream, 1, nil))
			}
			b.shelf.put(folder{doubtKeys, b.Flows[stream].ID}, numberKey(doubt.Seq), nil)
		}
	}
	b.Doubts = remaining
	return nil
}

func (b *Metadata) watch(watch *Watch) *Rejection {
	stream := b.Graph.Port(watch.Component, watch.Port)
	if stream == None {
		return reject(Invalid, "%s has no such stream", watch.Component)
	}
	b.Flows[stream].Watched = watch.On
	return nil
}
