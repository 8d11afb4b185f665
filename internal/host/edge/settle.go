package edge

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/shown"
)

// This file tells the ledger what became of each claimed value.

const (
	// ackBytes bounds the results and failures in one Ack, unless they are of one value.
	ackBytes = 1 << 20
	// earlyBytes bounds the outcomes that a tenure leaves for its successor to confirm.
	earlyBytes = 512 << 10
	// unlimitedAction is how long an ended tenure waits for an action whose effect states no timeout.
	unlimitedAction = 10 * time.Second
)

// stage is how far a tenure has come with its account.
type stage uint8

const (
	// confirming lasts while the ledger holds the tenure's claims, and late while they are doubts.
	confirming stage = iota
	late
	accounted
	// resuming comes before confirming if the tenure's Member has restarted.
	resuming
)

// tell sends an Ack, and then calls saved. A tenure has one under way at a time.
func (f *effect) tell(ack record.Ack, saved func()) {
	ack.Component, ack.Reader, ack.Rest = f.shape.Name, f.ID, f.rest
	f.acking.busy = true
	f.edges.Member.Submit(record.Command{Ack: &ack}, func(_ record.Result, err *body.Error) {
		switch {
		case err == nil:
			f.acking.succeeded()
			saved()
		case err.Code == body.Closed && f.stage == resuming:
			f.resumption.cutShort()
			fallthrough
		case err.Code == body.Closed && f.stage == confirming:
			f.acking.succeeded()
			f.end()
			f.stage, f.acked = late, 0
		default:
			if err.Code == body.Rejected {
				for i := range f.outcomes[:f.acked] {
					f.outcomes[i] = f.unanswered(f.outcomes[i], "could not be saved: "+err.Reason)
				}
			}
			f.acking.failed(f.edges, requestRetry, f)
		}
		f.advance()
	})
}

// fitting counts the first outcomes that fit in one Ack.
func (f *effect) fitting() (count int) {
	for size := 0; count < len(f.outcomes); count++ {
		if size += f.outcomes[count].size(); size > ackBytes && count > 0 {
			break
		}
	}
	return count
}

func (f *effect) acknowledge() {
	if f.acking.busy || len(f.outcomes) == 0 {
		return
	}
	if f.acked == 0 {
		f.acked = f.fitting()
	}
	ack := record.Ack{Explains: map[int]uint64{}}
	for _, o := range f.outcomes[:f.acked] {
		ack.Seq, ack.Results = o.seq, append(ack.Results, o.results...)
		if o.unsure {
			ack.Unsure = append(ack.Unsure, o.seq)
		}
		if o.unsure && o.failure != nil {
			ack.Explains[len(ack.Failures)] = o.seq
		}
		if o.failure != nil {
			ack.Failures = append(ack.Failures, *o.failure)
		}
	}
	if len(ack.Results) > 0 {
		ack.Inbox = graph.TypeTag(f.shape.Inbox)
	}
	f.tell(ack, func() {
		if f.outcomes, f.acked = f.outcomes[f.acked:], 0; f.overran <= ack.Seq {
			f.overran = 0
		}
	})
}

// conclude takes the next step in winding up an ended tenure.
func (f *effect) conclude() {
	if f.round == nil && !f.released {
		f.released, f.waiting = true, nil
		f.closeDevice(f.instance.Effect)
	}
	if f.stage == resuming {
		f.limitResumption()
	}
	switch {
	case f.acking.busy || f.stage == accounted:
	case !f.hasClaimed, f.stage == late && f.round == nil && len(f.outcomes) == 0 && f.asked <= f.done && f.overran == 0:
		f.stage = accounted
	case f.stage == resuming:
		f.resume()
	case f.stage == late:
		f.settleLate()
	case len(f.outcomes) > 0:
		f.acknowledge()
	case f.round == nil && f.leaveEarly():
	case f.round == nil:
		f.tell(record.Ack{Close: &record.Close{Begun: f.ownTries()}}, f.closed)
	case f.hung:
		f.tell(record.Ack{Close: &record.Close{Begun: max(f.round.begun(), f.furthest)}}, func() { f.stage = late })
	}
}

// closed follows the last word of a tenure whose actions have all ended, so that none can have been overtaken.
func (f *effect) closed() {
	if f.stage, f.overran = accounted, 0; f.resumption != nil {
		f.stage = late // the restart has put in doubt what the tenure would have given back
	}
}

// ownTries is the last value whose unsure attempt this tenure has still to report. Only a repeatable one makes any.
func (f *effect) ownTries() uint64 {
	if f.shape.Repeatable {
		return f.tried
	}
	return 0
}

// awaitAction keeps an action that never ends from holding up the successor for ever.
func (f *effect) awaitAction() {
	limit := f.timeout()
	if limit == 0 {
		limit = unlimitedAction
	}
	f.edges.after(limit+overrun, func() {
		if f.round != nil {
			f.hung = true
			f.cancel()
			f.advance()
		}
	})
}

