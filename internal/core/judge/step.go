package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/former"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func (b *Metadata) applyStepRecord(term, kind uint64, r *wire.Reader) *record.Rejection {
	s := record.BorrowStep()
	defer s.GiveBack()
	switch kind {
	case former.KindLongStep:
		return b.applyLongStep(term, s, r)
	case former.KindStep:
		former.ReadStep(s, r)
	default:
		s.ReadFields(r)
	}
	if r.Err() != nil {
		return record.ErrMalformed
	}
	if rejection := b.checkVersion(s); rejection != nil {
		return rejection
	}
	return b.applyStep(term, s)
}

// fence ends an epoch. A plan record seals the one before it just by being in the log:
// from that position on, every replica rejects the old epoch's steps here, whatever their
// host believes and however late they come. Only a plan that moves nothing may leave the runners at work.
//
// The term matters because hosts run ahead of the commit. A step may have consumed values that
// only its leader's log held, and another leader's log could hold others under the same numbers.
func (b *Metadata) fence(term uint64, s *record.Step) *record.Rejection {
	if s.Epoch != b.View.Plan.RunnersEpoch() || !b.Live(term) {
		return record.Reject(record.Superseded, "epoch %d is over", s.Epoch)
	}
	return nil
}

func (b *Metadata) applyStep(term uint64, s *record.Step) *record.Rejection {
	if rejection := b.fence(term, s); rejection != nil {
		return rejection
	}
	host := slices.Index(b.View.Plan.Hosts, s.Host)
	if host < 0 || host >= len(b.HostVersions) || !b.isPlacedOn(byte(host+1), s) {
		return record.Reject(record.Invalid, "the step touches what is not placed on its host")
	}
	version := &b.HostVersions[host][0]
	if s.Shipped {
		version = &b.HostVersions[host][1]
	}
	if s.Version != *version {
		return record.Reject(record.Invalid, "the step builds on version %d of its host's components, not %d", s.Version, *version)
	}
	if !s.IsWellFormed() {
		return record.ErrMalformed
	}
	rejection := b.settleStep(s)
	if rejection == nil {
		*version++
	}
	return rejection
}

// beginVersions follows a plan. A runner that started from an earlier position of the log has a lower version.
func (b *Metadata) beginVersions(plan *view.Plan) {
	before := b.HostVersions
	b.HostVersions = slices.Repeat([][2]uint64{{b.Steps, b.Steps}}, len(plan.Hosts))
	for i, host := range plan.Hosts {
		if was := slices.Index(b.View.Plan.Hosts, host); plan.Continues != 0 && was >= 0 {
			b.HostVersions[i] = before[was]
		}
	}
}

// isPlacedOn reports whether all that the step names exists, and has this place in the plan.
func (b *Metadata) isPlacedOn(place byte, s *record.Step) bool {
	g, placement := b.Graph, b.View.Plan.Placement
	emits := func(stream int) bool {
		return stream != graph.ErrorStream && stream < len(g.Streams) && !g.IsInbox(stream) && placement[g.Owner(stream)] == place
	}
	for i := range s.Parts {
		if c := s.Parts[i].Component; c >= len(placement) || placement[c] != place {
			return false
		}
	}
	for _, t := range s.Takes {
		if t.Edge >= len(g.Edges) || placement[g.Edges[t.Edge].Reader] != place {
			return false
		}
	}
	for _, skim := range s.Skims {
		if skim.Edge >= len(g.Edges) || placement[g.Edges[skim.Edge].Reader] != place {
			return false
		}
	}
	for _, p := range s.Passes {
		if !emits(p.Stream) || g.IsOutbox(p.Stream) {
			return false
		}
		for _, edge := range g.ReadersOf(p.Stream) {
			if placement[g.Edges[edge].Reader] != place {
				return false
			}
		}
	}
	for i := range s.Emissions {
		if !emits(s.Emissions[i].Stream) {
			return false
		}
	}
	return true
}

// settleStep advances by a well-formed step, if its counts add up.
func (b *Metadata) settleStep(s *record.Step) *record.Rejection {
	adds := b.move(s, 1)
	for _, t := range s.Takes {
		adds = adds && b.Cursors[t.Edge] <= b.Flows[b.Graph.Edges[t.Edge].Stream].Head
	}
	if !adds || !b.maySkim(s.Skims) {
		b.move(s, -1)
		return record.Reject(record.Invalid, "the step consumes values that do not exist, or drops some that are needed")
	}
	b.Steps++
	b.skim(s.Skims)
	b.shelveEmissions(s.Emissions)
	for i := range s.Parts {
		part := &s.Parts[i]
		account := &b.Accounts[part.Component]
		if prefetch.Note(&b.Habit, account); !part.Owed {
			account.Version++
		}
		account.Bytes += part.Bytes
		account.Timers += part.Timers
		if account.Begun = true; part.HasTimes() {
			account.Clock, account.Due, account.Last, account.ClockEpoch = part.Clock, part.Due, part.Last, s.Epoch
		}
		if part.Unfolded {
			b.Implied += len(part.StateWrites)
		}
		b.shelf.Write(account.ID, part)
	}
	if len(s.Notes) > 0 {
		b.shelf.Trace(s)
	}
	if s.Failed > 0 {
		b.AppendFailures(s.Failures)
	}
	return nil
}

// move shifts cursors and heads by the step, forward or back. Going forward, it reports whether
// every value that is not written has been consumed.
func (b *Metadata) move(s *record.Step, sign int) (consumed bool) {
	consumed = true
	for _, t := range s.Takes {
		b.Cursors[t.Edge] += uint64(sign * t.Count)
	}
	for _, p := range s.Passes {
		count, flow := uint64(sign*p.Count), &b.Flows[p.Stream]
		flow.Head += count
		for _, edge := range b.Graph.ReadersOf(p.Stream) {
			b.Cursors[edge] += count
			consumed = consumed && b.Cursors[edge] >= flow.Head
		}
	}
	for i := range s.Emissions {
		e := &s.Emissions[i]
		flow := &b.Flows[e.Stream]
		flow.Head += uint64(sign * e.Count)
		consumed = consumed && (e.Written == e.Count || b.Consumed(e.Stream) >= flow.Head-uint64(e.Written))
	}
	return consumed
}

// shelveEmissions follows move, and so first takes the heads back.
func (b *Metadata) shelveEmissions(emissions []record.Emission) {
	for i := range emissions {
		b.Flows[emissions[i].Stream].Head -= uint64(emissions[i].Count)
	}
	for i := range emissions {
		e := &emissions[i]
		if b.Flows[e.Stream].Head += uint64(e.Count - e.Written); e.Written > 0 {
			b.appendEmitted(e)
		}
	}
}

func (b *Metadata) appendEmitted(e *record.Emission) {
	rest := record.Chunk{Origins: e.Origins}
	add := func(count int, values []byte) {
		chunk := b.nextChunk(e.Stream, count, values)
		chunk.TakeOrigins(&rest)
		b.shelf.AddChunk(e.Stream, chunk, e.Last)
	}
	if e.Last != nil {
		add(e.Written, e.Values)
		return
	}
	for count, stretch := range blob.Stretches(e.Values) {
		add(count, stretch)
		rest.PassOrigins(count)
	}
}
