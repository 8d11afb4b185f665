package body

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// downlink is the leader's end of one member's line.
type downlink struct {
	line
	leader *leader
	host   ledger.Host
	hello  hello
	// greeted is set once the hello has come, and planned once a plan has counted on this line.
	greeted, planned, closed bool

	// epoch is the one whose start was sent here. Its runner has not heard of the last untold
	// bytes of its saved steps.
	epoch, savedSteps uint64
	untold            int
	// fed is set from when values go to the runner until it sends a step.
	fed bool
	// strain is the level that the member last reported.
	strain uint64

	// held is what the runner was last told to hold.
	held []uint64

	follows, runnerFeeds map[uint64]*feed
	// travelling counts the bytes of values that are not known to have arrived, and parked holds
	// the feeds that wait for that to fall.
	travelling int
	parked     []*feed

	// The parcels that are coming up and going down are in order.
	inbound       []*inbound
	outbound      []*outbound
	outboundBytes int
	// early holds the pieces that have overtaken their offer, and so are of parcels past lastOffered.
	early       []ledger.Piece
	lastOffered uint64
	// stocked is the member's seat, once that is sent the pieces that are bound for the log.
	stocked uint64
}

func (l *leader) downlink(p *peer) *downlink {
	for _, link := range l.downlinks {
		if link.peer == p {
			return link
		}
	}
	return nil
}

func (link *downlink) name() string {
	if member := link.leader.tip.View.Member(link.host.Member); member != nil {
		return member.Name
	}
	return "a removed member"
}

// receiveFromMember takes one message of a line that ends here. Its first message opens the line.
func (m *Member) receiveFromMember(p *peer, in *wire.Reader) {
	term, id, number := in.Uint(), in.Uint(), in.Uint()
	l := m.leader
	if l == nil || l.term != term || l.tip == nil || l.broken {
		return // the member will see from a greeting that this is not the leader
	}
	if number == 1 && id > p.lastLine {
		p.lastLine = id
		l.drop(p, "reconnected")
		l.openDownlink(p, id)
	}
	link := l.downlink(p)
	if link == nil || link.id != id {
		if number != 0 && id >= p.lastLine {
			m.sendHangUp(p, kindFromLeader, term, id)
		}
		return
	}
	next, intact := link.accept(number)
	for next && intact && in.More() && !link.closed {
		intact = link.take(in.Uint(), in.Uint(), in.Bytes()) && in.Err() == nil
	}
	if !intact {
		link.hangUp()
	}
}

// hangUp ends a line that has broken, or has stopped making sense.
func (link *downlink) hangUp() {
	link.leader.drop(link.peer, "lost its line")
	link.member.sendHangUp(link.peer, kindFromLeader, link.term, link.id)
}

func (l *leader) openDownlink(p *peer, id uint64) {
	m := l.member
	member := m.View().MemberByKey(p.key)
	if member == nil {
		return
	}
	link := &downlink{
		line:   line{member: m, peer: p, kind: kindFromLeader, term: l.term, id: id},
		leader: l, host: ledger.Host{Member: member.ID, Boot: p.boot},
		follows: map[uint64]*feed{}, runnerFeeds: map[uint64]*feed{},
	}
	l.downlinks = append(l.downlinks, link)
	if p != m.me {
		link.putJSON(downView, 0, l.told)
	}
	link.tellTime(downTimeAnswer)
	link.put(downHealth, 0, []byte(l.health))
	if len(l.paused) > 0 {
		link.putJSON(downPaused, 0, l.paused)
	}
}

// drop ends a peer's line. If the plan counts on it, the epoch ends too.
func (l *leader) drop(p *peer, cause string) {
	l.seatsDue = 0
	link := l.downlink(p)
	if link == nil {
		return
	}
	l.downlinks = slices.DeleteFunc(l.downlinks, func(other *downlink) bool { return other == link })
	link.closed = true
	l.closeFeeds(link)
	link.abandon()
	l.member.replica.NotSupplying(link.stocked)
	if link.planned {
		l.replanForLoss(link.name() + " " + cause)
	}
}

func (link *downlink) tellTime(kind uint64) {
	m := link.member
	link.put(kind, m.clock.term, wire.AppendUints(wire.AppendInt(nil, m.clock.steady(m.env.Now())), m.clock.setbacks))
}

// flush lets news of saved steps ride with other items, unless the runner may be waiting for it.
func (link *downlink) flush() {
	tuning := link.member.config.Tuning
	if link.untold > 0 && (link.out != nil || link.untold >= min(tuning.UnsavedBytes, tuning.CacheBytes)/8) {
		link.putUints(downStepsSaved, link.epoch, link.savedSteps, link.leader.saved.Index)
		link.untold = 0
	}
	link.line.flush()
	link.carry(kindPiecesFromLeader)
}