// leaveEarly saves the outcomes that wait behind a value which is about to be given back, and reports whether there are any.
func (f *effect) leaveEarly() bool {
	var ack record.Ack
	room, size := earlyBytes, 0
	for _, seq := range slices.Sorted(maps.Keys(f.early)) {
		o := f.early[seq]
		if room -= o.size(); o.kept || size >= ackBytes {
			continue
		}
		if size += o.size(); room < 0 {
			if o = f.unanswered(o, "was too large to wait for those before it"); o.failure != nil {
				ack.Failures, o.failure = append(ack.Failures, *o.failure), nil
			}
		}
		ack.Early = append(ack.Early, record.Outcome{Seq: seq, Unsure: o.unsure, Results: o.results, Inbox: f.shape.Inbox, Failure: o.failure})
	}
	if len(ack.Early) == 0 {
		return false
	}
	f.tell(ack, func() {
		for _, e := range ack.Early {
			o := f.early[e.Seq]
			o.kept = true
			f.early[e.Seq] = o
		}
	})
	return true
}

// inherit takes over what earlier tenures have left.
func (f *effect) inherit(duty *record.Duty) {
	if duty == nil || f.round != nil {
		return
	}
	f.tried = max(f.tried, duty.Tried)
	if rest := duty.Rest; f.rest == (record.Rest{}) && rest.Epoch != 0 && rest.Config == f.shape.Config {
		until := time.Unix(0, f.edges.Member.View().Clock.Corrected(rest.Until, rest.Epoch))
		f.rest, f.restUntil = rest, f.edges.Env.Now()+min(until.Sub(f.edges.Member.Time()), component.LongestRetryAfter)
	}
	for _, e := range duty.Early {
		o := outcome{seq: e.Seq, unsure: e.Unsure, results: e.Results, failure: e.Failure, kept: true}
		if earlier, err := component.ParseType(e.Inbox); err == nil && e.Inbox != f.shape.Inbox {
			o = f.retyped(o, earlier)
		}
		if e.Seq > f.done {
			f.early[e.Seq] = o
		}
	}
}

// retyped converts results of an earlier type, if the effect's present one is only wider.
func (f *effect) retyped(o outcome, earlier *component.Type) outcome {
	steps, err := record.ParseWidening(record.Stage{Type: earlier.String()}, record.Stage{Type: f.shape.Inbox})
	if err != nil || !handover.Wider(earlier.String(), f.shape.Inbox) {
		return o.unanswered(f.shape.Name, earlier, "has a type that a deploy has changed")
	}
	o.results = slices.Clone(o.results)
	for i, data := range o.results {
		o.results[i] = steps.Append(nil, data)
	}
	return o
}

// settleLate decides the doubts that the tenure has left. Later answers may be out by now, so its own go to the error stream.
func (f *effect) settleLate() {
	if f.round != nil {
		return
	}
	for _, seq := range slices.Sorted(maps.Keys(f.early)) {
		f.outcomes = append(f.outcomes, f.early[seq])
		f.passed = append(f.passed, seq)
	}
	clear(f.early)
	count := f.fitting()
	ack := record.Ack{Late: &record.Late{Overran: f.overran}}
	for _, o := range f.outcomes[:count] {
		switch o = f.unanswered(o, "came after the Body had gone on without this host"); {
		case o.unsure:
		case o.failure == nil:
			ack.Late.Done = append(ack.Late.Done, o.seq)
		default:
			ack.Late.Failed, ack.Failures = append(ack.Late.Failed, o.seq), append(ack.Failures, *o.failure)
		}
	}
	for seq := max(f.done, f.asked-min(f.asked, record.MaxClaim)) + 1; seq <= f.asked; seq++ {
		if !slices.Contains(f.passed, seq) {
			ack.Late.Undone = append(ack.Late.Undone, seq)
		}
	}
	f.tell(ack, func() {
		if f.outcomes = f.outcomes[count:]; len(f.outcomes) == 0 {
			f.stage = accounted
		}
	})
}

func (f *effect) unanswered(o outcome, why string) outcome {
	typ := f.instance.Inbox
	if len(o.results) == 1 {
		var data []byte
		typ, data = shown.Result(&f.instance, o.results[0])
		o.results = [][]byte{data}
	}
	return o.unanswered(f.shape.Name, typ, why)
}

// unanswered turns results that cannot be emitted into a failure that has them whole.
func (o outcome) unanswered(name string, inbox *component.Type, why string) outcome {
	if len(o.results) == 0 {
		return o
	}
	data := o.results[0]
	if len(o.results) > 1 {
		inbox, data = component.ListOf(inbox), append(wire.AppendUints(nil, uint64(len(o.results))), slices.Concat(o.results...)...)
	}
	o.results, o.failure = nil, &record.Failure{Component: name, Cause: fmt.Sprintf("the action on value %d was done, but its answer %s", o.seq, why)}
	o.failure.Attach(inbox, data)
	return o
}
