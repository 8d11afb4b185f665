package body

import "github.com/hearthnet/bodyline/internal/core/timing"

// When a host with many Bodies returns, commits wait for its replicas to sync what they have missed, and for nothing else.
// Applying it would slow the syncs of the others, and checkpoint backlogs that are about to go. See journal/backlogs.md.

// reviewApplying has a replica that has just met its leader only sync, until it has caught up and its Body has drained.
func (m *Member) reviewApplying() {
	leader, stream := m.peers.Leading(), m.streamClient.leaderStream
	drains := !m.streamClient.welcomed || stream != nil && stream.Told.OnlySyncs
	m.onlySyncs = m.local.Condition.Shared && m.leader == nil && leader != nil && (m.CatchingUp() || m.onlySyncs && drains) &&
		!m.local.Due(leader.GreetedAt+timing.PostponeTime)
	m.local.Replica.PostponeApplying(m.onlySyncs)
}
