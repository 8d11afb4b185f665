package host

import (
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// nap is the least gap between the watchdog's checks that counts as an absence, and blink the least that ages what is read.
const nap, blink = checkEvery + time.Second, time.Second

// pulse notices that the whole host has been away: asleep, paused or starved. Its times are by nonblock.Uptime.
type pulse struct {
	last, returned atomic.Int64
	// left is when a gap began, until a check comes on time.
	left atomic.Int64
	// ran is when the host last had time for its sockets. The next gap counts from then.
	ran atomic.Int64
}

// beat reports whether it ends a gap.
func (p *pulse) beat(now time.Duration) bool {
	p.returned.Store(int64(p.awakeSince(now)))
	gap := p.isInGap(now)
	if gap {
		p.left.Store(p.ran.Load())
	} else {
		p.left.Store(0)
		p.ran.Store(int64(now))
	}
	p.last.Store(int64(now))
	return gap
}

// echo soon follows the beat that ends a gap. If the host has run until then, a further gap is not added to that one.
func (p *pulse) echo(now time.Duration) {
	if since := now - time.Duration(p.last.Load()); since >= starvation && since < blink {
		p.ran.Store(int64(now))
	}
}

func (p *pulse) isInGap(now time.Duration) bool {
	last := time.Duration(p.last.Load())
	return last != 0 && now-last >= blink
}

func (p *pulse) unwatched(now time.Duration) time.Duration {
	if p.isInGap(now) {
		return now - time.Duration(p.ran.Load())
	}
	if left := time.Duration(p.left.Load()); left != 0 {
		return now - left
	}
	return 0
}

func (p *pulse) awakeSince(now time.Duration) time.Duration {
	if last := time.Duration(p.last.Load()); last != 0 && now-last >= nap {
		return now
	}
	return time.Duration(p.returned.Load())
}

// AwakeSince is when the host last came back from an absence, by nonblock.Uptime, or 0.
func (h *Host) AwakeSince() time.Duration { return h.pulse.awakeSince(nonblock.Uptime()) }

// Unwatched is how long what a waiting reader gets now may have lain in the kernel, because the host was away.
func (h *Host) Unwatched(now time.Duration) time.Duration { return h.pulse.unwatched(now) }
