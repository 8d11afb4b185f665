package body

import "time"

// Canvass brings this member's View up to those of the others, with or without a leader. Call the function that it
// returns on the loop until that reports true: then every member in touch at home has answered, and so have most holders.
// It does not while one of them has logged a revocation that no View shows yet, since only a leader can settle that.
func (m *Member) Canvass() (complete func() bool) {
	since := m.local.Env.Now()
	return func() bool { return m.canvassed(since) }
}

// A peer answers a greeting with its View, if that is newer, and only then echoes the probe that came with it.
func (m *Member) canvassed(since time.Duration) bool {
	v, all := m.View(), m.unseenRevocation() == 0
	for _, p := range m.peers.All {
		if p.Greeted && !p.EchoedSince(since) {
			all = all && p.Blind // Its answer comes behind all that the uplink carries, so it is awaited only for a majority.
			m.greet(p, m.presence())
		}
		all = all && (!p.Greeted || p.Greeting.Revocation <= v.Height)
	}
	return all && v.Holders.Majority(func(replicaID uint64) bool {
		member := v.MemberByReplica(replicaID)
		if member == nil {
			return false
		}
		p := m.peers.ByKey(member.Key)
		return member.Key == m.local.Key || p != nil && p.Greeted && p.EchoedSince(since) && !p.Diverges && m.hidesNothing(p)
	})
}

// unseenRevocation is the replica's Revocation if the View has yet to reach that, or else 0.
func (m *Member) unseenRevocation() uint64 {
	if r := m.local.Replica; r != nil && r.Revocation() > m.View().Height {
		return r.Revocation()
	}
	return 0
}
