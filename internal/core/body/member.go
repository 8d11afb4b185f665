package body

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

const (
	// idlePoll is how often a Member with nothing to do looks at its clocks.
	idlePoll = 10 * time.Second
	// localHops and localTime bound the trips between a leader and its own runner within one
	// round. Everything that arrives from elsewhere waits for them.
	localHops = 8
	localTime = 1500 * time.Microsecond
)

// Member is one host's part in one Body.
type Member struct {
	config Config
	env    Env
	self   ledger.Host
	// now is when the current round began, and next when the following one is due.
	now, next, started time.Duration

	view    atomic.Pointer[ledger.View]
	program atomic.Pointer[Program]
	// loading is the program that is being built.
	loading ident.Hash

	condition    Condition
	conditionSet bool
	clock        clock
	strain       strain

	peers     []*peer
	me        *peer // the Member's own end of its line while it leads
	loopback  [][]byte
	announced presence
	greetings uint64

	witnesses replica.Witnesses
	replica   *replica.Replica // nil without storage
	rollCall  rollCall
	// bootsKeptAt is the count of syncs at which the marks of all starting boots are on disk.
	bootsKeptAt uint64
	election    election
	// shakyUntil is how long the member distrusts its own links, after they wedged it as leader.
	shakyUntil time.Duration
	leader     *leader

	uplink  uplink
	gateway gateway
	work    work
	backups []*backup

	removed, forked, halting, stopped bool
}

// New makes a Member. It sends nothing until the first Poll.
func New(config Config, env Env) (*Member, error) {
	config.Tuning = config.Tuning.withDefaults()
	m := &Member{config: config, env: env, now: env.Now()}
	m.started = m.now
	m.self.Boot = m.draw()
	m.uplink.lines = m.self.Boot >> 16 // so that no message to an earlier boot fits a line of this one
	m.me = &peer{key: config.Key, up: true, boot: m.self.Boot, greeted: true}
	m.gateway = gateway{member: m, sent: map[uint64]*operation{}, subscriptions: map[uint64]*subscription{}, adrift: m.now}
	m.clock.wallOffset = wallOffset(env.Wall().UnixNano(), m.now)

	view := config.View
	if config.Storage != nil {
		var err error
		m.replica, err = replica.Open(replica.Config{
			Owner: owner{m}, Storage: *config.Storage, Boot: m.self.Boot, Witnesses: &m.witnesses,
			CheckpointBytes: config.Tuning.CheckpointBytes, KeptLogBytes: config.Tuning.KeptLogBytes, PageBytes: config.Tuning.PageBytes,
			AppendBytes: messagePieces * config.Tuning.PieceBytes, StockBytes: config.Tuning.stockBytes(),
		})
		if err != nil {
			return nil, err
		}
		m.forked = m.replica.Standing() == replica.Forked
		if saved := m.saved(); saved != nil && saved.View.Body != view.Body {
			return nil, fmt.Errorf("the stored data belongs to Body %s, not %s", saved.View.Body.Short(), view.Body.Short())
		}
	}
	m.view.Store(view)
	if member := view.MemberByKey(config.Key); member != nil {
		m.self.Member = member.ID
	}
	m.removed = m.self.Member == 0
	return m, nil
}

// draw returns a random number that is not 0, and that fits the 53 bits that readers of JSON keep.
func (m *Member) draw() uint64 { return m.env.Random()>>16 | 1 }

// Self names this member and this boot of it.
func (m *Member) Self() ledger.Host { return m.self }

// View is the newest that this member knows.
func (m *Member) View() *ledger.View { return m.view.Load() }

// Program is the deployed program as built here, or nil until it has arrived.
func (m *Member) Program() *Program { return m.program.Load() }

// SetCondition says what the host can do from now on.
func (m *Member) SetCondition(condition Condition) {
	m.condition, m.conditionSet, m.uplink.stale = condition, true, true
}

