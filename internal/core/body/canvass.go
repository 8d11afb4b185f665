package body

import "time"

// Canvass brings this member's View up to those of the others, with or without a leader. Call the function that it
// returns on the loop until that reports true: then every member in touch has answered, and they include most holders.
func (m *Member) Canvass() (complete func() bool) {
	since := m.local.Env.Now()
	return func() bool { return m.canvassed(since) }
}

// A peer answers a greeting with its View, if that is newer, and only then echoes the probe that came with it.
func (m *Member) canvassed(since time.Duration) bool {
	all := true
	for _, p := range m.peers.All {
		if p.Greeted && !p.EchoedSince(since) {
			all = false
			m.greet(p, m.presence())
		}
	}
	v := m.View()
	return all && v.Holders.Majority(func(replicaID uint64) bool {
		member := v.MemberByReplica(replicaID)
		if member == nil {
			return false
		}
		p := m.peers.ByKey(member.Key)
		return member.Key == m.local.Key || p != nil && p.Greeted && !p.Diverges
	})
}
