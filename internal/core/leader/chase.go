package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// chase makes room for a replica that the Body needs, and that cannot catch up with a log which grows as fast as it reads.
// Its copy yields to the load, so if both share a link or a processor the load must yield too. The log is held to half
// its pace, and then to less. If it loses ground while commits are quick, or that does not help, the replica is slow by itself, and sets no pace.
type chase struct {
	// chasers has what each such replica had taken when the spell began, at spellAt.
	chasers map[uint64]intake
	spellAt time.Duration
	// The log has grown by so many bytes in the spell, up to index, as of countedAt.
	grown     int64
	index     uint64
	countedAt time.Duration
	// strained is set if a commit has had to queue in the spell.
	strained bool
	// Unless pace is 0, the log may grow by that in a spell, and by allowance just now.
	pace, allowance int64
	// vain counts the paced spells in a row in which a chaser did not gain.
	vain    int
	retryAt time.Duration
}

// intake is how far a replica has got with the log, and with copies of the state.
type intake struct {
	match  uint64
	copied int64
}

// vainSpells is how often the pace is halved again.
const vainSpells = 3

// outruns reports whether the log has had its share for now.
func (l *Leader) outruns() bool {
	if len(l.chasers) == 0 {
		return false
	}
	m := l.member
	grown := m.Replica.LogBytes(l.index, l.saved.Index)
	earned := l.pace * (m.Now - l.countedAt).Milliseconds() / timing.ChaseSpell.Milliseconds()
	l.grown, l.index, l.countedAt = l.grown+grown, l.saved.Index, m.Now
	l.allowance = min(max(l.allowance+earned-grown, -l.pace/4), l.pace/4)
	l.strained = l.strained || len(l.waiters) > 0 && m.Now-l.progressAt > 2*l.quickest+timing.QueueTime/4
	if m.Now >= l.spellAt+timing.ChaseSpell {
		l.endSpell()
	}
	return l.allowance < 0
}

func (l *Leader) endSpell() {
	m, slowest := l.member, int64(0)
	m.Replica.Progress(func(replicaID, match uint64, _ bool) {
		began, chases := l.chasers[replicaID]
		if !chases {
			return
		}
		now := intake{match, m.Replica.CopiedTo(replicaID)}
		taken := max(now.copied-began.copied, 0) + m.Replica.LogBytes(began.match, match)
		if l.chasers[replicaID] = now; began.copied >= 0 && taken > 0 && (slowest == 0 || taken < slowest) {
			slowest = taken
		}
	})
	switch {
	case slowest == 0: // one that is stuck sets no pace
		l.pace, l.vain = 0, 0
	case l.pace == 0:
		// One that just keeps pace needs only the first halving, and a steady queue does not show as strain.
		if (l.strained || 4*slowest >= 3*l.grown) && 2*slowest < 3*l.grown && m.Now >= l.retryAt {
			l.pace = l.grown / 2
		}
	case 2*slowest >= 3*l.grown:
		l.pace, l.vain = max(l.pace, slowest/3), 0
	case l.vain < vainSpells:
		l.pace, l.vain = l.pace/2+1, l.vain+1
	default:
		l.pace, l.vain, l.retryAt = 0, 0, m.Now+timing.ChaseRetry
	}
	l.spellAt, l.grown, l.strained = m.Now, 0, false
}

// noteChasers takes the replicas that would hold if they had the log, whose saved part ends at index.
func (c *chase) noteChasers(replicas []uint64, index uint64, now time.Duration) {
	chasers := map[uint64]intake{}
	for _, id := range replicas {
		if began, known := c.chasers[id]; known {
			chasers[id] = began
		} else {
			chasers[id] = intake{copied: -1} // it counts from the next spell
		}
	}
	if len(c.chasers) == 0 || len(chasers) == 0 {
		*c = chase{spellAt: now, countedAt: now, index: index, retryAt: c.retryAt}
	}
	c.chasers = chasers
}
