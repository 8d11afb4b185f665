package host

import (
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// nap is the least gap between the watchdog's checks that counts as an absence.
const nap = checkEvery + time.Second

// pulse notices that the whole host has been away: asleep, paused or starved. Its times are by nonblock.Uptime.
type pulse struct{ last, returned atomic.Int64 }

func (p *pulse) beat() {
	now := nonblock.Uptime()
	p.returned.Store(int64(p.awakeSince(now)))
	p.last.Store(int64(now))
}

func (p *pulse) awakeSince(now time.Duration) time.Duration {
	if last := time.Duration(p.last.Load()); last != 0 && now-last >= nap {
		return now
	}
	return time.Duration(p.returned.Load())
}

// AwakeSince is when the host last came back from an absence, by nonblock.Uptime, or 0.
func (h *Host) AwakeSince() time.Duration { return h.pulse.awakeSince(nonblock.Uptime()) }
