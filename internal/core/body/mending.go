package body

// Mending reports whether the Body is waiting on this member for a leader, a plan or a holder.
// Its host should then serve it ahead of Bodies that only have work to do.
func (m *Member) Mending() bool {
	if l := m.leader; l != nil {
		return l.tip == nil || l.reseating || l.running == 0
	}
	return m.active() && !m.uplink.welcomed
}
