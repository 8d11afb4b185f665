package body

import (
	"math"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// stuckTime without a commit makes the leader refuse new values.
	stuckTime = 2 * time.Second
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

	proposer
	pieceLogger
	lingerer
	feeds
	admission
	replanner
	reseater
}

func newLeader(m *Member, term uint64) *leader {
	return &leader{member: m, term: term, saved: m.saved(), proposer: proposer{progressAt: m.now}}
}

// open makes the tip, after which the leader takes lines, and asks for the term's first plan.
func (l *leader) open() {
	m := l.member
	l.tip, l.openedAt, l.told, l.placed = ledger.NewTip(l.saved, l.term), m.now, l.saved.View, l.saved.Graph
	m.me.lastLine = 0
	l.startClock()
	l.planDue = never
	l.replan(m.View().Member(m.self.Member).Name+" was elected leader", 0)
}

// poll does the leader's own work and passes on new values.
func (l *leader) poll() {
	if l.tip == nil || l.broken {
		return
	}
	m := l.member
	if m.due(l.clockDue) {
		l.clockDue = m.now + clockInterval
		l.reviewClock()
		for _, link := range l.downlinks {
			link.put(downTime, 0, nil)
		}
	}
	l.pollHealth()
	l.pollLingering()
	l.pollAdmission()
	l.pollPlan()
	l.pollSeats()
	l.pollParcels()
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
		l.member.wakeAt(l.ripeAt())
	}
}

// fail ends the term, because the tip no longer says what the log holds.
func (l *leader) fail(reason string) {
	if !l.broken {
		l.member.env.Log("giving up the lead", "reason", reason)
	}
	l.broken = true
	l.member.wakeAt(l.member.now)
}

func (l *leader) tellView() {
	l.told = l.saved.View
	text := wire.MustJSON(l.told)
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
	if l.tip != nil {
		l.reviewClock()
	}
}
