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
	// left is when a gap began, until a check that comes on time shows that the loop has been through its sockets.
	left atomic.Int64
}

func (p *pulse) beat(now time.Duration) {
	p.returned.Store(int64(p.awakeSince(now)))
	if last := p.last.Load(); now-time.Duration(last) >= blink {
		p.left.CompareAndSwap(0, last)
	} else {
		p.left.Store(0)
	}
	p.last.Store(int64(now))
}

func (p *pulse) unwatched(now time.Duration) time.Duration {
	last := time.Duration(p.last.Load())
	if left := time.Duration(p.left.Load()); left != 0 {
		return now - left
	}
	if last != 0 && now-last >= blink {
		return now - last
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
