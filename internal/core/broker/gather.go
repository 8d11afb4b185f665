package broker

import (
	"slices"
	"time"
)

// waveSpread is how far apart waves may come that listeners have sent at the same moment. Were the first to get a commit
// of its own, the others would wait for its sync. See journal/wave-gathering.md.
const waveSpread = 500 * time.Microsecond

func (b *Broker) noteWave(from *listener, next, now time.Duration) {
	if !slices.ContainsFunc(b.listeners, func(l *listener) bool { return len(l.inbox) > 0 }) {
		b.firstWaveAt = now
	}
	if from.expected = 0; next > 0 {
		from.expected = now + next
	}
}

// AwaitsWaveUntil is when to give up on a listener's wave that is due together with those that wait. It is 0 if none is.
func (b *Broker) AwaitsWaveUntil() time.Duration {
	for _, l := range b.listeners {
		if l.expected != 0 && len(l.inbox) == 0 && (l.expected-b.firstWaveAt).Abs() < waveSpread {
			return b.firstWaveAt + waveSpread
		}
	}
	return 0
}

// HasFewEvents reports whether so few wait that most of a step's cost would be fixed.
func (b *Broker) HasFewEvents() bool {
	left := fewEventBytes
	for _, l := range b.listeners {
		for _, wave := range l.inbox {
			if left -= len(wave.events); left < 0 {
				return false
			}
		}
	}
	return true
}
