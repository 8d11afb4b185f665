package body

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/wire"
)

const (
	// fetchBytes bounds one answer with state, and doubtBytes the values in one report.
	fetchBytes = 1 << 20
	doubtBytes = 4 << 20
	// historyBytes keeps a history of large plans within one message.
	historyBytes = 8 << 20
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

	// held is what the runner was last told to hold.
	held []uint64

	follows, runnerFeeds map[uint64]*feed
	// travelling counts the bytes of values that are not known to have arrived, and parked holds
	// the feeds that wait for that to fall.
	travelling int
	parked     []*feed
}

func (l *leader) downlink(p *peer) *downlink {
	for _, link := range l.downlinks {
		if link.peer == p {
			return link
		}
	}
	return nil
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
	if link.planned {
		l.replanForLoss(link.name() + " " + cause)
	}
}

func (link *downlink) name() string {
	if member := link.leader.tip.View.Member(link.host.Member); member != nil {
		return member.Name
	}
	return "a removed member"
}

func (m *Member) receiveAsLeader(p *peer, in *wire.Reader) {
	term, id, number := in.Uint(), in.Uint(), in.Uint()
	l := m.leader
	if l == nil || l.term != term || l.tip == nil || l.broken {
		return // the member will see from a greeting that this is not the leader
	}
	if number == 1 && id > p.lastLine {
		p.lastLine = id
		l.drop(p, "reconnected")
		l.accept(p, id)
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
		l.drop(p, "lost its line")
		m.sendHangUp(p, kindFromLeader, term, id)
	}
}

func (l *leader) accept(p *peer, id uint64) {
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
	link.tellTime()
	link.put(downHealth, 0, []byte(l.health))
}

func (link *downlink) tellTime() {
	m := link.member
	link.put(downTime, m.clock.term, wire.AppendInt(nil, m.clock.steady(m.env.Now())))
}

// flush lets news of saved steps ride with other items, unless the runner may be waiting for it.
func (link *downlink) flush() {
	tuning := link.member.config.Tuning
	if link.untold > 0 && (link.out != nil || link.untold >= min(tuning.UnsavedBytes, tuning.CacheBytes)/8) {
		link.putUints(downStepsSaved, link.epoch, link.savedSteps, link.leader.saved.Index)
		link.untold = 0
	}
	link.line.flush()
}

// take handles one item from a member, and reports whether it made sense.
func (link *downlink) take(kind, number uint64, payload []byte) bool {
	l, in := link.leader, wire.NewReader(payload)
	switch kind {
	case upHello:
		h, ok := decode[hello](payload)
		if ok {
			l.welcome(link, h)
		}
		return ok
	case upProgram:
		link.put(downProgram, 0, l.saved.Source())
	case upSubmit:
		command, ok := decode[ledger.Command](payload)
		link.submit(number, command)
		return ok
	case upAsk:
		question, ok := decode[Question](payload)
		link.reply(number, l.member.answer(question))
		return ok
	case upSend, upResend:
		return link.send(number, payload, kind == upResend)
	case upFollow:
		request, ok := decode[followRequest](payload)
		l.follow(link, number, request)
		return ok
	case upCredit:
		l.credit(link.follows[number], in.Small())
	case upUnfollow:
		l.closeFeed(link.follows[number])
	case upArrived:
		link.arrived(int(number))
	case upStep:
		return link.step(number, payload)
	default:
		return number != link.epoch || link.epoch != l.running || link.takeFromRunner(kind, &in)
	}
	return in.Err() == nil
}

func (link *downlink) takeFromRunner(kind uint64, in *wire.Reader) bool {
	l := link.leader
	switch kind {
	case upOpen:
		id, stream, next, credit := in.Uint(), in.Small(), in.Uint(), in.Small()
		if l.running == 0 || stream >= len(l.tip.Flows) || link.runnerFeeds[id] != nil {
			return false
		}
		l.openFeed(&feed{link: link, id: id, stream: stream, next: next, credit: credit, ahead: true})
	case upRefill:
		l.credit(link.runnerFeeds[in.Uint()], in.Small())
	case upClose:
		l.closeFeed(link.runnerFeeds[in.Uint()])
	case upFetch:
		c := in.Small()
		if l.running == 0 || c >= len(l.saved.Accounts) {
			return false
		}
		// A runner keeps what it has written until that is saved, so the saved state will do.
		found := wire.AppendUints(nil, uint64(c))
		for in.More() && len(found) < fetchBytes {
			key := in.Bytes()
			found = wire.AppendBytes(wire.AppendBytes(found, key), l.saved.State(c, key))
		}
		link.put(downFetched, link.epoch, found)
	default:
		return false
	}
	return in.Err() == nil
}

