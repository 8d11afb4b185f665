package body

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// owner is the Member as its replica sees it.
type owner struct{ *Member }

func (o owner) Now() time.Duration { return o.env.Now() }

func (o owner) Voted(granted bool) { o.voted(granted) }

func (o owner) Go(work, then func()) { o.env.Go(work, then) }

func (o owner) Post(f func()) {
	o.env.Post(func() {
		if !o.stopped {
			f()
		}
	})
}

func (o owner) Reaches(seat uint64) bool {
	p := o.inSeat(seat)
	return p != nil && p.greeting.Started
}

func (o owner) Message(size int) []byte { return o.message(kindReplica, size) }

func (o owner) SendTo(seat uint64, message []byte, bulk bool) {
	lane := wire.Ordinary
	if bulk {
		lane = wire.Pages
	}
	if p := o.inSeat(seat); p != nil {
		o.send(p, message, lane)
	}
}

func (o owner) Applied(term uint64, result ledger.Result, rejection *ledger.Rejection) {
	if rejection != nil {
		o.env.Log("the log holds a rejected record", "reason", rejection.Reason)
	}
	if l := o.leader; l != nil && l.term == term {
		l.applied(result, rejection)
	}
}
