package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/bodytime"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

// looped returns an open leader, and a leader stream to itself that is not among its stream servers.
func looped(saved *ledger.Ledger) (*Leader, *streamServer) {
	m, set, _ := coretest.Member()
	return openOn(m, set, saved)
}

func openOn(m *local.Facts, set *peers.Set, saved *ledger.Ledger) (*Leader, *streamServer) {
	l := &Leader{member: m, peers: set, clock: bodytime.New(m, set), saved: saved, speculative: ledger.NewSpeculative(saved, 1)}
	l.indexed, l.unwatchDue = saved.Graph.Hash, timing.Never
	return l, l.linkTo(set.Me)
}

func (l *Leader) linkTo(p *peers.Peer) *streamServer {
	return &streamServer{Stream: leaderstream.New(l.member, l.peers, p, msg.KindFromLeader, 1, 1), member: l.member, leader: l, follows: map[uint64]*feed{}}
}

// solo returns the leader of a Body of one.
func solo(t *testing.T) *Leader {
	m, set := coretest.Holder(t)
	m.Replica.Start()
	l, _ := openOn(m, set, m.Saved())
	return l
}
