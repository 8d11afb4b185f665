package liveness_test

import (
	"testing"
	"time"
)

// pause stops the second host for long enough to be given up, and then lets it back in.
func (m *mesh) pause(length time.Duration) {
	m.runsAt[1] = m.now + length
	m.run(length + 5*ms)
	m.selves[1].Met(m.now)
	for peer, e := range m.ends[1] {
		if peer != 1 {
			e.Self = m.selves[1]
			m.open(e)
			m.open(m.ends[peer][1])
		}
	}
}

func TestShortPausesSlowTheNextVerdictOnlyIfTheyAreAHabit(t *testing.T) {
	for apart, patient := range map[time.Duration]bool{6100 * ms: false, 7300 * ms: false, 8 * time.Second: false, 2 * time.Second: true} {
		m := settled(busy)
		for range 3 {
			m.pause(300 * ms)
			m.run(apart)
		}
		if noticed := m.silence(1); noticed > 100*ms != patient {
			t.Errorf("after pauses %v apart, a loss is noticed in %v", apart, noticed)
		}
	}
}
