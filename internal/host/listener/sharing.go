package listener

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A reset discards all the bytes on a link. So a delivery that expires shares the link with others only once that has
// been seen to work since they came. See journal/bugs/recall-harms-other-messages.md.

// watchedBytes is the most that shares a write with such a delivery. A link takes about that much without waiting for an answer.
const watchedBytes = 16 << 10

// signOfLife finds out which of the orders that wait have seen the link work.
type signOfLife struct {
	// At the last look, so many bytes were acknowledged, and the first so many orders were waiting.
	acknowledged int64
	waiting      int
	// proven counts the first orders that have waited through an acknowledgement.
	proven int
}

func (s *signOfLife) look(acknowledged int64, waiting int) {
	if acknowledged > s.acknowledged {
		s.proven = s.waiting
	}
	s.acknowledged, s.waiting = acknowledged, waiting
}

// remove follows the loss of so many orders from a position on.
func (s *signOfLife) remove(at, count int) {
	s.waiting -= max(0, min(count, s.waiting-at))
	s.proven -= max(0, min(count, s.proven-at))
}

// linkState is what is known of a client's link.
type linkState struct {
	acknowledged int64
	// idle is set if the client's machine has all that was written. If not, hasRoom says whether the kernel has sent it all.
	idle, hasRoom bool
	roundTrip     time.Duration
	// watching is set while a delivery that expires is on the link, and ended once no other could be watched.
	watching, ended bool
}

// takes counts the first orders that may be written now, of which the first so many are proven.
func (l linkState) takes(orders []brokerlink.Order, proven int, now time.Duration) int {
	first := slices.IndexFunc(orders, expires)
	switch {
	case first < 0:
		first = len(orders)
	case l.ended:
	case first < proven && l.isInTimeFor(orders[first].Due-now):
		if count := sharesAWrite(orders[:proven]); count > first {
			return count
		}
	case first == 0 && l.idle:
		return sharesAWrite(orders[:aheadOfLasting(orders)])
	}
	switch {
	case !l.watching:
		return first
	case l.hasRoom:
		return min(first, proven)
	}
	return 0
}

// isInTimeFor reports whether a delivery with so long left would arrive behind the bytes on the link. Those can double the round trip.
func (l linkState) isInTimeFor(left time.Duration) bool {
	return l.idle || l.hasRoom && 2*l.roundTrip+timing.ResendMargin < left
}

// aheadOfLasting counts the orders before the first delivery that does not expire.
func aheadOfLasting(orders []brokerlink.Order) int {
	if i := slices.IndexFunc(orders, func(o brokerlink.Order) bool { return o.Kind == brokerlink.Deliver && !expires(o) }); i >= 0 {
		return i
	}
	return len(orders)
}

// sharesAWrite counts the first orders that fit in a watched write. It leaves out the last deliveries if they do not expire, since a reset would put them in doubt.
func sharesAWrite(orders []brokerlink.Order) (count int) {
	bytes := 0
	for i, order := range orders {
		if bytes += brokerlink.Weight(len(order.Message)); i > 0 && bytes > watchedBytes {
			break
		}
		if expires(order) || count == i && count > 0 && order.Kind != brokerlink.Deliver {
			count = i + 1
		}
	}
	return count
}
