package leader

import (
	"cmp"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/query"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// These bound one answer with state, each of whose keys may wait for the disk.
const fetchBytes, fetchTime = 1 << 20, 200 * time.Millisecond

// take handles one item from a member, and reports whether it made sense.
func (link *streamServer) take(kind, number uint64, payload []byte) bool {
	l, in := link.leader, wire.NewReader(payload)
	switch kind {
	case msg.UpHello:
		h, ok := msg.Decode[msg.Hello](payload)
		if ok {
			l.welcome(link, h)
		}
		return ok
	case msg.UpProgram:
		link.Put(msg.DownProgram, 0, l.saved.Source())
	case msg.UpPrepared:
		link.prepared = number
	case msg.UpCaller:
		caller, ok := msg.Decode[*service.Caller](payload)
		link.caller = caller
		return ok
	case msg.UpSubmit:
		link.takeSubmit(number, payload)
	case msg.UpAsk:
		question, ok := msg.Decode[query.Question](payload)
		if l.denies(link.caller) {
			link.turnDown(number, service.Denial())
		} else if question.Preview != nil {
			link.answerPreview(number, question)
		} else {
			link.answerAsLeader(number, func() msg.Reply { return l.answer(question) })
		}
		return ok
	case msg.UpSend, msg.UpResend:
		return link.takeWave(number, payload, kind == msg.UpResend)
	case msg.UpAcks:
		if l.denies(link.caller) {
			link.turnDown(number, service.Denial())
		} else {
			l.linger(link, number, payload)
		}
	case msg.UpBrokerArrived:
		if link.BrokerArrived(int(number)); l.broker != nil {
			l.broker.Resume(link)
		}
	case msg.UpBroker:
		link.TookBroker(len(payload))
		return l.brokerFailed || l.takeBrokerWave(link, number, payload)
	case msg.UpFollow:
		request, ok := msg.Decode[msg.FollowRequest](payload)
		l.follow(link, number, request)
		return ok
	case msg.UpCredit:
		l.credit(link.follows[number], in.Small())
	case msg.UpUnfollow:
		l.closeFeed(link.follows[number])
	case msg.UpTime:
		l.clock.Tell(link.Stream, 0)
	case msg.UpArrived:
		link.arrived(int(number))
	case msg.UpStep:
		link.fed = false
		return number != 0 && link.appendStep(payload, waiter{link: link, epoch: number})
	case msg.UpEcho:
		return link.take(msg.UpStep, number, link.Restore(payload))
	case msg.UpForget:
		return link.Forget(number)
	case msg.UpShip:
		link.takeShipment(number, payload)
	case msg.UpHoldings:
		holdings, ok := msg.Decode[msg.Holdings](payload)
		link.takeHoldings(holdings)
		return ok
	case msg.UpStarved:
		l.takeStarved(link.follows[number], in.Uint())
	default:
		return number != link.epoch || link.epoch != l.running || link.takeFromRunner(kind, &in)
	}
	return in.Err() == nil
}

// answerAsLeader answers once a majority has confirmed the lead. A leader that is cut off does not
// notice at once, and the others may already have saved newer values.
func (link *streamServer) answerAsLeader(operation uint64, answer func() msg.Reply) {
	l := link.leader
	l.member.Replica.ConfirmLead(func() {
		if !link.closed && !l.broken {
			link.reply(operation, answer())
		}
	})
}

// answer adds what only the leader knows.
func (l *Leader) answer(question query.Question) msg.Reply {
	reply := l.member.Answer(question)
	if question.Reliance && reply.Answer != nil {
		reply.Answer.Reliance = l.reliance()
	}
	if question.BrokerUser != nil && reply.Answer != nil {
		reply.Answer.BrokerNow = l.member.Env.Now()
	}
	return reply
}

func (link *streamServer) takeFromRunner(kind uint64, in *wire.Reader) bool {
	l := link.leader
	switch kind {
	case msg.UpOpen:
		id, stream, next, credit := in.Uint(), in.Small(), in.Uint(), in.Small()
		if l.running == 0 || stream >= len(l.speculative.Flows) || link.runnerFeeds[id] != nil {
			return false
		}
		l.openFeed(&feed{link: link, id: id, stream: stream, next: next, credit: credit, ahead: true})
	case msg.UpRefill:
		l.credit(link.runnerFeeds[in.Uint()], in.Small())
	case msg.UpAwaitSteps:
		link.awaitedSteps, l.awaited = in.Uint(), l.awaited || l.entry.size > 0
	case msg.UpClose:
		l.closeFeed(link.runnerFeeds[in.Uint()])
	case msg.UpInquire:
		return link.answerRunner(in.Rest())
	case msg.UpFetch:
		c := in.Small()
		if l.running == 0 || c >= len(l.saved.Accounts) {
			return false
		}
		// A runner keeps what it has written until that is saved, so the saved state will do.
		found := wire.AppendUints(nil, uint64(c))
		env := l.member.Env
		for named, keys, until := 0, 1, env.Now()+fetchTime; in.More() && len(found)+named < fetchBytes && (keys%64 != 0 || env.Now() < until); keys++ {
			key := in.Bytes()
			stored := l.saved.State(c, key)
			ref, _ := blob.Read(stored)
			found, named = wire.AppendBytes(wire.AppendBytes(found, key), stored), named+ref.Size
		}
		link.Put(msg.DownFetched, link.epoch, found)
	default:
		return false
	}
	return in.Err() == nil
}

func (link *streamServer) reply(operation uint64, r msg.Reply) {
	if !link.closed {
		r.Index = link.leader.saved.Index
		link.PutJSON(msg.DownReply, operation, r)
	}
}

func errorOf(rejection *record.Rejection) *service.Error {
	codes := [...]service.Code{record.Invalid: service.Rejected, record.Superseded: service.Closed, record.Full: service.Busy, record.Early: service.Early}
	return &service.Error{Code: codes[rejection.Kind], Reason: rejection.Reason}
}

func (link *streamServer) takeSubmit(operation uint64, text []byte) {
	var command record.Command
	switch err := wire.StrictJSON(text, &command); {
	case err != nil:
		link.reply(operation, msg.Reply{Err: &service.Error{Code: service.Rejected, Reason: fmt.Sprintf("the leader cannot read this request, and may run an older release of Bodyline: %v", err)}})
	case command.LeaderOnly() || command.Watch != nil || command.Reserve != nil || command.Unreserve != nil || command.Expire != nil || command.Overflow != nil || command.Overrules ||
		command.ShelveSenders != nil || command.ForgetSenders != nil || command.KeepReports != nil || command.Inspect != nil || command.Disputed || command.Screens != nil:
		link.reply(operation, msg.Reply{Err: &service.Error{Code: service.Rejected, Reason: "only the leader makes such a record"}})
	default:
		if reason := link.leader.answersPassShare(&command); reason != "" {
			link.turnDown(operation, &service.Error{Code: service.Busy, Reason: reason})
			return
		}
		by := link.caller
		p := pending{order: msg.Order(&command), blobs: command.Blobs(), enter: func() { link.submit(by, operation, command) }}
		if command.Deploy != nil && command.Deploy.Program != nil && !link.leader.denies(by) {
			link.leader.prepare(&p, &command)
		}
		link.await(p)
	}
}

func (link *streamServer) submit(by *service.Caller, operation uint64, command record.Command) {
	l := link.leader
	if objection := l.objection(by, &command); objection != nil {
		link.turnDown(operation, objection)
		return
	}
	if l.storage.Withholds(&l.speculative.Metadata, command.Claim) {
		link.turnDown(operation, &service.Error{Code: service.Busy, Reason: l.storage.Paused[command.Claim.Component]})
		return
	}
	if by != nil && command.Deploy != nil {
		if result, rejection := preview.CheckDeploy(l.present(), command.Deploy, l.deployFacts(by)); rejection != nil {
			link.refuse(operation, result, rejection)
			return
		}
	}
	if command.OpenSender != nil {
		command.OpenSender.Shelved, command.OpenSender.By = true, l.signer(by, command.OpenSender.Input)
		l.markKeyed(command.OpenSender, by)
	}
	if command.Retire != nil && !command.Retire.Strand {
		if rejection := l.checkRetire(command.Retire.Name); rejection != nil {
			link.refuse(operation, record.Result{}, rejection)
			return
		}
	}
	if command.Invite != nil {
		command.Invite = l.datedNow(*command.Invite)
	}
	if command.Join != nil {
		command.Join.Member.Blind = l.blinds() && l.invitesRemote(command.Join)
		if rejection := cmp.Or(l.checkJoin(command.Join), l.checkSeats(command.Join)); rejection != nil {
			link.refuse(operation, record.Result{}, rejection)
			return
		}
	}
	l.forgetSessions(&command)
	result, rejection := l.command(command, func(result record.Result) {
		l.noteChange(&command, -1)
		l.recheck = l.recheck || command.OpenReader != nil
		l.noteBrokerUser(&command)
		if command.Barrier != nil { // Its caller waits for its own replica to get that far.
			l.member.Replica.HurryCommit()
		}
		if command.Dismiss != nil || command.Settle != nil || command.Refused != nil {
			l.tellTroubles() // ahead of the reply, so that the caller's next look is up to date
		}
		link.reply(operation, msg.Reply{Result: result})
	})
	if rejection != nil {
		link.refuse(operation, result, rejection)
		return
	}
	l.noteChange(&command, 1)
}

// refuse is turnDown for a command that the ledger rejects.
func (link *streamServer) refuse(operation uint64, result record.Result, rejection *record.Rejection) {
	link.leader.confirm(func() { link.reply(operation, msg.Reply{Result: result, Err: errorOf(rejection)}) })
}

// appendSend puts the record of a send in the log, to be answered once that is saved.
func (link *streamServer) appendSend(by *service.Caller, send record.Send, rec []byte, operation uint64) {
	l := link.leader
	if l.denies(by) {
		link.turnDown(operation, service.Denial())
		return
	}
	w := waiter{link: link, operation: operation, sends: 1}
	// Only values that come again can have been passed over.
	if sender := l.speculative.Sender(send.Sender); sender != nil && send.First <= sender.Cursor {
		if lost := sender.LostAmong(send.First, send.Last()); len(lost) > 0 || send.First <= sender.Forgotten {
			receipt := &service.Receipt{Lost: lost, Forgotten: sender.Forgotten}
			w = waiter{link: link, then: func(record.Result) {
				receipt.Epoch = l.saved.View.Plan.Epoch
				link.reply(operation, msg.Reply{Receipt: receipt})
			}}
		}
	}
	if _, rejection := l.append(rec, w); rejection != nil {
		l.confirm(func() {
			r := msg.Reply{Err: errorOf(rejection)}
			if loss := l.saved.LossOf(send.Sender); loss != nil {
				r.Receipt = &service.Receipt{Epoch: loss.Epoch, Final: new(loss.First - 1)}
			}
			link.reply(operation, r)
		})
	}
}

// tellSaved answers consecutive operations, of which a majority has synced every value.
func (link *streamServer) tellSaved(first, count uint64) {
	if !link.closed {
		link.PutUints(msg.DownSaved, first, count, link.leader.saved.View.Plan.Epoch)
	}
}

// appendStep puts the record of a runner's step in the log, and reports whether the leader stream can go on.
func (link *streamServer) appendStep(rec []byte, w waiter) bool {
	l := link.leader
	if host, ok := record.StepHost(rec); !ok || host != link.host {
		return false
	}
	l.company.Pass(len(rec), l.member.Now)
	if !link.Local() && len(l.brokerSteps) == 0 { // Its host wakes for each wave anyway. Devices that wait come first.
		l.member.Replica.Favour(link.Peer.ReplicaID)
	}
	// A step of an epoch that has ended is routine. Any other rejection leaves its runner stranded.
	if _, rejection := l.append(rec, w); rejection != nil && rejection.Kind != record.Superseded {
		l.member.Env.Log("rejected a step", "member", link.name(), "reason", rejection.Reason)
		return false
	}
	return true
}

// stepSaved counts a saved step, for flush to tell its runner of.
func (link *streamServer) stepSaved(w waiter) {
	if w.epoch == link.epoch {
		link.savedSteps++
		link.untold += w.size
	}
}
