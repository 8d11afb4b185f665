package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// laggards holds a flood to the pace of the slowest holder that is keeping up. The majority could go on without
// it, but the next loss would then wait for all that it had missed. One that is away, stuck or catching up sets no pace.
type laggards struct {
	paces   map[uint64]*holderPace
	pacedAt time.Duration
	// lagging says which holder is behind, or is empty.
	lagging string
}

// holderPace times a holder's way to where the saved log ended at since.
type holderPace struct {
	target, match  uint64
	since, movedAt time.Duration
	keptUp         bool
}

// behind takes how much of the log the holder has, and reports whether it is slow, and not just stuck.
func (p *holderPace) behind(match, saved uint64, now, horizon time.Duration) bool {
	if match > p.match {
		p.match, p.movedAt = match, now
	}
	if match >= p.target {
		p.target, p.since, p.keptUp = saved, now, p.keptUp || now-p.since <= horizon
	}
	return p.keptUp && now-p.since > horizon && now-p.movedAt < horizon
}

func (l *Leader) pollLaggards() {
	m := l.member
	if m.Now-l.pacedAt >= timing.BacklogInterval {
		l.reviewLaggards()
	}
	if l.lagging != "" && len(l.waiting) > 0 {
		m.WakeAt(l.pacedAt + timing.BacklogInterval)
	}
}

func (l *Leader) reviewLaggards() {
	m, view := l.member, l.saved.View
	if l.pacedAt, l.lagging = m.Now, ""; l.paces == nil {
		l.paces = map[uint64]*holderPace{}
	}
	m.Replica.Progress(func(seat, match uint64, flowing bool) {
		p, member := l.peers.InSeat(seat), view.MemberBySeat(seat)
		switch pace := l.paces[seat]; {
		case p == nil || member == nil || !p.Greeting.Ready || !flowing || !view.Holders.Votes(seat):
			delete(l.paces, seat)
		case pace == nil:
			l.paces[seat] = &holderPace{target: l.saved.Index, since: m.Now}
		case pace.behind(match, l.saved.Index, m.Now, timing.BacklogTime+l.peers.PlausibleTrip(p)):
			l.lagging = member.Name + " is not keeping up with the log"
		}
	})
}
