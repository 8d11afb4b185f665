package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A record that names blobs waits here until a majority of holders has synced them. The leader only
// reserves them and counts the answers: the bytes travel between the members, whoever leads.

// pending is a record that waits for its blobs, or behind one that does.
type pending struct {
	// order is shared by the records of one leader stream that must keep theirs. See msg.Order.
	order uint64
	// last is the number of a send's last value.
	last  uint64
	blobs []blob.ID
	// moot reports whether the verdict on the record no longer depends on its blobs. It may be nil.
	moot func() bool
	// ready is asked once the blobs are saved, and reports whether the record waits for nothing else. It may be nil.
	ready func() bool
	enter func()
}

// stepOrder is that of a runner's large steps.
const stepOrder = 1<<64 - 1

// reserver ends reservations.
type reserver struct {
	// unclaimed says since when no record has waited for each reservation.
	unclaimed map[uint64]time.Duration
}

// await calls a record's enter once it may go in the log.
func (link *streamServer) await(p pending) {
	if len(p.blobs) == 0 && p.ready == nil && !link.awaits(p.order) {
		p.enter()
		return
	}
	link.pending = append(link.pending, p)
	link.member.WakeAt(link.member.Now)
}

func (link *streamServer) awaits(order uint64) bool {
	return order != 0 && slices.ContainsFunc(link.pending, func(p pending) bool { return p.order == order })
}

// awaitSend takes a send that has been admitted, which is before its blobs travel so that a refusal costs no bulk.
func (link *streamServer) awaitSend(by *service.Caller, send record.Send, record []byte, operation uint64) {
	blobs := blob.AppendIDs(nil, send.Values)
	if len(blobs) == 0 && !link.awaits(send.Sender) {
		link.appendSend(by, send, record, operation)
		return
	}
	link.await(pending{
		order: send.Sender, last: send.Last(), blobs: blobs, enter: func() { link.appendSend(by, send, record, operation) },
		// Its values may come by another leader stream meanwhile.
		moot: func() bool {
			sender := link.leader.speculative.Sender(send.Sender)
			return sender == nil || send.Last() <= sender.Cursor
		},
	})
}

// lastPending is the last of a sender's values that wait, or 0.
func (link *streamServer) lastPending(sender uint64) (last uint64) {
	for _, p := range link.pending {
		if p.order == sender {
			last = max(last, p.last)
		}
	}
	return last
}

// pollBlobs lets in the records whose blobs are saved, and reserves for the others.
func (l *Leader) pollBlobs() {
	var entered []blob.ID
	for n := 0; n < len(l.servers); n++ { // a record may end its leader stream
		link := l.servers[n]
		var held []uint64
		for i := 0; i < len(link.pending) && !link.closed; i++ {
			p := link.pending[i]
			moot := p.moot != nil && p.moot()
			if !moot && !l.secure(link, p.blobs) || p.order != 0 && slices.Contains(held, p.order) || p.ready != nil && !p.ready() {
				held = append(held, p.order)
				continue
			}
			link.pending, i = slices.Delete(link.pending, i, i+1), i-1
			if p.enter(); !moot {
				entered = append(entered, p.blobs...)
			}
		}
	}
	if len(l.speculative.Reserved) > 0 {
		l.unreserve(entered)
	}
}

// secure reports whether a majority of holders has some blobs, and reserves any that are not yet.
func (l *Leader) secure(from *streamServer, blobs []blob.ID) bool {
	saved, missing := true, []blob.ID(nil)
	for _, id := range blobs {
		if number := l.speculative.Reservation(id); number == 0 {
			saved, missing = false, append(missing, id)
		} else {
			saved = saved && l.majorityHas(number)
		}
	}
	if len(missing) > 0 {
		l.decide(record.Command{Reserve: &record.Reserve{Maker: from.host.Member, Blobs: missing}}, func(record.Result) {
			l.admissionDue = 0
			if blind := l.saved.View.BlindHolder(); blind != nil && l.saved.View.DoesWithout(blind) {
				l.steward.Due = 0 // Its copy may have to be paused before it is sent these.
			}
		})
	}
	return saved
}

// majorityHas counts answers by replica, so that one from a disk which has been replaced counts for nothing.
func (l *Leader) majorityHas(reservation uint64) bool {
	return l.speculative.View.Holders.Majority(func(replicaID uint64) bool {
		return slices.ContainsFunc(l.servers, func(link *streamServer) bool {
			return link.holdings.ReplicaID == replicaID && link.holdings.Has(reservation)
		})
	})
}

// unreserve ends the reservations that have served. One that nobody claims is kept for a while,
// since its record is often offered again by another leader stream or another runner.
func (l *Leader) unreserve(entered []blob.ID) {
	claimed := map[blob.ID]bool{}
	for _, link := range l.servers {
		for _, p := range link.pending {
			for _, id := range p.blobs {
				claimed[id] = true
			}
		}
	}
	unclaimed, ended := map[uint64]time.Duration{}, []uint64(nil)
	for _, r := range l.speculative.Reserved {
		since, known := l.unclaimed[r.Number]
		if !known {
			since = l.member.Now
		}
		switch {
		case claimed[r.ID]:
		case slices.Contains(entered, r.ID) || l.member.Due(since+timing.BlobPatience):
			ended = append(ended, r.Number)
		default:
			unclaimed[r.Number] = since
		}
	}
	if l.unclaimed = unclaimed; len(ended) > 0 {
		l.decide(record.Command{Unreserve: ended}, nil)
	}
}

func (link *streamServer) takeHoldings(h msg.Holdings) {
	if link.holdings = h; link.leader.steward.AwaitsBlobs() {
		link.leader.steward.Due = 0
	}
}

// takeShipment takes a step that the runner's other steps may pass.
func (link *streamServer) takeShipment(epoch uint64, rec []byte) {
	l := link.leader
	link.fed = false
	p := pending{order: stepOrder, blobs: l.speculative.Unsaved(rec)}
	p.moot = func() bool { return epoch != l.running }
	p.enter = func() {
		if epoch != l.running {
			return
		}
		link.Put(msg.DownLanded, epoch, nil)
		saved := func(record.Result) {
			if l.admissionDue = 0; !link.closed {
				link.PutUints(msg.DownShipped, epoch, l.saved.Index)
			}
		}
		if !link.appendStep(rec, waiter{epoch: epoch, then: saved}) {
			link.hangUp()
		}
		l.awaited = true
	}
	link.await(p)
}

// pollStarved tells the followers that wait for a blob in vain once its value is no longer kept.
func (l *Leader) pollStarved() {
	l.starved = slices.DeleteFunc(l.starved, func(f *feed) bool {
		if f.closed || f.starvedAt == 0 || l.indexed != l.saved.Graph.Hash {
			return f.link.follows[f.id] != f || f.starvedAt == 0
		}
		if gone := l.expire(f.stream); gone >= f.starvedAt {
			f.link.PutUints(msg.DownGone, f.id, gone)
			f.starvedAt = 0
		}
		return f.starvedAt == 0
	})
}

func (l *Leader) takeStarved(f *feed, seq uint64) {
	if f != nil {
		if f.starvedAt = seq; !slices.Contains(l.starved, f) {
			l.starved = append(l.starved, f)
		}
	}
}
