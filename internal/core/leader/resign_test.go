package leader

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestALeaderOutlastsASlowCommitWhileAMajorityStaysInTouch(t *testing.T) {
	l := solo(t)
	m, v := l.member, *l.saved.View
	var followers []*peers.Peer
	for _, id := range []uint64{101, 102} {
		p := &peers.Peer{Key: ident.Key{byte(id)}, Up: true, Greeted: true, ReplicaID: id, Greeting: msg.Greeting{Presence: msg.Presence{Ready: true}}}
		v.Members, v.Holders.Voters = append(v.Members, view.Member{Key: p.Key, ReplicaID: id}), append(v.Holders.Voters, id)
		followers, l.peers.All = append(followers, p), append(l.peers.All, p)
	}
	l.saved.View, l.waiters, l.progressAt = &v, []waiter{{}}, m.Now
	m.Now += time.Second
	followers[0].Lose(m.Now)
	if m.Now += 3 * time.Second; l.wedged() {
		t.Error("the loss of one follower was held against the leader's links")
	}
	followers[1].Stumble(m.Now)
	if !l.wedged() {
		t.Error("the leader stays though the link to every follower has broken")
	}
}
