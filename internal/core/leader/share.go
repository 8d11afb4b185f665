package leader

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/limits"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Limits act on what is stored already. Anything large from outside is also weighed against the hosts' `allow disk` before it enters,
// or travels, and so is every step. See journal/bugs/history-drops-for-room.md.

// weighed is a large step.
type weighed struct {
	epoch  uint64
	growth int64
	blobs  []blob.ID
}

// unmeasured is what the step adds to the Body's last measurement, which has its blobs once they are reserved.
func (w *weighed) unmeasured(saved *ledger.Ledger) int64 {
	bytes := w.growth
	for _, id := range w.blobs {
		if saved.Reservation(id) != 0 {
			bytes -= int64(id.Size)
		}
	}
	return bytes
}

// unmeasured is the size of the large records that have been let in, and that the Body's last measurement lacks.
func (l *Leader) unmeasured() (bytes int64) {
	for _, link := range l.servers {
		for _, p := range link.pending {
			for _, id := range p.blobs {
				if p.order != stepOrder && l.saved.Reservation(id) == 0 {
					bytes += int64(id.Size)
				}
			}
		}
	}
	l.shipped = slices.DeleteFunc(l.shipped, func(w *weighed) bool { return w.epoch != l.running })
	for _, w := range l.shipped {
		bytes += w.unmeasured(l.saved)
	}
	return bytes
}

// admitsStep weighs a step, and ends its epoch if it does not fit. Later steps may build on it, so they stay out too.
// large is nil unless it was shipped.
func (link *streamServer) admitsStep(epoch uint64, rec []byte, large *weighed) bool {
	l := link.leader
	if epoch != l.running || epoch == l.overgrown || l.saved.View.LeastShare() == nil {
		return epoch != l.overgrown
	}
	room := func() int64 { return l.storage.RoomForSteps(l.saved.View) - int64(l.unsavedBytes) - l.unmeasured() }
	if large == nil && !l.storage.IsShort() && l.admissionDue != 0 && int64(len(rec)) <= room() {
		return true
	}
	var step record.Step
	if !step.Read(rec) {
		return true // and the judge rejects it
	}
	growth := limits.GrowthOf(&step, l.saved, l.speculative.Cursors)
	large = cmp.Or(large, new(weighed))
	if large.growth = growth.Total(); large.growth > 0 && (l.admissionDue == 0 || large.unmeasured(l.saved) > room()) {
		l.saved.Tidy()
		l.storage.Measure(l.saved)
		if l.admissionDue = 0; large.unmeasured(l.saved) > room() {
			l.storage.Refuse(growth)
			l.overgrown, link.epoch = epoch, 0 // so that no plan continues it
			l.Replan("what "+link.name()+" made lacks room", 0)
			return false
		}
	}
	l.storage.Admit(growth)
	return true
}

// passesShare says why so many bytes and some blobs may not enter beside those that are on their way, or is empty.
func (l *Leader) passesShare(bytes int64, blobs []blob.ID) string {
	for _, id := range blobs {
		if l.speculative.Reservation(id) == 0 && !l.isAwaited(id) {
			bytes += int64(id.Size)
		}
	}
	if bytes == 0 {
		return ""
	}
	return l.storage.PassesShare(l.saved.View, bytes+l.unmeasured())
}

func (l *Leader) isAwaited(id blob.ID) bool {
	return slices.ContainsFunc(l.servers, func(link *streamServer) bool {
		return slices.ContainsFunc(link.pending, func(p pending) bool { return slices.Contains(p.blobs, id) })
	})
}

// sendPassesShare is passesShare for a send. A source has no client to tell, so its refusal is a trouble.
func (l *Leader) sendPassesShare(sender *judge.KnownSender, send record.Send) string {
	if l.saved.View.LeastShare() == nil {
		return ""
	}
	var inline int64
	if send.Count == 1 && len(send.Values) > credit.Initial { // Credit bounds a batch of small values, but never splits one.
		inline = int64(len(send.Values))
	}
	reason := l.passesShare(inline, blob.AppendIDs(nil, send.Values))
	if sender.Source {
		l.noteOversized(sender.Input, reason)
	}
	return reason
}

// answersPassShare is passesShare for an effect's answers. Its host keeps them, and offers them again before any others.
func (l *Leader) answersPassShare(command *record.Command) string {
	ack, g := command.Ack, l.speculative.Graph
	if ack == nil || l.saved.View.LeastShare() == nil {
		return ""
	}
	c, found := g.Index(ack.Component)
	if !found || g.Nodes[c].Outbox == graph.None || ack.Seq <= l.speculative.Flows[g.Nodes[c].Outbox].Acked {
		return ""
	}
	reason := l.passesShare(0, command.Blobs())
	l.noteOversized(ack.Component, reason)
	return reason
}

// noteOversized notes that a component's value has found no room, if there is a reason, and has the Body measured again.
func (l *Leader) noteOversized(name, reason string) {
	if reason == "" {
		return
	}
	if l.oversized[name] == nil {
		if l.oversized == nil {
			l.oversized = map[string]*spell{}
		}
		l.oversized[name] = new(spell)
	}
	l.prolong(l.oversized[name], reason)
	l.admissionDue = 0
}

// oversizedTroubles lists the components whose values have kept finding no room.
func (l *Leader) oversizedTroubles() (list record.Troubles) {
	maps.DeleteFunc(l.oversized, func(_ string, s *spell) bool { return !s.lasts(l.member.Now) })
	for _, name := range slices.Sorted(maps.Keys(l.oversized)) {
		if s := l.oversized[name]; s.last > s.first {
			list = list.Add(record.Trouble{Kind: record.Paused, Component: name, Count: 1, Cause: s.cause})
		}
	}
	return list
}

func (l brokerProgram) ShareForValues() int64 { return l.storage.ShareForValues(l.saved.View) }
