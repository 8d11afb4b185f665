package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// mayStartAhead reports whether the saved ledger already says where each component will stand under the
// speculative state's plan. Its runners then need not wait for it to be saved: their steps follow it in the log.
func (l *Leader) mayStartAhead(plan *view.Plan) bool {
	// They correct saved times by the saved Clock, and an outage can move those without any step.
	sameTimes := !plan.Retiming.Moves() && slices.Equal(l.speculative.View.Clock.Outages, l.saved.View.Clock.Outages)
	return sameTimes && plan.Program == l.saved.View.Plan.Program && l.speculative.View.Height == l.saved.View.Height+1 &&
		l.speculative.Steps == l.saved.Steps
}

// start lets the hosts act on a plan, unless they already do, or another is on its way.
func (l *Leader) start(plan *view.Plan, links []*streamServer) {
	invariant.Check(plan.Term == l.term && (l.saved.View.Plan.Epoch == plan.Epoch || l.mayStartAhead(plan)), "hosts start from saved state, under a plan of this term")
	l.member.WakeAt(l.member.Now)
	if l.running == plan.Epoch || plan.Continues != 0 || l.speculative.View.Plan.Epoch != plan.Epoch || !l.speculative.Live(l.term) || l.speculative.Graph.Hash != l.saved.Graph.Hash {
		return
	}
	l.running, l.startedAt = plan.Epoch, l.saved.View.Version
	l.storage.Follow(l.saved.Graph)
	began := l.saved.Time
	if l.saved.View.Plan.Epoch != plan.Epoch {
		began = l.speculative.Time
	}
	var down briefing.Span
	down.From, down.Until = l.speculative.Down()
	back := l.returnAt(began)
	for i, link := range links {
		if link.closed || !slices.Contains(plan.Placement, byte(i+1)) {
			continue
		}
		link.epoch, link.savedSteps, link.awaitedSteps, link.untold, link.held = plan.Epoch, 0, 0, 0, nil
		if l.saved.View.Plan.Epoch != plan.Epoch {
			link.PutJSON(msg.DownPlan, plan.Epoch, plan)
		}
		link.putReturn(back)
		link.putStart(briefing.AppendStart(nil, l.saved, plan, link.host, !link.hasReplica() || link.farBehind(), began, down))
		link.tellHeld(false)
		link.putFirstValues(plan)
	}
}

// returnAt encodes a briefing.Return, or is nil if the runners may not know those.
func (l *Leader) returnAt(at int64) []byte {
	if l.speculative.Graph.Hash != l.saved.Graph.Hash {
		return nil
	}
	return briefing.ReturnAt(at, l.speculative).Append(nil)
}

func (link *streamServer) putReturn(encoded []byte) {
	if encoded != nil {
		link.Put(msg.DownReturn, link.epoch, encoded)
	}
}

// Running is the epoch whose runners are being served, or 0 between epochs.
func (l *Leader) Running() uint64 { return l.running }

// farBehind reports whether the member's runner would have to ask for each key for a good while, as after a long sleep.
func (link *streamServer) farBehind() bool {
	m, peer := link.member, link.Peer
	has := max(m.Replica.Matched(peer.ReplicaID), peer.Greeting.Last.Index)
	return !link.Local() && (peer.Greeting.Installing || 2*m.Replica.LogBytes(has, link.leader.saved.Index) > int64(m.Tuning.ChunkBytes))
}

// putStart sends a start in pieces, since it may not fit in a message.
func (link *streamServer) putStart(start []byte) {
	for size := link.member.Tuning.ChunkBytes; len(start) > size; start = start[size:] {
		link.Put(msg.DownStartPiece, link.epoch, start[:size])
	}
	link.Put(msg.DownStart, link.epoch, start)
}

// answerRunner reports whether a runner's question made sense.
func (link *streamServer) answerRunner(question []byte) bool {
	l := link.leader
	if l.running == 0 {
		return false
	}
	source := briefing.Source{Saved: l.saved, Speculative: l.speculative, Host: link.host, Held: link.held, Lasting: l.storage.Lasting, Now: l.enteredThrough()}
	if len(source.Lasting) > 0 {
		if host, found := local.Watcher[interface{ ToldLasting(uint64, []int) }](l.member.Env); found {
			host.ToldLasting(l.running, source.Lasting)
		}
	}
	if l.speculative.Graph.UsesBroker && !l.brokerFailed {
		source.Await = l.awaitMessages
	}
	answer, ok := source.Answer(question)
	l.stampSpent = l.speculative.Graph.SortsSources()
	if ok {
		link.Put(msg.DownInquired, link.epoch, answer)
	}
	return ok
}

// putFirstValues sends a few of the values that a starting runner is about to ask for, which saves it a round trip.
func (link *streamServer) putFirstValues(plan *view.Plan) {
	l, graph := link.leader, link.leader.speculative.Graph
	if link.Local() {
		return
	}
	here := func(c int) bool { host, _ := plan.HostOf(c); return host == link.host }
	next := make([]uint64, len(graph.Streams))
	for e, edge := range graph.Edges {
		if owner := graph.Streams[edge.Stream].Owner; here(edge.Reader) && (!here(owner) || graph.Nodes[owner].Inbox == edge.Stream) {
			next[edge.Stream] = max(next[edge.Stream], l.speculative.Cursors[e]+1)
		}
	}
	room := l.member.Tuning.WindowBytes / lineWindows
	for stream, seq := range next {
		share := min(room, l.member.Tuning.WindowBytes/firstShare)
		for seq != 0 && seq <= l.speculative.Flows[stream].Head && share > 0 && !l.saved.OnDisk(stream, seq) {
			l.chunks = l.speculative.Read(stream, seq, share, l.chunks[:0])
			seq = 0
			for _, chunk := range l.chunks {
				if share -= len(chunk.Values); share < 0 {
					share = 0
					break
				}
				room, seq = room-link.PutChunk(msg.DownFirst, link.epoch, chunk, uint64(stream)), chunk.Last()+1
			}
			clear(l.chunks)
		}
	}
}

// firstShare is the part of a window that one stream may send with a start. No feed has less credit.
const firstShare = 32
