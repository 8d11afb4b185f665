package body

import (
	"encoding/json"
	"time"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Canvass brings this member's View up to those of the others, with or without a leader. Call the function that it
// returns on the loop until that reports true: then every member in touch at home has answered, and so have most holders.
// It does not while one of them has logged a revocation that no View shows yet and that may end the credential,
// since only a leader can settle that.
func (m *Member) Canvass(c view.Credential) (complete func() bool) {
	since := m.local.Env.Now()
	return func() bool { return m.canvassed(c, since) }
}

// A peer answers a greeting with its View, if that is newer, and only then echoes the probe that came with it.
func (m *Member) canvassed(c view.Credential, since time.Duration) bool {
	v, all := m.View(), m.spares(m.unseenRevocations(), c)
	for _, p := range m.peers.All {
		if p.Greeted && !p.EchoedSince(since) {
			all = all && p.Blind // Its answer comes behind all that the uplink carries, so it is awaited only for a majority.
			m.greet(p, m.presence())
		}
		all = all && (!p.Greeted || m.spares(replica.Revocations{Height: p.Greeting.Revocation, Listed: p.Greeting.Revoking}, c))
	}
	return all && v.Holders.Majority(func(replicaID uint64) bool {
		member := v.MemberByReplica(replicaID)
		if member == nil {
			return false
		}
		p := m.peers.ByKey(member.Key)
		return member.Key == m.local.Key || p != nil && p.Greeted && p.EchoedSince(since) && !p.Diverges && m.hidesNothing(p, c)
	})
}

// spares reports whether the View has the revocations of a log, or they are known to leave a credential alone.
func (m *Member) spares(logged replica.Revocations, c view.Credential) bool {
	var pending []judge.Revocation
	return logged.Height <= m.View().Height || json.Unmarshal([]byte(logged.Listed), &pending) == nil && judge.Outlasts(c, m.View(), pending)
}

// unseenRevocations are the replica's, if the View has yet to reach them.
func (m *Member) unseenRevocations() replica.Revocations {
	if r := m.local.Replica; r != nil && r.Revocations().Height > m.View().Height {
		return r.Revocations()
	}
	return replica.Revocations{}
}
