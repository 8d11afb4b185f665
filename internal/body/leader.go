package body

import (
	"math"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/wire"
)

const (
	// entryBytes is the size past which the leader starts another log entry.
	entryBytes = 512 << 10
	// holdTime is the longest that an entry waits for steps that would share its commit.
	holdTime = 5 * time.Millisecond
	// stuckTime without a commit makes the leader refuse new values.
	stuckTime = 2 * time.Second
	// wedgeTime without a commit makes it resign, if links to holders have broken meanwhile.
	wedgeTime = time.Second
	// clockInterval is how often the Body's time is checked and passed on, against drift.
	clockInterval = 10 * time.Minute
	never         = time.Duration(math.MaxInt64)
)

// leader is the part of a Member that exists while it leads one term.
//
// It judges each record against the tip of its log, and passes the values on at once. Log order is
// causal order, so a step cannot be saved without its inputs. Nothing else is said about a record,
// not even that it was rejected, until the log is saved up to it.
type leader struct {
	member *Member
	term   uint64
	saved  *ledger.Ledger
	// tip is nil until the leader has applied everything from earlier terms.
	tip      *ledger.Tip
	openedAt time.Duration
	broken   bool

	downlinks []*downlink
	// told is the view that all lines have been sent, and health what they know of the leader.
	told     *ledger.View
	health   string
	clockDue time.Duration

	entry      []byte
	entryHint  int
	flowedAt   time.Duration
	entryBegan time.Duration
	// awaited is set if the entry holds a command that someone waits for, and flowing if it holds values.
	awaited, flowing bool
	keepFrom         uint64
	// waiters has one element for each record that is proposed but not applied.
	waiters      []waiter
	unsavedBytes int
	progressAt   time.Duration

	feeds
	admission
	replanner
	reseater
}

// waiter says who is told when a record is saved.
type waiter struct {
	link *downlink
	size int
	// A send has an operation, a sender and a range, and a step has an epoch.
	operation, sender, first, last uint64
	epoch                          uint64
	then                           func(ledger.Result)
}

func newLeader(m *Member, term uint64) *leader {
	return &leader{member: m, term: term, saved: m.saved(), progressAt: m.now}
}

func (l *leader) open() {
	m := l.member
	l.tip, l.openedAt, l.told, l.placed = ledger.NewTip(l.saved, l.term), m.now, l.saved.View, l.saved.Graph
	m.me.lastLine = 0
	l.startClock()
	l.planDue = never
	l.replan(m.View().Member(m.self.Member).Name+" was elected leader", 0)
}

// shouldResign reports whether the Body is better off with another leader, or with none.
func (l *leader) shouldResign() bool {
	m := l.member
	if l.wedged() {
		m.shakyUntil = m.now + unsteadyFor
		return true
	}
	if l.broken || m.stalled() || !l.saved.View.Holders.Majority(m.ready) {
		return true
	}
	if l.tip == nil {
		return false
	}
	if !m.willing() {
		return l.hasSuccessor(0)
	}
	// A deploy pauses the Body anyway, so that is when the lead moves to where the work is.
	deployed := l.deployed && l.running != 0
	l.deployed = l.deployed && !deployed
	return deployed && l.hasSuccessor(2*m.load(m.config.Key)+1)
}

// hasSuccessor reports whether another holder, with at least this many components, could lead now.
func (l *leader) hasSuccessor(load int) (found bool) {
	m := l.member
	m.replica.Progress(func(seat, match uint64, flowing bool) {
		p := m.inSeat(seat)
		found = found || p != nil && p.greeting.Willing && p.greeting.Ready && flowing && m.load(p.key) >= load &&
			match+successorLag >= l.saved.Index && slices.Contains(l.saved.View.Holders.Voters, seat)
	})
	return found
}

// wedged reports whether this leader's links keep coming back but carry nothing, as when they
// pass only small packets. A link that is merely slow stays up, and is waited for.
func (l *leader) wedged() bool {
	m := l.member
	if l.tip != nil && len(l.waiters) == 0 || !m.due(l.progressAt+wedgeTime) {
		return false
	}
	return slices.ContainsFunc(m.peers, func(p *peer) bool {
		member := l.saved.View.MemberByKey(p.key)
		return p.lostAt > l.progressAt && p.losses > 0 && member != nil && l.saved.View.Holders.Votes(member.Seat)
	})
}

// successorLag is how many entries behind a holder may be and still be handed the lead.
const successorLag = 64

// poll does the leader's own work and passes on new values.
func (l *leader) poll() {
	if l.tip == nil || l.broken {
		return
	}
	m := l.member
	if m.due(l.clockDue) {
		if l.clockDue = m.now + clockInterval; l.reviewClock() {
			l.clockDue = m.now + slewInterval
			m.wakeAt(l.clockDue)
		}
		for _, link := range l.downlinks {
			link.tellTime()
		}
	}
	l.pollHealth()
	l.pollAdmission()
	l.pollPlan()
	l.pollSeats()
	l.pollFeeds()
	if link := l.downlink(m.me); link != nil {
		link.flush()
	}
}

func (l *leader) pollHealth() {
	health := ""
	if len(l.waiters) > 0 && l.member.due(l.progressAt+stuckTime) {
		health = "catching up: a majority of holders is in touch, but has not saved the latest writes yet"
	}
	if health != l.health {
		l.health = health
		for _, link := range l.downlinks {
			link.put(downHealth, 0, []byte(health))
		}
	}
}

