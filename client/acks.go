package client

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Acknowledgements are a record in the log, so they come ackInterval apart, or ackBytes of one output.
const (
	ackInterval = time.Second
	ackBytes    = 32 << 10
)

// acks gathers the acknowledgements of all a client's receivers into one request. Client.mu guards it.
type acks struct {
	// at is when all that were owed last went.
	at      time.Time
	record  record.Acks
	offered []offeredAck
}

type offeredAck struct {
	receiver *Receiver
	seq      uint64
}

// offer takes the acknowledgement that a receiver owes, if it is due.
func (a *acks) offer(r *Receiver, now time.Time) {
	l := r.client.link
	if !l.usable() || !a.at.Equal(now) && now.Sub(a.at) < ackInterval && r.takenSinceAck < ackBytes {
		return
	}
	if now.Sub(a.at) >= ackInterval {
		a.at = now
	}
	r.acking, r.takenSinceAck = true, 0
	a.record, a.offered = a.record.Add(r.follow.Component, r.follow.Reader, r.acked), append(a.offered, offeredAck{r, r.acked})
	if len(a.record) > protocol.MaxBatchBytes/2 {
		a.send(l)
	}
}

// send follows the offers of one tick.
func (a *acks) send(l *link) {
	offered := a.offered
	if len(offered) == 0 {
		return
	}
	l.out.Bytes(protocol.KindAcks, l.await(func(reply protocol.Reply) {
		for i, o := range offered {
			if o.receiver.acking = false; reply.Err == nil && !slices.Contains(reply.Refused, i) {
				o.receiver.ackSaved = max(o.receiver.ackSaved, o.seq)
			}
		}
	}), a.record)
	a.record, a.offered = nil, nil
}
