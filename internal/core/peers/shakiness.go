package peers

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// flapping is the Shakiness from which a member keeps dropping out. Two restarts running are less.
const flapping = 3

// Stumble counts a loss against a peer, or against the member itself when its own links fail it.
func (p *Peer) Stumble(now time.Duration) { p.Losses, p.LostAt = p.Shakiness(now)+1, now }

// Shakiness is the one score for a member's trouble: its losses since it last had a calm spell.
// Work, holding and the lead all go by it.
func (p *Peer) Shakiness(now time.Duration) int {
	if now >= p.CalmAt() {
		return 0
	}
	return p.Losses
}

// Flapping reports whether the member keeps dropping out.
func (p *Peer) Flapping(now time.Duration) bool { return p.Shakiness(now) >= flapping }

// CalmAt is when Shakiness falls to zero.
func (p *Peer) CalmAt() time.Duration { return p.LostAt + timing.UnsteadyFor }

// SettledAt is when a member that has ever been lost has been back for long enough to be handed
// something that works well enough where it is.
func (p *Peer) SettledAt() time.Duration {
	if p.Losses == 0 {
		return 0
	}
	return max(p.LostAt, p.GreetedAt) + timing.UnsteadyFor
}
