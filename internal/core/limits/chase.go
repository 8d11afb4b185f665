package limits

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// chase makes room for a replica that the Body needs, and that cannot catch up with a log which grows as fast as it reads.
// Its copy yields to the load, so if both share a link or a processor the load must yield too. The log is held to half
// its pace, and then to less. If it loses ground while commits are quick, or that does not help, the replica is slow by itself, and sets no pace.
// A standby gets only the first halving, and only once it has taken long.
type chase struct {
	// chasers has what each such replica had taken when the spell began, at spellAt.
	chasers map[uint64]intake
	spellAt time.Duration
	// needed is false if they only stand by. The chase counts as long from longAt.
	needed bool
	longAt time.Duration
	// The log has grown by so many bytes in the spell, up to index, as of countedAt.
	grown     int64
	index     uint64
	countedAt time.Duration
	// strained is set if a commit has had to queue in the spell.
	strained bool
	// Unless pace is 0, the log may grow by that in a spell, and by allowance just now.
	pace, allowance int64
	// owed has the bytes that each sender has entered beyond its equal share of the pace.
	owed map[uint64]int64
	// least is the pace that the halvings have left, or 0. taken is what the slowest took in the spell before.
	least, taken int64
	// vain counts the paced spells in a row in which a chaser did not gain.
	vain    int
	retryAt time.Duration
}

// intake is how far a replica has got with the log, and with copies of the state.
type intake struct {
	match         uint64
	lacks, copied int64
}

// vainSpells is how often the pace is halved again.
const vainSpells = 3

// A needed replica has queuedSpells to gain while commits still queue, since older work may be filling the link.
const queuedSpells = 12

const catchingUp = "a holder is catching up"

// charge counts a send as it enters, since the log shows it only once it is saved. A debt is forgiven only beyond
// a spell's worth, so that the largest values still pass, one in each spell.
func (c *chase) charge(sender uint64, bytes int) {
	if c.pace == 0 {
		return
	}
	if c.owed == nil {
		c.owed = map[uint64]int64{}
	}
	c.owed[sender] = min(c.owed[sender]+int64(bytes), c.pace)
}

// isOverdrawn reports whether a sender must wait for its own debt. None waits for another's.
func (c *chase) isOverdrawn(sender uint64) bool { return c.owed[sender]*int64(len(c.owed)) > c.pace/4 }

// repay shares what the pace has earned equally among the debtors.
func (c *chase) repay(earned int64) {
	share := earned/int64(max(len(c.owed), 1)) + 1
	for sender := range c.owed {
		if c.owed[sender] -= share; c.owed[sender] <= 0 || c.pace == 0 {
			delete(c.owed, sender)
		}
	}
}

// outruns reports whether the log has had its share for now.
func (c *chase) outruns(f Replication, logBytes LogBytes) bool {
	if len(c.chasers) == 0 {
		return false
	}
	grown := logBytes(c.index, f.Saved)
	earned := c.pace * (f.Now - c.countedAt).Milliseconds() / timing.ChaseSpell.Milliseconds()
	c.grown, c.index, c.countedAt = c.grown+grown, f.Saved, f.Now
	c.allowance = min(max(c.allowance+earned-grown, -c.pace/4), c.pace/4)
	c.strained = c.strained || f.Awaited > 2*f.Quickest+timing.QueueTime/4
	if f.Now >= c.spellAt+timing.ChaseSpell {
		c.endSpell(f, logBytes)
	}
	c.repay(earned)
	return c.allowance < 0
}

func (c *chase) endSpell(f Replication, logBytes LogBytes) {
	slowest := int64(0)
	for _, r := range f.Replicas {
		began, chases := c.chasers[r.ID]
		if !chases {
			continue
		}
		now := intake{r.Match, logBytes(r.Match, f.Saved), r.Copied}
		taken := max(now.copied-began.copied, 0)
		if now.match > began.match { // The entries that it has taken may be trimmed already, but not those that it lacks.
			taken += max(began.lacks+c.grown-now.lacks, 0)
		}
		if c.chasers[r.ID] = now; began.copied >= 0 && taken > 0 && (slowest == 0 || taken < slowest) {
			slowest = taken
		}
	}
	switch {
	case slowest == 0 && (c.taken == 0 || c.least == 0): // one that is stuck sets no pace
		c.least, c.vain = 0, 0
	case slowest == 0: // A copy comes in lumps, so no single spell frees the log.
	case c.least == 0:
		// One that just keeps pace needs only the first halving, and a steady queue does not show as strain.
		tooSlow := c.needed && 2*slowest < 3*c.grown || f.Now >= c.longAt && slowest < 3*c.grown
		if (c.strained || 4*slowest >= 3*c.grown) && tooSlow && f.Now >= c.retryAt {
			c.least = c.grown / 2
		}
	case 2*slowest >= 3*c.grown:
		if c.vain = 0; c.needed && f.Now >= c.longAt { // The Body has long survived a loss fewer, so the load gets only a fifth.
			c.least = min(c.least, slowest/5+1)
		}
	case c.vain < vainSpells:
		if c.vain++; c.needed {
			c.least = c.least/2 + 1
		}
	case c.needed && c.strained && c.vain < queuedSpells:
		c.vain++
	default:
		c.least, c.vain, c.retryAt = 0, 0, f.Now+timing.ChaseRetry
	}
	if c.pace = c.least; c.least != 0 {
		c.pace = max(c.least, min(slowest, c.taken)/5)
	}
	c.taken = slowest
	c.spellAt, c.grown, c.strained = f.Now, 0, false
}

// NoteChasers takes the replicas that lack some of the log, whose saved part ends at index. They are needed if they would hold once they have it.
func (c *chase) NoteChasers(replicas []uint64, needed bool, index uint64, now time.Duration) {
	chasers := map[uint64]intake{}
	for _, id := range replicas {
		if began, known := c.chasers[id]; known {
			chasers[id] = began
		} else {
			chasers[id] = intake{copied: -1} // it counts from the next spell
		}
	}
	if len(c.chasers) == 0 || len(chasers) == 0 {
		*c = chase{spellAt: now, countedAt: now, index: index, retryAt: c.retryAt, longAt: now + timing.LongChase}
	}
	c.chasers, c.needed = chasers, needed
}
