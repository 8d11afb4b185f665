package liveness

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// A host asks for stallWeight times its longest recent stall, beyond what any timer is late by.
	stallWeight = 6
	timerSlop   = 5 * time.Millisecond
	stallMemory = 10 * time.Second
	// crowd is more peers than one Body needs.
	crowd = 16
)

// Self is what a host knows of itself, and shares among its links.
type Self struct {
	// Peers counts its sessions.
	Peers int
	// Calendar turns its steady clock into one that other hosts are likely to share. Beats fall on
	// that clock's multiples, so each host wakes once for all its peers.
	Calendar time.Duration

	// stall is the longest recent one, as it had faded by at.
	stall, at time.Duration
}

// Woke notes how late a timer fired.
func (s *Self) Woke(now, late time.Duration) {
	s.stall, s.at = fade(s.stall, now-s.at, stallMemory), now
	if late < absence {
		s.stall = max(s.stall, late-timerSlop)
	}
}

func (s *Self) crowded() bool { return s.Peers > crowd }

// Slack is what the host asks of others for its stalls.
func (s *Self) Slack() time.Duration {
	if s.crowded() {
		return stallWeight*s.stall + timing.CrowdMargin
	}
	return stallWeight * s.stall
}

// After returns the first multiple of a period that follows a moment.
func (s *Self) After(at, period time.Duration) time.Duration {
	return at + period - ((at+s.Calendar)%period+period)%period
}
