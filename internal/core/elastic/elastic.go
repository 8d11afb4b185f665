// Package elastic shares one budget among the work of a host's Bodies that can be done at any pace, such as reading
// out a backlog. The budget grows until the host's other work begins to queue. See journal/budget.md.
//
// It reads no clock and takes no lock.
package elastic

import (
	"math"
	"time"
)

const (
	// A wave is late if it has queued for longQueue. Waves are judged together over reviewTime.
	longQueue, reviewTime = 60 * time.Millisecond, 100 * time.Millisecond
	// These rates are in bytes a second. The budget starts again from firstRate once nobody has asked for idleTime.
	leastRate, firstRate, mostRate = 1 << 20, 4 << 20, 1 << 30
	idleTime                       = time.Second
	// A portion is what the budget gives in portionTime. It saves up for no longer than savingTime.
	portionTime, savingTime = 10 * time.Millisecond, 50 * time.Millisecond
)

// Claim is one Body's place in the queue for a Budget. Its zero value is ready.
type Claim struct {
	// Spent is the bytes that it has used since it last asked.
	Spent int
	// ticket is how much must have been granted before it goes on.
	ticket float64
}

// Unbounded is the answer to a claim where no Budget binds.
func (c *Claim) Unbounded() (bytes int, wait time.Duration) {
	c.Spent = 0
	return math.MaxInt32, 0
}

// Budget is one host's. Its zero value is ready.
type Budget struct {
	rate float64
	// granted grows at that rate, as of askedAt, and spent with what claims report.
	granted, spent float64
	askedAt        time.Duration

	// Since reviewedAt there have been so many waves, some late, and so many bytes were used. short is set if a claim had to wait.
	reviewedAt, cutAt time.Duration
	waves, late       int
	used              float64
	short             bool
}

// Answered takes how much longer a client's wave took than the quickest. One from before the last cut says nothing of the present rate.
func (b *Budget) Answered(queued, now time.Duration) {
	if now-queued < b.cutAt {
		return
	}
	if b.waves++; queued >= longQueue {
		b.late++
	}
}

// Allow returns the bytes that a claim may use now. If there are none, it says how soon to ask again.
// Each pays afterwards for what it has used, and those that wait take turns.
func (b *Budget) Allow(c *Claim, now time.Duration) (bytes int, wait time.Duration) {
	if b.rate == 0 || now-b.askedAt >= idleTime {
		*b = Budget{rate: firstRate, granted: b.spent, spent: b.spent, askedAt: now, reviewedAt: now}
	}
	b.granted = min(b.granted+b.rate*(now-b.askedAt).Seconds(), b.spent+b.rate*savingTime.Seconds())
	if b.askedAt = now; c.Spent > 0 {
		b.spent, b.used = b.spent+float64(c.Spent), b.used+float64(c.Spent)
		c.ticket, c.Spent = b.spent, 0
	}
	if now-b.reviewedAt >= reviewTime {
		b.review(now)
	}
	if owed := c.ticket - b.granted; owed > 0 {
		b.short = true
		return 0, min(time.Duration(owed/b.rate*float64(time.Second))+time.Millisecond, reviewTime)
	}
	return int(b.rate * portionTime.Seconds()), 0
}

func (b *Budget) review(now time.Duration) {
	switch {
	case 2*b.late > b.waves:
		b.rate, b.cutAt = max(b.rate*2/3, leastRate), now
	case b.short && b.waves > 0, b.short && now-b.cutAt >= idleTime:
		b.rate = min(b.rate*3/2, mostRate)
	}
	b.reviewedAt, b.waves, b.late, b.used, b.short = now, 0, 0, 0, false
}
