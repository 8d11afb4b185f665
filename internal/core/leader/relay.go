package leader

import (
	"github.com/hearthnet/bodyline/internal/core/line"
)

// The leader relays each piece to the replicas, and logs it once they have it. A replica that is only
// slow is waited for, since whole entries would hold up its plans. One whose links come and go is left
// out while the Body can spare it, or every large value would wait out each of its silences.

// relay sends a replica pieces that came up another line.
func (link *downlink) relay(source *downlink, crates ...*line.Crate) {
	if link.stocked != 0 && link != source {
		link.Load(crates...)
	}
}

// enlist begins to relay pieces to a member that keeps the log. One that is still catching up gets
// them too, so that what it lacks does not grow.
func (link *downlink) enlist() {
	if !link.seated() && link.stocked != 0 {
		link.member.Replica.NotSupplying(link.stocked)
		link.stocked = 0
	}
	if !link.seated() || link.hello.Seat == link.stocked || link.Local() || link.stocked == 0 && link.spared() {
		return
	}
	link.stocked = link.hello.Seat
	link.member.Replica.Supplying(link.stocked)
	for _, source := range link.leader.downlinks {
		for _, p := range source.inbound {
			link.relay(source, p.Crates...)
		}
	}
}

// spared reports whether the member flaps, and the holders that do not are a majority.
func (link *downlink) spared() bool {
	m := link.member
	return link.leader.peers.Flaps(link.Peer) && link.leader.saved.View.Holders.Majority(func(seat uint64) bool {
		return link.leader.peers.Ready(seat) && (seat == m.Replica.Seat() || !link.leader.peers.Flaps(link.leader.peers.InSeat(seat)))
	})
}
