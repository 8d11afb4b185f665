package body

import (
	"cmp"
	"maps"

	"github.com/hearthnet/bodyline/internal/core/replica"
)

// Survivors tell each other of the newest plan, so only the ends of their logs show which has the most.

// logEnds returns, by name, where the logs of this member and those in reach end, while they are no majority.
func (m *Member) logEnds() map[string]replica.Position {
	if m.leader != nil || m.peers.Leading() != nil || m.peers.SoundMajority(m.View().Needed()) {
		return nil
	}
	ends := map[string]replica.Position{}
	for _, member := range m.View().Members {
		if p := m.peers.ByKey(member.Key); p != nil && p.Present() && p.Greeting.Last.Index+p.Greeting.Unused.Index > 0 {
			ends[member.Name] = cmp.Or(p.Greeting.Last, p.Greeting.Unused)
		}
		if r := m.local.Replica; member.ID == m.local.Self.Member && r != nil && r.ReplicaID() != 0 {
			ends[member.Name] = r.Salvageable()
		}
	}
	return ends
}

// Further lists the survivors whose logs were seen to go further than this member's, and all that were seen
// while it lacked large values. A remote holder that had no more is listed with this member's own end. The map is never modified.
func (m *Member) Further() map[string]replica.Position { return m.further }

func (m *Member) compareSurvivors() {
	if m.local.Replica == nil {
		return
	}
	own := m.local.Replica.Salvageable()
	for name, end := range m.logEnds() {
		if m.further[name].Before(end) && (own.Before(end) || name != m.View().NameOf(m.local.Self.Member) && m.custody.Lacking() > 0) {
			m.noteFurther(name, end)
		}
	}
	m.compareRemote(own)
}

// compareRemote records each meeting without a leader, even in a majority, since `recover` cannot ask a remote holder.
func (m *Member) compareRemote(own replica.Position) {
	if m.leader != nil || m.peers.Leading() != nil {
		return
	}
	key, _ := m.View().RemoteHolder()
	remote, p := m.View().MemberByKey(key), m.peers.ByKey(key)
	if remote == nil || p == nil || !p.Present() {
		return
	}
	end := cmp.Or(p.Greeting.Last, p.Greeting.Unused)
	if end.Before(own) {
		end = own
	}
	if m.further[remote.Name].Before(end) {
		m.noteFurther(remote.Name, end)
	}
}

func (m *Member) noteFurther(name string, end replica.Position) {
	further := map[string]replica.Position{}
	maps.Copy(further, m.further)
	further[name], m.further = end, further
	m.local.Env.Changed()
}