// saved returns this member's own ledger, or nil if it has none.
func (m *Member) saved() *ledger.Ledger {
	if m.replica == nil {
		return nil
	}
	return m.replica.Ledger()
}

// active reports whether the member takes part in the Body.
func (m *Member) active() bool { return !m.removed && !m.forked && !m.halting && !m.stopped }

// Poll runs one round, and returns the time by which it wants another.
func (m *Member) Poll() (next time.Duration) {
	m.now = m.env.Now()
	m.next = m.now + idlePoll
	if m.stopped {
		return m.next
	}
	m.watchWall()
	m.pollRollCall()
	m.pollInquiries()
	m.advance()
	m.pollElection()
	m.pollUplink()
	m.exchange()
	if m.leader != nil {
		m.leader.proposeIfRipe()
	}
	m.advance()
	if m.replica != nil && m.healthy() {
		m.wakeAt(m.replica.Poll(m.now))
		m.pollBackups()
	}
	if m.healthy() {
		m.flush()
	}
	return m.next
}

func (m *Member) wakeAt(at time.Duration) { m.next = min(m.next, at) }

// due reports whether a moment has come, and otherwise asks for a round then.
func (m *Member) due(at time.Duration) bool {
	if m.now < at {
		m.wakeAt(at)
	}
	return m.now >= at
}

// exchange runs the gateway, the leader and the runner in turn, for as long as they feed each other.
func (m *Member) exchange() {
	for range localHops {
		m.gateway.poll()
		m.runRound()
		m.uplink.flushIfLocal(m.me)
		m.drainLoopback()
		if m.leader == nil || !m.healthy() {
			return
		}
		m.leader.poll()
		if len(m.loopback) == 0 {
			return
		}
		if m.drainLoopback(); m.env.Now()-m.now > localTime {
			return
		}
	}
}

func (m *Member) drainLoopback() {
	for i := 0; i < len(m.loopback) && m.healthy(); i++ {
		m.receive(m.me, m.loopback[i])
	}
	clear(m.loopback)
	m.loopback = m.loopback[:0]
}

// flush sends what the round has gathered.
func (m *Member) flush() {
	m.announce()
	m.uplink.flush()
	if m.leader != nil {
		m.leader.flush()
	}
	if len(m.loopback) > 0 || m.gateway.hasWork() || m.uplink.stale && m.uplink.line != nil {
		m.wakeAt(m.now)
	}
	m.wakeForRunner()
}

// advance lets the replica write, send and apply, and follows what that changed.
func (m *Member) advance() {
	if m.replica == nil || !m.healthy() {
		return
	}
	m.replica.Advance()
	if !m.healthy() {
		return
	}
	m.followRole()
	if saved := m.saved(); saved != nil {
		m.adopt(saved.View)
		if hash := saved.Graph.Hash; hash == m.View().Program && m.lacks(hash) {
			if encoded := saved.Source(); m.healthy() {
				m.build(hash, encoded)
			}
		}
	}
}

// healthy reports whether the member can go on, and otherwise starts its end. Nothing may be
// sent without it, because what was read from a failing disk could be wrong.
func (m *Member) healthy() bool {
	if m.stopped || m.replica == nil {
		return !m.stopped
	}
	switch err := m.replica.Err(); {
	case err == nil:
		return true
	case errors.Is(err, replica.ErrForked):
		m.fork()
	case errors.Is(err, replica.ErrContradicted):
		m.retireSeat(err.Error())
	default:
		m.restart(err)
	}
	return !m.stopped && m.replica.Err() == nil
}

func (m *Member) restart(err error) {
	if !m.stopped {
		m.Stop()
		m.env.Restart(err)
	}
}

// Stop fails all pending work. The Member does nothing more.
func (m *Member) Stop() {
	if m.stopped {
		return
	}
	m.stopped, m.leader = true, nil
	m.hangUp()
	m.gateway.giveUp("the host stopped")
	m.failBackups("the host stopped")
	if m.replica != nil {
		m.replica.Close()
	}
}
