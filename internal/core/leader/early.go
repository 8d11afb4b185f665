package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Members open their leader streams as soon as they hear who has won, so that their hellos and sends travel while
// the term's first entry is being saved. Each gateway bounds what it has unanswered.
type earlyMessage struct {
	from *peers.Peer
	rest wire.Reader
	at   time.Duration
}

// takeEarly serves what came before the leader was open.
func (l *Leader) takeEarly() {
	early := l.early
	l.early = nil
	for _, message := range early {
		l.receive(message.from, &message.rest, l.member.Env.Now()-message.at)
	}
}

func (l *Leader) dropEarly(p *peers.Peer) {
	l.early = slices.DeleteFunc(l.early, func(message earlyMessage) bool { return message.from == p })
}
