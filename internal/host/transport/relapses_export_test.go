package transport

// CountRelapses stands for so many direct sessions with each peer that ended young.
func (t *Transport) CountRelapses(count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.peers {
		p.relapses = count
	}
}
