package body

import (
	"errors"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/address"
	"github.com/hearthnet/bodyline/internal/core/bodytime"
	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/custody"
	"github.com/hearthnet/bodyline/internal/core/depot"
	"github.com/hearthnet/bodyline/internal/core/divergence"
	"github.com/hearthnet/bodyline/internal/core/election"
	"github.com/hearthnet/bodyline/internal/core/gateway"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/leader"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/restart"
	"github.com/hearthnet/bodyline/internal/core/tunnel"
	"github.com/hearthnet/bodyline/internal/core/worker"
)

// localHops bounds the trips between a leader and its own runner within one round.
const localHops = 8

// appendPieces times PieceBytes of log entries share a message at most.
const appendPieces = 16

// Member is one host's part in one Body.
type Member struct {
	habit  prefetch.Habit
	config Config
	local  *local.Facts

	router   *tunnel.Router
	peers    *peers.Set
	check    *restart.Check
	arbiter  *divergence.Arbiter
	election *election.Election
	clock    *bodytime.Clock
	gateway  *gateway.Gateway
	worker   *worker.Worker
	custody  *custody.Custody
	depot    *depot.Home
	// sealedBackups wait for the log to be at rest.
	sealedBackups []func(SealedImage, *Error)
	// shelf is nil unless the member is blind.
	shelf *depot.Shelf
	// brokerLink is nil until this host has had an MQTT client.
	brokerLink *brokerlink.Link
	// leader is nil unless this member leads.
	leader *leader.Leader

	streamClient streamClient
	address      addressPart
	backups      []*backup
	// mendingUntil is a while after the last plan that had lost a host.
	mendingUntil time.Duration
	// onlySyncs is set while the replica puts applying off.
	onlySyncs bool
	// loading is the program that is being built.
	loading      ident.Hash
	stopLoading  func()
	conditionSet bool
	// announced is what the peers were last told, and greetings counts the tellings.
	announced msg.Presence
	greetings uint64
	further   map[string]replica.Position
}

// New makes a Member. It sends nothing until the first Poll.
func New(config Config, env Env) (*Member, error) {
	config.Tuning = config.Tuning.WithDefaults()
	if config.View.Version > config.Tuning.Newest {
		config.Needs = max(config.Needs, config.View.Version)
	}
	if config.Needs != 0 {
		config.Storage = nil
	}
	self := &local.Facts{Needs: config.Needs, Env: env, Key: config.Key, Opener: config.Opener, Tuning: config.Tuning, Started: env.Now()}
	self.Now, self.Self.Boot = self.Started, self.Draw()
	m := &Member{config: config, local: self, peers: peers.NewSet(self)}
	m.router = tunnel.New(self, env, sessions{m})
	self.Env = m.router
	m.clock, m.election = bodytime.New(self, m.peers), election.New(self, m.peers, m.router)
	m.check, m.arbiter = restart.New(self, m.peers, owner{m}), divergence.New(self, m.peers)
	m.gateway, m.worker = gateway.New(self, m.peers, owner{m}), worker.New(self, m.clock, m.load)
	m.streamClient.streams = self.Self.Boot >> 16 // so that no message to an earlier boot fits a line of this one

	m.custody, m.address.keeper = custody.New(self), address.New(env.Now)
	if err := m.openBlobs(); err != nil {
		return nil, err
	}

	view := config.View
	if config.Storage != nil {
		var err error
		m.local.Replica, err = replica.Open(replica.Config{
			Owner: owner{m}, Storage: *config.Storage, Boot: m.local.Self.Boot, Witnesses: &m.check.Witnesses, WithholdsCopy: m.arbiter.WithholdsCopy, Seals: m.seals(),
			CheckpointBytes: config.Tuning.CheckpointBytes, KeptLogBytes: config.Tuning.KeptLogBytes, ChunkBytes: config.Tuning.ChunkBytes,
			AppendBytes: appendPieces * config.Tuning.PieceBytes, DiskScale: config.Tuning.DiskScale, Newest: config.Tuning.Newest,
		})
		if err != nil {
			return nil, err
		}
		standing := m.local.Replica.Standing()
		m.local.Forked, m.local.Stray = standing.MetAnother(), msg.Stray{Strayed: standing == replica.Strayed, LastSent: m.local.Replica.LastSent()}
		if saved := m.local.Replica.SavedView(); saved != nil && saved.Body != view.Body {
			return nil, fmt.Errorf("the stored data belongs to Body %s, not %s", saved.Body.Short(), view.Body.Short())
		}
	}
	m.local.SetView(view)
	m.check.Witnesses.Prune(view)
	if member := view.MemberByKey(config.Key); member != nil {
		m.local.Self.Member = member.ID
	}
	m.local.Removed = m.local.Self.Member == 0
	return m, nil
}

