package leader

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Limits act on what is stored already. Anything large from outside is also weighed against the hosts' `allow disk` before it enters,
// or travels. A step is not, since it may be what makes room. See journal/bugs/history-drops-for-room.md.

// unmeasured is the size of the large records that have been let in, and that the Body's last measurement lacks.
func (l *Leader) unmeasured() (bytes int64) {
	for _, link := range l.servers {
		for _, p := range link.pending {
			for _, id := range p.blobs {
				if l.saved.Reservation(id) == 0 {
					bytes += int64(id.Size)
				}
			}
		}
	}
	return bytes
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
