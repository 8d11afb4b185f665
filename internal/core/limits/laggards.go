package limits

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Pace holds a flood to the pace of the slowest holder that is keeping up. The majority could go on without
// it, but the next loss would then wait for all that it had missed. One that is catching up sets a pace only through the chase.
// The zero value is ready to use.
type Pace struct {
	// LaggedAt is when a holder was last found not to be keeping up.
	LaggedAt time.Duration

	paces   map[uint64]*holderPace
	pacedAt time.Duration
	// lagging says which holder is behind, or is empty.
	lagging string
	// spared is how many more values may pass it until the next review.
	spared int
	chase
}

// Replication is what a review of the Pace goes by.
type Replication struct {
	Now time.Duration
	// Saved is the index at which the saved log ends.
	Saved uint64
	// FarBytes is how much of the log a holder may lack before that is soon trimmed.
	FarBytes int64
	// Awaited is how long the present commit has taken so far, or 0, and Quickest the least that one has taken.
	Awaited, Quickest time.Duration
	// Replicas has each that Raft knows, in order of id.
	Replicas []Replica
}

// Replica is how far one has got.
type Replica struct {
	ID, Match uint64
	// Copied counts the bytes that it has been sent of a snapshot under way.
	Copied int64
	// Follows marks a holder, other than the leader, that is ready and has entries streamed to it. Only those need a Name and a Trip.
	Follows bool
	Name    string
	Trip    time.Duration
	// Spare marks a remote holder whose home has a majority without it. It sets no pace, or a slow uplink would be worse than none.
	Spare bool
}

// LogBytes gives the size of the entries after one index and up to another.
type LogBytes func(after, upTo uint64) int64

// Due is when the next review is. It needs a timer only while the Pace is Lagging or HasDebtors.
func (p *Pace) Due() time.Duration { return p.pacedAt + timing.QueueTime/4 }

// Lagging reports whether the last review found that the inputs must wait for a replica.
func (p *Pace) Lagging() bool { return p.lagging != "" }

// HasDebtors reports whether a sender may have to wait although the Pace is not Lagging.
func (p *Pace) HasDebtors() bool { return len(p.owed) > 0 }

// Slowed says why a sender's send of so many values and bytes must wait, or is empty.
func (p *Pace) Slowed(sender uint64, count, bytes int) string {
	if count <= p.spared && bytes <= credit.LeastGrant {
		return ""
	}
	if p.lagging == "" && p.isOverdrawn(sender) {
		return catchingUp
	}
	return p.lagging
}

// Admit counts values that have entered.
func (p *Pace) Admit(sender uint64, count, bytes int) {
	p.spared -= count
	p.charge(sender, bytes)
}

// Review decides whether the inputs wait for a replica until the next one.
func (p *Pace) Review(f Replication, logBytes LogBytes) {
	if p.paces == nil {
		p.paces = map[uint64]*holderPace{}
	}
	p.pacedAt, p.lagging, p.spared = f.Now, "", trickle
	if p.outruns(f, logBytes) {
		p.lagging = catchingUp
	}
	for _, r := range f.Replicas {
		switch pace := p.paces[r.ID]; {
		case !r.Follows:
			delete(p.paces, r.ID)
		case pace == nil:
			p.paces[r.ID] = &holderPace{target: f.Saved, since: f.Now}
		default:
			pace.review(r.Match, f.Saved, logBytes(r.Match, f.Saved) > f.FarBytes, f.Now, lagQueues*timing.QueueTime+r.Trip)
			if (pace.slow || pace.far) && !r.Spare {
				p.lagging, p.LaggedAt = r.Name+" is not keeping up with the log", f.Now
			}
		}
	}
}

// holderPace times a holder's way to where the saved log ended at since.
type holderPace struct {
	target, match  uint64
	since, movedAt time.Duration
	// keptUp is set once it has reached a target in time, and slow from when it is moving too late for one until it does again.
	keptUp, slow bool
	// far is set while it is too many bytes behind, which a flood does to it before it is late.
	far bool
	// resumed is set from the end of a stall until it has reached a target in time.
	resumed bool
}

// A holder may lag by lagQueues times as long as a queue may be.
const lagQueues = 3

// A slow holder counts as stuck after stuckHorizons without progress, since one large entry may take longer than one.
const stuckHorizons = 3

// review takes how much of the log the holder has. It is far behind if the log will not be kept for it much longer.
func (p *holderPace) review(match, saved uint64, far bool, now, horizon time.Duration) {
	moved, late := match > p.match, now-p.since > horizon
	if moved && late && p.keptUp && !p.slow && !p.resumed && now-p.movedAt > horizon {
		// A stall says nothing of its pace. What it then takes to catch up does.
		p.match, p.movedAt, p.target, p.since, p.resumed = match, now, saved, now, true
		return
	}
	if moved {
		p.match, p.movedAt = match, now
	}
	if match >= p.target {
		p.target, p.since, p.keptUp, p.slow, p.resumed = saved, now, p.keptUp || !late, p.slow && late, p.resumed && late
	}
	p.slow = (p.slow || p.keptUp && late && moved) && match < saved && now-p.movedAt < stuckHorizons*horizon
	p.far = p.keptUp && far && now-max(p.movedAt, p.since) < stuckHorizons*horizon
}
