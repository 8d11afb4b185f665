package body

import (
	"bytes"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/screen"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// streamClient is a member's stream to the leader.
type streamClient struct {
	leaderStream *leaderstream.Stream
	streams      uint64
	// welcomed is set once the leader has answered, and health and troubles are what it last said.
	welcomed bool
	health   string
	troubles record.Troubles
	// stale is set when the hello may have changed since said was sent.
	stale   bool
	said    []byte
	stalled bool
	shaky   bool
	// asked is the program that has been asked for on this leader stream.
	asked ident.Hash
	// prepared is the one that is built ahead of its deploy, or nil.
	prepared *preparation
	// start gathers the pieces of a start.
	start []byte
	// arrived counts the bytes of values that the leader has not been told have come.
	arrived int
	// holdings is what the leader was last told of the blobs here.
	holdings msg.Holdings
	batches  batches
	// offeredKey is set once offerSealKey has had its try.
	offeredKey bool
}

func (u *streamClient) flush() {
	if u.leaderStream != nil {
		u.leaderStream.EndRound()
	}
}

func (u *streamClient) flushIfLocal() {
	if u.leaderStream != nil && u.leaderStream.Local() {
		u.flush()
	}
}

// openLeader returns the leader of the highest term if it takes leader streams, or is about to.
// To hang up on that one while the gateway still holds its work would only send all of it twice, and cost a plan.
// A blind holder always waits, since the leader may have to supply it before it can open.
func (m *Member) openLeader() (p *peers.Peer, term uint64) {
	p = m.peers.Leading()
	switch l := m.leader; {
	case !m.local.Active():
	case l != nil && (p == nil || p.Greeting.Leading < l.Term()):
		if l.IsOpen() {
			return m.peers.Me, l.Term()
		}
	case p != nil && (p.Greeting.Open || m.blind() || !m.local.Due(max(p.LedAt+timing.OpenWait(p.RoundTrip(m.local.Now)), m.gateway.Deadline()))):
		return p, p.Greeting.Leading
	}
	return nil, 0
}

func (m *Member) pollStreamClient() {
	u := &m.streamClient
	if u.welcomed {
		m.clock.Led()
	}
	leader, term := m.openLeader()
	if u.leaderStream != nil && (u.leaderStream.Peer != leader || u.leaderStream.Term != term) {
		leaderstream.HangUp(m.peers, u.leaderStream.Peer, msg.KindToLeader, u.leaderStream.Term, u.leaderStream.ID)
		m.hangUp()
	}
	if leader == nil {
		return
	}
	if u.leaderStream == nil {
		m.pollAddress() // A former owner must let go before its listener speaks on this stream.
		u.streams++
		u.leaderStream, u.stale = leaderstream.New(m.local, m.peers, leader, msg.KindToLeader, term, u.streams), true
		m.clock.StreamOpened()
		m.gateway.StreamOpened(u.leaderStream)
	}
	if stalled, shaky := m.local.Replica != nil && m.local.Stalled(), m.election.Shaky(); u.stale || stalled != u.stalled || shaky != u.shaky {
		u.stale, u.stalled, u.shaky = false, stalled, shaky
		if text := wire.MustJSON(m.hello()); !bytes.Equal(text, u.said) {
			u.said = text
			u.leaderStream.Put(msg.UpHello, 0, text)
		}
	}
	m.offerSealKey()
	m.takePrepared()
	if hash := m.View().Program; u.welcomed && m.lacks(hash) && u.asked != hash {
		u.asked = hash
		u.leaderStream.Put(msg.UpProgram, 0, nil)
	}
}

// hangUp ends the leader stream, and with it this member's part in the epoch.
func (m *Member) hangUp() {
	if m.streamClient.leaderStream != nil {
		if m.streamClient.welcomed {
			m.clock.Led()
		}
		m.gateway.StreamLost(m.streamClient.welcomed)
		if m.brokerLink != nil {
			m.brokerLink.StreamLost()
		}
		m.dropPrepared()
		m.streamClient = streamClient{streams: m.streamClient.streams}
		m.worker.Stop()
	}
}

// receiveFromLeader takes one message of this member's own leader stream.
func (m *Member) receiveFromLeader(p *peers.Peer, in *wire.Reader) {
	term, id, number := in.Uint(), in.Uint(), in.Uint()
	to := m.streamClient.leaderStream
	if to == nil || to.Peer != p || to.Term != term || to.ID != id {
		return
	}
	next, intact := to.Accept(number)
	for next && intact && in.More() && m.streamClient.leaderStream == to {
		kind, number, payload := to.Next(in)
		m.streamClient.welcomed = m.streamClient.welcomed || kind != msg.DownShelf // That may come before the opening.
		if kind == msg.DownKeptFeed {
			to.Keep(payload)
			kind = msg.DownFeed
		}
		if kind == msg.DownChunk || kind == msg.DownFeed {
			m.countArrived(to.ChunkBytes(payload))
		}
		intact = m.takeItem(kind, number, payload) && in.Err() == nil
	}
	if !intact && m.streamClient.leaderStream == to {
		m.hangUp()
		m.local.WakeAt(m.local.Now)
	}
}

func (m *Member) countArrived(bytes int) {
	u := &m.streamClient
	if u.arrived += bytes; u.arrived >= u.leaderStream.ArrivalBytes() {
		u.leaderStream.Put(msg.UpArrived, uint64(u.arrived), nil)
		u.arrived = 0
	}
}

// takeItem handles one item from the leader, and reports whether it made sense.
func (m *Member) takeItem(kind, number uint64, payload []byte) bool {
	in := wire.NewReader(payload)
	switch kind {
	case msg.DownView:
		m.receiveView(m.streamClient.leaderStream.Peer, payload)
		m.local.WakeAt(m.local.Now)
	case msg.DownProgram:
		if hash := graph.ProgramHash(payload); hash == m.View().Program && m.lacks(hash) {
			m.fetchProgram(hash, payload)
		}
		m.streamClient.asked = ident.Hash{}
	case msg.DownPrepare:
		m.prepare(number, payload)
	case msg.DownTime:
		m.clock.Ask(m.streamClient.leaderStream)
	case msg.DownTimeAnswer:
		m.clock.Take(m.streamClient.leaderStream, in.Int(), in.Uint(), time.Duration(in.Uint()), number)
	case msg.DownStartPiece:
		m.streamClient.start = append(m.streamClient.start, payload...)
	case msg.DownStart:
		m.worker.Start(m.streamClient.leaderStream, number, append(m.streamClient.start, payload...))
		m.streamClient.start = nil
	case msg.DownTroubles:
		troubles, ok := msg.Decode[record.Troubles](payload)
		m.streamClient.troubles = troubles
		return ok
	case msg.DownScreens:
		roster, ok := msg.Decode[screen.Roster](payload)
		m.gateway.TakeRoster(roster)
		return ok
	case msg.DownPath:
		next := func() bool { return in.More() && in.Bool() }
		alone, _, crowded, onlySyncs := in.Bool(), next(), next(), next()
		m.streamClient.leaderStream.Told = credit.Path{Commit: time.Duration(number), Alone: alone, Crowded: crowded, OnlySyncs: onlySyncs}
	case msg.DownHealth:
		m.streamClient.health = string(payload)
	case msg.DownReply:
		answer, ok := msg.Decode[msg.Reply](payload)
		return ok && m.gateway.Answer(number, 1, answer)
	case msg.DownSaved:
		return m.gateway.Answer(number, in.Uint(), msg.Reply{Receipt: &Receipt{Epoch: in.Uint()}})
	case msg.DownChunk:
		if chunk := m.streamClient.leaderStream.ReadChunk(&in); in.Err() == nil {
			m.gateway.Deliver(number, chunk)
		}
	case msg.DownForetold:
		m.streamClient.batches.next = batch{index: number, replicaID: in.Uint()}
	case msg.DownFulfilled:
		m.streamClient.batches.fulfilled = number
	case msg.DownBrokerArrived:
		m.streamClient.leaderStream.BrokerArrived(int(number))
	case msg.DownBroker:
		m.streamClient.leaderStream.TookBroker(len(payload))
		return m.takeBatch(number, payload)
	case msg.DownShelf:
		return m.shelf != nil && m.shelf.Take(m.streamClient.leaderStream, number, payload)
	case msg.DownGone:
		m.gateway.Gone(number, in.Uint())
	case msg.DownEnded:
		reason, ok := msg.Decode[Error](payload)
		m.gateway.End(number, &reason)
		return ok
	default:
		return m.worker.Take(kind, number, &in) && in.Err() == nil
	}
	return in.Err() == nil
}
