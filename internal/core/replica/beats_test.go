package replica

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// heartbeats is run, and counts those that are sent to each replica.
func (c *trio) heartbeats(passes func(from, to uint64, message []byte) bool) (sent [coop + 1]int) {
	c.run(func(from, to uint64, message []byte) bool {
		if message[0] == kindRaft && pb.MessageType(message[1]) == pb.MsgHeartbeat {
			sent[to]++
		}
		return passes(from, to, message)
	})
	return sent
}

func TestACrowdedLeaderSendsHeartbeatsOnlyToASilentFollower(t *testing.T) {
	c := newTrio(t)
	c.strain.Crowded = true
	c.propose(server)
	if sent := c.heartbeats(between(server, coop)); sent[laptop]+sent[coop] > 0 {
		t.Errorf("in the first second, the laptop is sent %d heartbeats and the co-op %d", sent[laptop], sent[coop])
	}
	if sent := c.heartbeats(everything); sent[laptop] == 0 || sent[coop] > 0 {
		t.Errorf("in the next, the silent laptop is sent %d heartbeats and the co-op %d", sent[laptop], sent[coop])
	}
	c.run(everything)
	if c.run(everything); c.at(laptop).Last() != c.at(server).Last() {
		t.Errorf("the laptop's log ends at %v, without the entry that it lost", c.at(laptop).Last())
	}
}

func TestACrowdedLeaderRepeatsALostProbeAndALostProofOfItsLeadAtOnce(t *testing.T) {
	c := newTrio(t)
	c.strain.Crowded = true
	c.at(server).Reconnected(laptop)
	if sent := c.heartbeats(between(server, coop)); sent[laptop] < 5 {
		t.Errorf("a follower that is being probed is sent %d heartbeats in a second", sent[laptop])
	}
	c.run(everything)

	confirmed, until := false, c.now+probeInterval
	c.at(server).ConfirmLead(func() { confirmed = true })
	if c.run(func(uint64, uint64, []byte) bool { return c.now > until }); !confirmed {
		t.Error("the lead is not confirmed")
	}
}
