package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// lingerer holds the commands that nobody waits for. A commit of their own would cost every
// holder a wake-up and a sync, as much as the value that they acknowledge.
type lingerer struct {
	lingering []lingering
	lingerDue time.Duration
}

type lingering struct {
	link      *streamServer
	operation uint64
	command   ledger.Command
}

func (l *Leader) linger(link *streamServer, operation uint64, command ledger.Command) {
	if len(l.lingering) == 0 {
		l.lingerDue = l.member.Now + timing.LingerTime
	}
	l.lingering = append(l.lingering, lingering{link, operation, command})
}

func (l *Leader) pollLingering() {
	if len(l.lingering) > 0 && l.member.Due(l.lingerDue) {
		l.endLingering()
	}
}

// endLingering comes before every other record, so that commands keep their order.
func (l *Leader) endLingering() {
	waiting := l.lingering
	l.lingering = nil
	for _, w := range waiting {
		w.link.submit(w.operation, w.command)
	}
}
