package body

import (
	"encoding/json"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// PeerUp says that a session with another host is open. Its two ends share a nonce that no other session has.
func (m *Member) PeerUp(key ident.Key, nonce uint64) {
	if p := m.peers.ByKey(key); p != nil {
		p.ExpectedBy = 0 // no tunnel will come now, and a link that drops large packets may never greet
	}
	m.router.PeerUp(key, nonce)
}

// PeerDown says that the session with another host is over. It is vouched for if a third host still hears that one.
func (m *Member) PeerDown(key ident.Key, vouched bool) {
	if p := m.peers.ByKey(key); p != nil && vouched {
		m.peers.Expect(p)
	}
	m.router.PeerDown(key)
}

// NudgePeers has each link expect a sign of life, so that a host which has fallen silent is missed.
func (m *Member) NudgePeers() {
	for _, p := range m.peers.All {
		if p.Greeted {
			m.peers.Nudge(p)
		}
	}
}

// Receive takes a message from another host, and keeps the slice.
func (m *Member) Receive(from ident.Key, message []byte) { m.router.Receive(from, message) }

// sessions is the Member as its router sees it.
type sessions struct{ *Member }

func (m sessions) Up(key ident.Key, opening peers.Opening) { m.peers.Up(key, opening) }

func (m sessions) Uses(key ident.Key) bool {
	p := m.peers.ByKey(key)
	return p != nil && p.Greeted
}

func (m sessions) Down(key ident.Key) {
	if p := m.peers.ByKey(key); p != nil && p.Up && !m.local.Stopped {
		m.local.Now, p.Up = m.local.Env.Now(), false
		m.lose(p)
		if view := m.View(); view.MemberByKey(key) == nil {
			m.peers.Remove(p)
		}
	}
}

// lose forgets everything that depended on messages to and from a peer arriving.
func (m *Member) lose(p *peers.Peer) {
	replicaID := p.ReplicaID
	p.Lose(m.local.Now)
	m.local.Blobs.Lose(p.Key)
	m.depot.Lose(p.Key)
	if replicaID != 0 && m.local.Replica != nil {
		m.local.Replica.Reconnected(replicaID)
	}
	if to := m.streamClient.leaderStream; to != nil && to.Peer == p {
		m.hangUp()
	}
	if m.leader != nil {
		m.leader.Drop(p, "was lost")
	}
}

func (m sessions) Receive(from ident.Key, message []byte) {
	p := m.peers.ByKey(from)
	switch {
	case p == nil || !p.Up || m.local.Stopped:
	case m.View().MemberByKey(from) == nil:
		m.tellFormer(p)
		m.noteReturn(from, message)
	default:
		m.receive(p, message)
	}
}

func (m *Member) receive(p *peers.Peer, message []byte) {
	m.local.Lag.Hear(len(message), m.local.Now)
	p.Spoke = true
	in := wire.NewReader(message)
	kind, boot, count := in.Uint(), in.Uint(), in.Uint()
	switch {
	case kind == msg.KindGreeting:
		var g msg.Greeting
		if json.Unmarshal(in.Rest(), &g) == nil && boot != 0 {
			m.local.Now = m.local.Env.Now()
			m.hear(p, boot, g)
		}
		return
	case kind == msg.KindView && !p.Diverges:
		m.receiveView(p, in.Rest())
		return
	case kind == msg.KindProbe || kind == msg.KindEcho:
		m.peers.TakeProbe(p, kind, in.Uint())
		return
	case kind == msg.KindReplica && p.ReplicaID == 0:
		from, content := in.Uint(), in.Rest()
		p.MissedPage = p.MissedPage || replica.IsPage(content)
		if replica.IsForSegments(content) && boot == p.Boot && m.local.Active() && m.local.Replica != nil && m.supplier(from) == p {
			m.local.Replica.Receive(from, content)
		}
		return
	case !p.Greeted || boot != p.Boot || p.Diverges:
		return
	case kind == msg.KindFarewell: // whose answer finds the member halting
		m.check.TakeFarewell(p, in.Rest())
		return
	case !m.local.Active():
		return
	}
	if p.ReplicaID != 0 {
		m.check.Witnesses.Note(p.ReplicaID, replica.Mark{Boot: boot, Count: count})
	}
	switch kind {
	case msg.KindReplica:
		// The greeting from a new replica id can overtake what the old one acknowledged, which must not count for it.
		if from, content := in.Uint(), in.Rest(); from == p.ReplicaID && m.local.Replica != nil && !m.deposesBlindly(p, content) {
			m.local.Replica.Receive(p.ReplicaID, content)
		}
	case msg.KindToLeader:
		if m.leader != nil { // otherwise the member will see from a greeting that this is not the leader
			m.leader.Receive(p, &in)
		}
	case msg.KindFromLeader:
		m.receiveFromLeader(p, &in)
	case msg.KindBlobs, msg.KindSealedBlobs:
		m.receiveBlobs(p, kind, &in)
	case msg.KindForgo:
		if m.View().Owner(p.Key) != nil {
			m.arbiter.Vouched()
		}
	case msg.KindVouch:
		if m.View().Owner(p.Key) != nil {
			m.check.Vouched(in.Uint(), in.Bool())
		}
	}
}
