package body

import "time"

// The leader relays each piece to the replicas, and logs it once they have it. A replica that is only
// slow is waited for, since whole entries would hold up its plans. One whose links come and go is left
// out while the Body can spare it, or every large value would wait out each of its silences.

// steadyTime in touch shows that a member's links have stopped flapping.
const steadyTime = 2 * time.Second

// relay sends a replica pieces that came up another line.
func (link *downlink) relay(source *downlink, crates ...*crate) {
	if link.stocked != 0 && link != source {
		link.load(crates...)
	}
}

// enlist begins to relay pieces to a member that keeps the log. One that is still catching up gets
// them too, so that what it lacks does not grow.
func (link *downlink) enlist() {
	if link.hello.Seat == link.stocked || link.peer == link.member.me || link.stocked == 0 && link.spared() {
		return
	}
	if link.stocked = link.hello.Seat; link.stocked == 0 {
		return
	}
	link.member.replica.Supplying(link.stocked)
	for _, source := range link.leader.downlinks {
		for _, p := range source.inbound {
			link.relay(source, p.crates...)
		}
	}
}

// spared reports whether the member flaps, and the holders that do not are a majority.
func (link *downlink) spared() bool {
	m := link.member
	return m.flaps(link.peer) && link.leader.saved.View.Holders.Majority(func(seat uint64) bool {
		return m.ready(seat) && (seat == m.replica.Seat() || !m.flaps(m.inSeat(seat)))
	})
}

// flaps reports whether a peer has been lost twice running without a restart, and is only just back.
func (m *Member) flaps(p *peer) bool {
	return p.relapsed && p.boot == p.lostBoot && m.now-p.lostAt < unsteadyFor && !m.due(p.greetedAt+steadyTime)
}
