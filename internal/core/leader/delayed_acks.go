package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// delayedAcks holds acknowledgements, which nobody waits for. A commit of their own would cost every
// holder a wake-up and a sync, as much as the value that they acknowledge.
type delayedAcks struct {
	lingering []lingering
	lingerDue time.Duration
}

type lingering struct {
	link      *streamServer
	operation uint64
	acks      record.Acks
}

func (l *Leader) linger(link *streamServer, operation uint64, acks record.Acks) {
	if len(l.lingering) == 0 {
		l.lingerDue = l.member.Now + timing.LingerTime
	}
	l.lingering = append(l.lingering, lingering{link, operation, acks})
}

func (l *Leader) pollLingering() {
	if len(l.lingering) > 0 && l.member.Due(l.lingerDue) {
		l.endLingering()
	}
}

// endLingering comes before every other record, so that requests keep their order.
func (l *Leader) endLingering() {
	waiting := l.lingering
	l.lingering = nil
	for _, w := range waiting {
		_, rejection := l.append(w.acks.Record(), waiter{then: w.saved})
		if rejection != nil { // for its form alone, so any leader would say the same
			w.link.reply(w.operation, msg.Reply{Err: errorOf(rejection)})
		}
	}
}

func (w lingering) saved(result record.Result) {
	if len(result.Refused) > 0 {
		w.link.reply(w.operation, msg.Reply{Result: result})
	} else {
		w.link.tellSaved(w.operation, 1)
	}
}
