package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// laggards holds a flood to the pace of the slowest holder that is keeping up. The majority could go on without
// it, but the next loss would then wait for all that it had missed. One that is away, stuck or catching up sets no pace here; see chase.
type laggards struct {
	paces   map[uint64]*holderPace
	pacedAt time.Duration
	// lagging says which holder is behind, or is empty, and laggedAt is when one last was.
	lagging  string
	laggedAt time.Duration
	// spared is how many more values may pass it until the next review.
	spared int
}

// holderPace times a holder's way to where the saved log ended at since.
type holderPace struct {
	target, match  uint64
	since, movedAt time.Duration
	// keptUp is set once it has reached a target in time, and slow from when it is moving too late for one until it does again.
	keptUp, slow bool
	// far is set while it is too many bytes behind, which a flood does to it before it is late.
	far bool
}

// A holder may lag by lagQueues times as long as a queue may be.
const lagQueues = 3

// A slow holder counts as stuck after stuckHorizons without progress, since one large entry may take longer than one.
const stuckHorizons = 3

// review takes how much of the log the holder has. It is far behind if the log will not be kept for it much longer.
func (p *holderPace) review(match, saved uint64, far bool, now, horizon time.Duration) {
	moved, late := match > p.match, now-p.since > horizon
	if moved {
		p.match, p.movedAt = match, now
	}
	if match >= p.target {
		p.target, p.since, p.keptUp, p.slow = saved, now, p.keptUp || !late, p.slow && late
	}
	p.slow = (p.slow || p.keptUp && late && moved) && match < saved && now-p.movedAt < stuckHorizons*horizon
	p.far = p.keptUp && far && now-max(p.movedAt, p.since) < stuckHorizons*horizon
}

func (l *Leader) pollLaggards() {
	m := l.member
	if m.Now-l.pacedAt >= timing.QueueTime/4 {
		l.reviewLaggards()
	}
	if l.lagging != "" {
		m.WakeAt(l.pacedAt + timing.QueueTime/4)
	}
}

func (l *Leader) reviewLaggards() {
	m, view := l.member, l.saved.View
	if l.pacedAt, l.lagging, l.spared = m.Now, "", trickle; l.paces == nil {
		l.paces = map[uint64]*holderPace{}
	}
	if l.outruns() {
		l.lagging = "a holder is catching up"
	}
	m.Replica.Progress(func(replicaID, match uint64, flowing bool) {
		p, member := l.peers.WithReplica(replicaID), view.MemberByReplica(replicaID)
		switch pace := l.paces[replicaID]; {
		case p == nil || member == nil || !p.Greeting.Ready || !flowing || !view.Holders.Votes(replicaID):
			delete(l.paces, replicaID)
		case pace == nil:
			l.paces[replicaID] = &holderPace{target: l.saved.Index, since: m.Now}
		default:
			far := m.Replica.LogBytes(match, l.saved.Index) > replica.LagBytes
			if pace.review(match, l.saved.Index, far, m.Now, lagQueues*timing.QueueTime+l.peers.PlausibleTrip(p)); pace.slow || pace.far {
				l.lagging, l.laggedAt = member.Name+" is not keeping up with the log", m.Now
			}
		}
	})
}
