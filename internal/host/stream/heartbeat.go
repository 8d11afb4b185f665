package stream

import (
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Values flow once so many writes in a row have had some, with less than flowGap between.
// The flow is rapid after rapidWrites with less than timing.RapidBeat between.
const (
	flowWrites, rapidWrites = 8, 32
	flowGap                 = 3 * timing.ClientBeat
)

// heartbeat decides when a session must next say something, as protocol.KindBeat lays down.
// session.mu guards it.
type heartbeat struct {
	// pledge and slack are what the client was last told.
	pledge, slack time.Duration
	due           time.Time
	wakeAfter     func(time.Duration)
	// following and majority are as the loop last saw them.
	following, majority bool
	// fired is set when a beat is due, and valued while the next write has values.
	fired, valued bool
	streak, rapid int
	valuedAt      time.Time
}

// newHeartbeat tells wakeAfter when the next beat is needed.
func newHeartbeat(wakeAfter func(time.Duration)) heartbeat {
	p := heartbeat{pledge: timing.IdleReaderBeat, wakeAfter: wakeAfter}
	p.arm(p.pledge)
	return p
}

// delivered notes that the next write has values.
func (p *heartbeat) delivered() { p.valued = true }

// speak adds a beat to a write if one is due or has news, and starts a new silence.
func (p *heartbeat) speak(out *protocol.Buffer, owing bool, slack time.Duration) {
	now, quiet := time.Now(), out.Len() == 0
	if now.Sub(p.valuedAt) > flowGap {
		p.streak = 0
	}
	if now.Sub(p.valuedAt) >= timing.RapidBeat {
		p.rapid = 0
	}
	if p.valued {
		p.streak, p.rapid, p.valuedAt = p.streak+1, p.rapid+1, now
	}
	pledge := timing.IdleSenderBeat
	switch {
	case p.rapid >= rapidWrites && slack < timing.Margin-timing.KeenMargin:
		pledge = timing.RapidBeat
	case p.streak >= flowWrites:
		pledge = timing.ClientBeat
	case !p.majority: // its return must be told soon
		pledge = timing.StrainedBeat
	case p.following || !quiet || owing:
		pledge = timing.IdleReaderBeat
	}
	// The slack fades all the time, and is worth telling only by the step.
	if p.fired || pledge != p.pledge || (slack-p.slack).Abs() > max(p.slack/4, timing.AnswerDelay) {
		p.pledge, p.slack = pledge, slack
		p.beat(out, 0)
	}
	if p.fired, p.valued = false, false; out.Len() == 0 {
		return
	}
	if owing && pledge != timing.RapidBeat || pledge == timing.ClientBeat {
		pledge = p.brisk()
	}
	p.arm(pledge)
}

// beat repeats what the client was last told, and gives the rest that goes with the next receipt.
func (p *heartbeat) beat(out *protocol.Buffer, rest time.Duration) {
	var majority uint64
	if p.majority {
		majority = 1
	}
	out.Numbers(protocol.KindBeat, majority, uint64(p.pledge.Milliseconds()), uint64(p.slack.Milliseconds()), uint64(rest.Milliseconds()))
}

// brisk spends half of the slack on beating less often.
func (p *heartbeat) brisk() time.Duration { return timing.ClientBeat + p.slack/2 }

// asked shortens the silence for a client that has begun to wait.
func (p *heartbeat) asked() {
	if time.Until(p.due) > p.brisk() {
		p.arm(p.brisk())
	}
}

// arm rounds a long wait down on the calendar clock, so that the host wakes once for its peers and many clients.
func (p *heartbeat) arm(within time.Duration) {
	now := time.Now()
	if within > timing.IdleBeat {
		within = now.Add(within).Truncate(timing.IdleBeat).Sub(now)
	}
	p.due = now.Add(within)
	p.wakeAfter(within)
}
