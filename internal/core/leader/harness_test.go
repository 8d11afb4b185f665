package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/bodytime"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/line"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

// looped returns an open leader, and a line to itself that is not among its downlinks.
func looped(saved *ledger.Ledger) (*Leader, *downlink) {
	m, set, _ := coretest.Member()
	return openOn(m, set, saved)
}

func openOn(m *local.Member, set *peers.Set, saved *ledger.Ledger) (*Leader, *downlink) {
	l := &Leader{member: m, peers: set, clock: bodytime.New(m, set), saved: saved, tip: ledger.NewTip(saved, 1)}
	l.indexed, l.unwatchDue = saved.Graph.Hash, timing.Never
	return l, l.linkTo(set.Me)
}

func (l *Leader) linkTo(p *peers.Peer) *downlink {
	return &downlink{Line: line.New(l.member, l.peers, p, msg.KindFromLeader, 1, 1), member: l.member, leader: l, follows: map[uint64]*feed{}}
}

// solo returns the leader of a Body of one.
func solo(t *testing.T) *Leader {
	m, set := coretest.Holder(t)
	m.Replica.Start()
	l, _ := openOn(m, set, m.Saved())
	return l
}
