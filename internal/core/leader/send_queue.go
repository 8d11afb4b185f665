package leader

import (
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// unsavedWindows of sends may be unsaved at once, which only many leader streams together can reach.
const unsavedWindows = 2

// sendQueue holds the sends that wait for room. Each has come within its leader stream's credit, and an
// answer that comes late is what narrows that and its sender's.
type sendQueue struct {
	waiting []waitingSend
	// waitingOf counts each sender's, so that none overtakes another.
	waitingOf map[uint64]int
	company   credit.Company
}

type waitingSend struct {
	link      *streamServer
	by        *service.Caller
	operation uint64
	send      record.Send
	record    []byte
	again     bool
	since     time.Duration
}

// takeWave judges each batch by itself. Those that enter together are answered together.
func (link *streamServer) takeWave(operation uint64, sends []byte, again bool) bool {
	for r := wire.NewReader(sends); r.More(); operation++ {
		rec := r.Bytes()
		send, ok := record.ReadSend(rec)
		if !ok {
			return false
		}
		if l, w := link.leader, (waitingSend{link, link.caller, operation, send, rec, again, link.member.Now}); !l.enter(&w) {
			l.keep(w)
		}
	}
	return true
}

func (l *Leader) keep(w waitingSend) {
	if l.waitingOf == nil {
		l.waitingOf = map[uint64]int{}
	}
	l.waiting = append(l.waiting, w)
	l.waitingOf[w.send.Sender]++
}

// enter puts a send in the log or refuses it. It reports false if the send must wait.
func (l *Leader) enter(w *waitingSend) bool {
	sender := l.speculative.Sender(w.send.Sender)
	if input, adds := l.inputOf(sender, w.send); adds {
		refusal := l.outOfScope(w.by, sender.Input)
		if refusal == nil {
			refusal = l.obstacle(sender, w.send, input, w.again)
		}
		if refusal == nil {
			switch shortage := l.shortage(w.send, input); {
			case l.clock.Unrecorded(l.speculative):
				return false
			case shortage == "":
				l.paths.Admit(&l.speculative.Metadata, input, w.send.Count)
				l.company.Note(w.send.Sender, credit.Weight(w.send.Count, len(w.send.Values)), l.member.Now)
				l.pace.Admit(w.send.Count)
				// The log would reject a gap too, but only after a large value had travelled.
				if gap := w.send.Gap(max(sender.Cursor, w.link.lastPending(w.send.Sender))); gap != nil {
					refusal = errorOf(gap)
				}
			case !l.member.Due(w.since + timing.CreditPatience):
				return false
			default:
				refusal = service.Overload(shortage, timing.QueueTime)
			}
		}
		if refusal != nil {
			w.link.reply(w.operation, msg.Reply{Err: refusal})
			return true
		}
	}
	w.link.awaitSend(w.by, w.send, w.record, w.operation)
	return true
}

// pollEntrance lets in what has room now, in order of arrival.
func (l *Leader) pollEntrance() {
	l.pollPaths()
	l.pollLaggards()
	if len(l.waiting) == 0 {
		return
	}
	waiting := l.waiting
	l.waiting = waiting[:0]
	clear(l.waitingOf)
	for _, w := range waiting {
		if !w.link.closed && !l.enter(&w) {
			l.keep(w)
		}
	}
	clear(waiting[len(l.waiting):])
}

// inputOf returns the component that a send adds values to. If there is none, the log has the answer.
func (l *Leader) inputOf(sender *judge.KnownSender, send record.Send) (c int, adds bool) {
	if sender == nil || send.Last() <= sender.Cursor {
		return 0, false
	}
	return l.speculative.InputOf(sender)
}

// shortage says what a send must wait for, or is empty.
func (l *Leader) shortage(send record.Send, input int) string {
	// What is unsaved is not measured yet, so it must not be enough to take the Body far past its limit.
	most := unsavedWindows * l.member.Condition.Memory.Of(l.member.Tuning.UnsavedBytes)
	room := min(most, int(l.storage.Room()/2))
	if credit.Light(credit.Weight(send.Count, len(send.Values))) {
		room = 2 * most
	}
	switch slow, lagging := l.paths.Slowed(&l.speculative.Metadata, input, send.Count), l.pace.Slowed(send.Count, len(send.Values)); {
	case slow != "":
		return slow
	case l.unsavedBytes >= room || l.member.Replica.Congested():
		return "the holders' disks are not keeping up"
	case timing.Trial != "hold" && l.reconfiguring && l.member.Condition.Crowded: // It takes several commits in a row, and each would queue with a wave.
		return "the holders are changing"
	case lagging != "":
		return lagging
	case l.waitingOf[send.Sender] > 0:
		return "earlier values of this sender are waiting"
	}
	return ""
}

// obstacle returns what keeps an input from taking values that no short wait will end, or nil.
func (l *Leader) obstacle(sender *judge.KnownSender, send record.Send, input int, again bool) *service.Error {
	busy := func(reason string) *service.Error {
		return &service.Error{Code: service.Busy, Reason: reason, RetryAfter: timing.QueueTime}
	}
	switch passes := l.sendPassesShare(sender, send); {
	case l.health != "" && !again:
		return busy(l.health)
	case l.storage.Blocked[sender.Input] != "":
		return busy(l.storage.Blocked[sender.Input])
	case l.storage.TooLarge(send):
		return busy(l.storage.Reason())
	case passes != "":
		return busy(passes)
	case sender.Source || again || !l.speculative.Live(l.term) || l.speculative.Graph.Hash != l.saved.Graph.Hash:
		return nil
	}
	if _, placed := l.speculative.View.Plan.HostOf(input); !placed && l.planDue == timing.Never {
		return busy(fmt.Sprintf("%s is not placed: %s", sender.Input, l.speculative.View.Plan.Reason(input)))
	}
	return nil
}

// overload says why sends are waiting, or is empty.
func (l *Leader) overload() string {
	for _, w := range l.waiting {
		if input, adds := l.inputOf(l.speculative.Sender(w.send.Sender), w.send); adds && !w.link.closed {
			return l.shortage(w.send, input)
		}
	}
	return ""
}