// flush sends what the round has gathered for each member.
func (l *leader) flush() {
	if l.tip == nil {
		return
	}
	l.pollFeeds()
	for _, link := range l.downlinks {
		link.flush()
	}
	if l.broken || l.awaited {
		l.member.wakeAt(l.member.now)
	} else if len(l.entry) > 0 {
		l.member.wakeAt(l.entryBegan + holdTime)
	}
}

// append adds a record to the log if the tip accepts it. The record must not change afterwards.
func (l *leader) append(record []byte, w waiter) (ledger.Result, *ledger.Rejection) {
	m := l.member
	if len(l.entry) >= entryBytes {
		l.propose()
	}
	if len(l.entry) == 0 {
		l.tip.Time = l.time()
	}
	began := l.tip.Time // a plan may correct it
	result, rejection := l.tip.Apply(record)
	if rejection != nil {
		return result, rejection
	}
	if len(l.entry) == 0 {
		l.entry = ledger.BeginEntry(make([]byte, 0, max(l.entryHint, len(record)+32)), began, l.keepFrom)
		l.entryBegan = m.now
	}
	l.entry = wire.AppendBytes(l.entry, record)
	if len(l.waiters) == 0 {
		l.progressAt = m.now
	}
	if w.link != nil {
		l.flowing, l.flowedAt = true, m.now
	}
	w.size = len(record)
	l.waiters, l.unsavedBytes = append(l.waiters, w), l.unsavedBytes+w.size
	if w.sender != 0 {
		l.charge(w.sender, w.size)
	}
	return result, nil
}

// command appends a command, and calls then, if it is not nil, once that is saved.
func (l *leader) command(command ledger.Command, then func(ledger.Result)) (ledger.Result, *ledger.Rejection) {
	before := l.tip.View
	result, rejection := l.append(l.tip.Encode(command), waiter{then: then})
	// While values flow, an acknowledgement rides with the next of them rather than take a sync.
	rides := command.Ack != nil && l.member.now-l.flowedAt < holdTime
	l.awaited = l.awaited || rejection == nil && !rides
	if l.tip.View != before {
		l.reconsider(before)
	}
	return result, rejection
}

// decide appends a command of the leader's own, which the tip has no reason to reject.
func (l *leader) decide(command ledger.Command, then func(ledger.Result)) {
	if _, rejection := l.command(command, then); rejection != nil {
		l.fail(rejection.Reason)
	}
}

// confirm calls then once everything so far is saved, which shows that this leader still led.
func (l *leader) confirm(then func()) {
	l.decide(ledger.Command{Barrier: &struct{}{}}, func(ledger.Result) { then() })
}

// proposeIfRipe keeps the entry open while runners are working on values that it holds. Their
// steps then share its commit, and nothing that anyone waits to see is in it yet.
func (l *leader) proposeIfRipe() {
	if len(l.entry) == 0 {
		return
	}
	working := slices.ContainsFunc(l.downlinks, func(link *downlink) bool { return link.fed })
	if l.flowing && !working || l.awaited || l.tip.Handed || l.member.now >= l.entryBegan+holdTime {
		l.propose()
	}
}

// propose hands the entry that has been gathered to Raft.
func (l *leader) propose() {
	if entry := l.takeEntry(); entry != nil && !l.broken && !l.member.replica.Propose(entry) {
		l.fail("Raft dropped a proposal")
	}
}

func (l *leader) takeEntry() []byte {
	entry := l.entry
	if entry != nil {
		l.awaited, l.flowing, l.tip.Handed = false, false, false
		l.entry, l.entryHint = nil, min(len(entry)+len(entry)/4, entryBytes)
	}
	return entry
}

// fail ends the term, because the tip no longer says what the log holds.
func (l *leader) fail(reason string) {
	if !l.broken {
		l.member.env.Log("giving up the lead", "reason", reason)
	}
	l.broken = true
	l.member.wakeAt(l.member.now)
}

// applied follows the ledger through this term's records.
func (l *leader) applied(result ledger.Result, rejection *ledger.Rejection) {
	if rejection != nil || len(l.waiters) == 0 {
		l.fail("the log and its tip disagree")
		l.waiters = nil
		return
	}
	w := l.waiters[0]
	l.waiters[0], l.waiters = waiter{}, l.waiters[1:]
	l.unsavedBytes, l.progressAt = l.unsavedBytes-w.size, l.member.now
	l.appliedBytes += int64(w.size)
	if l.saved.View != l.told {
		l.tellView()
	}
	switch {
	case w.then != nil:
		w.then(result)
	case w.epoch != 0:
		w.link.stepSaved(w)
	case w.link != nil:
		l.charge(w.sender, -w.size)
		w.link.sendSaved(w)
	}
}

func (l *leader) tellView() {
	l.told = l.saved.View
	text := mustJSON(l.told)
	for _, link := range l.downlinks {
		if link.peer == l.member.me {
			l.member.wakeAt(l.member.now)
		} else if l.told.MemberByKey(link.peer.key) != nil {
			link.put(downView, 0, text)
		}
	}
	l.member.adopt(l.told)
	l.recheck, l.seatsDue, l.admissionDue = true, 0, 0
}

// noticed follows a change in what a peer announces.
func (l *leader) noticed(p *peer) {
	if !p.present() {
		l.drop(p, "stopped")
	}
	l.seatsDue = 0
	if m := l.member; l.tip != nil && l.reviewClock() {
		l.clockDue = m.now
	}
}