// watchWall tells the leader, and whoever may lead next, of a change in this host's calendar.
func (m *Member) watchWall() {
	if !m.clock.WatchWall() {
		return
	}
	for _, p := range m.peers.All {
		p.MustGreet = true
	}
	if m.leader != nil {
		m.leader.WallJumped()
	}
}

// Poll runs one round, and returns the time by which it wants another.
func (m *Member) Poll() (next time.Duration) {
	m.local.Begin(m.local.Env.Now())
	if m.local.Stopped {
		return m.local.Next
	}
	greetings := m.greetings
	m.watchWall()
	m.router.Poll()
	m.reviewDispute()
	m.check.Poll()
	if m.handBack(); m.local.Stopped {
		return m.local.Next
	}
	m.advance()
	m.pollElection()
	m.pollStreamClient()
	m.pollBlobs()
	m.exchange()
	if m.leader != nil {
		m.leader.ProposeIfRipe()
	}
	m.advance()
	if m.local.Replica != nil && m.healthy() {
		m.local.WakeAt(m.local.Replica.Poll(m.local.Now))
		m.pollBackups()
	}
	if m.healthy() {
		m.pollBlobs()
		m.pollAddress()
		m.flush()
		m.prepareReads(m.greetings != greetings)
	}
	return m.local.Next
}

// exchange runs the gateway, the leader and the runner in turn, for as long as they feed each other.
func (m *Member) exchange() {
	for range localHops {
		m.gateway.Poll()
		m.pollBrokerLink()
		if err := m.worker.Round(); err != nil {
			m.local.Env.Log("ending the epoch", "reason", err.Error())
			m.hangUp()
		}
		if m.worker.ReviewRoom() {
			m.streamClient.stale = true
			m.local.WakeAt(m.local.Now)
		}
		m.streamClient.flushIfLocal()
		m.peers.Drain(m.healthy, m.receive)
		if m.leader == nil || !m.healthy() {
			return
		}
		running := m.leader.Running()
		m.leader.Poll()
		// A runner's first round is slow, so the other hosts get their starts, and the disk the plan, before this one has its own.
		if !m.peers.Looped() || m.leader.Running() > running {
			return
		}
		m.peers.Drain(m.healthy, m.receive)
		if spent, slice := m.local.Env.Turn(); spent > slice*3/4 {
			return
		}
	}
}

// flush sends what the round has gathered.
func (m *Member) flush() {
	m.announce()
	m.compareSurvivors()
	m.streamClient.flush()
	if m.leader != nil {
		m.leader.Flush()
	}
	if m.peers.Looped() || m.gateway.HasWork() || m.hasBrokerWave() || m.streamClient.stale && m.streamClient.leaderStream != nil {
		m.local.WakeAt(m.local.Now)
	}
	m.worker.Wake()
}

// advance lets the replica write, send and apply, and follows what that changed.
func (m *Member) advance() {
	if m.local.Replica == nil || !m.healthy() {
		return
	}
	m.reviewApplying()
	m.local.Replica.Advance()
	if !m.healthy() {
		return
	}
	if m.arbiter.Poll() {
		m.retireOverruled()
	}
	m.followRole()
	if saved := m.local.Saved(); saved != nil {
		m.adopt(saved.View)
		m.followProgram(saved)
	} else if outline := m.local.Replica.SavedView(); outline != nil {
		m.adopt(outline)
	}
	m.retireReadable()
}

// healthy reports whether the member can go on, and otherwise starts its end. Nothing may be
// sent without it, because what was read from a failing disk could be wrong.
func (m *Member) healthy() bool {
	if m.local.Stopped || m.local.Replica == nil {
		return !m.local.Stopped
	}
	switch err := m.local.Replica.Err(); {
	case err == nil:
		return true
	case errors.Is(err, replica.ErrForked):
		m.fork()
	case errors.Is(err, replica.ErrContradicted):
		m.retireReplica(err.Error())
	default:
		m.restart(err)
	}
	return !m.local.Stopped && m.local.Replica.Err() == nil
}

func (m *Member) restart(err error) {
	if !m.local.Stopped {
		m.Stop()
		m.local.Env.Restart(err)
	}
}

// Stop fails all pending work. The Member does nothing more.
func (m *Member) Stop() {
	if m.local.Stopped {
		return
	}
	m.local.Stopped = true
	m.lead(nil)
	m.hangUp()
	m.gateway.GiveUp("the host stopped")
	m.failBackups("the host stopped")
	if m.local.Replica != nil {
		m.local.Replica.Close()
	}
}
