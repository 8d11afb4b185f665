package transport

import "time"

// Backdate moves the host's start, and its last loss of each peer, into the past.
func (t *Transport) Backdate(by time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.started -= by
	for _, p := range t.peers {
		p.lostAt -= by
		p.wake()
	}
}

// TrustAbsencesFor puts off the next call for each peer that a relay did not have.
func (t *Transport) TrustAbsencesFor(longer time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.peers {
		for addr := range p.absentUntil {
			p.absentUntil[addr] += longer
		}
	}
}