func (link *downlink) reply(operation uint64, r reply) {
	if !link.closed {
		r.Index = link.leader.saved.Index
		link.putJSON(downReply, operation, r)
	}
}

func errorOf(rejection *ledger.Rejection) *Error {
	codes := [...]Code{ledger.Invalid: Rejected, ledger.Superseded: Closed, ledger.Full: Busy}
	return &Error{Code: codes[rejection.Kind], Reason: rejection.Reason}
}

func (link *downlink) submit(operation uint64, command ledger.Command) {
	l := link.leader
	if command.LeaderOnly() || command.Watch != nil {
		link.reply(operation, reply{Err: &Error{Code: Rejected, Reason: "only the leader makes such a record"}})
		return
	}
	result, rejection := l.command(command, func(result ledger.Result) {
		l.recheck = l.recheck || command.OpenReader != nil
		link.reply(operation, reply{Result: result})
	})
	if rejection != nil {
		l.confirm(func() { link.reply(operation, reply{Result: result, Err: errorOf(rejection)}) })
	}
}

func (link *downlink) send(operation uint64, record []byte, again bool) bool {
	l := link.leader
	send, ok := ledger.ReadSend(record)
	if !ok {
		return false
	}
	if reason := l.refuse(send, again); reason != "" {
		link.reply(operation, reply{Err: &Error{Code: Busy, Reason: reason}})
		return true
	}
	_, rejection := l.append(record, waiter{link: link, operation: operation, sender: send.Sender, first: send.First, last: send.Last()})
	if rejection != nil {
		l.confirm(func() {
			r := reply{Err: errorOf(rejection)}
			if loss := l.saved.LossOf(send.Sender); loss != nil {
				r.Receipt = &Receipt{Epoch: loss.Epoch, Final: new(loss.First - 1)}
			}
			link.reply(operation, r)
		})
	}
	return true
}

func (link *downlink) sendSaved(w waiter) {
	saved := link.leader.saved
	sender, epoch := saved.Senders[w.sender], saved.View.Plan.Epoch
	if lost := sender.LostAmong(w.first, w.last); len(lost) > 0 || w.first <= sender.Forgotten {
		link.reply(w.operation, reply{Receipt: &Receipt{Epoch: epoch, Lost: lost, Forgotten: sender.Forgotten}})
	} else if !link.closed {
		link.putUints(downSaved, w.operation, epoch)
	}
}

func (link *downlink) step(epoch uint64, record []byte) bool {
	l := link.leader
	if host, ok := ledger.StepHost(record); !ok || host != link.host || epoch == 0 {
		return false
	}
	link.fed = false
	// A step of an epoch that has ended is routine. Any other rejection leaves its runner stranded.
	if _, rejection := l.append(record, waiter{link: link, epoch: epoch}); rejection != nil && rejection.Kind != ledger.Superseded {
		l.member.env.Log("rejected a step", "member", link.name(), "reason", rejection.Reason)
		return false
	}
	return true
}

func (link *downlink) stepSaved(w waiter) {
	if w.epoch == link.epoch {
		link.savedSteps++
		link.untold += w.size
	}
}

// answer reports on this member's own ledger.
func (m *Member) answer(question Question) reply {
	saved, answer := m.saved(), &Answer{}
	if question.History {
		answer.History = ledger.Newest(saved.History(), historyBytes)
	}
	if question.Losses {
		answer.Losses, answer.Doubts = slices.Clone(saved.Losses), saved.DoubtsWithValues(doubtBytes)
	}
	if question.Traffic {
		answer.Traffic, answer.StoredBytes = saved.Traffic(), saved.StoredBytes()
	}
	var err error
	if question.Preview != nil {
		if answer.Changes, err = saved.Preview(question.Preview); err != nil {
			return reply{Err: &Error{Code: Rejected, Reason: err.Error()}}
		}
	}
	if err = saved.Err(); err != nil {
		return reply{Err: &Error{Code: Unavailable, Reason: err.Error()}}
	}
	return reply{Answer: answer}
}
