package broker

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// The limits that docs/broker.md states.
const (
	maxSessions = 20_000
	// The subscriptions of one session, and of all, may take so much memory. See routeBytes.
	maxSessionRouteBytes = 8 << 20
	maxRouteBytes        = 64 << 20
	// A session may have so many deliveries unacknowledged, and gets no more once they weigh so much.
	maxInFlight      = 1024
	maxInFlightBytes = 1 << 20
	// The broker may fill 1/brokerShare of the Body's limit, and one session's queue 1/queueShare.
	brokerShare = 2
	queueShare  = 16
	// passingBytes may wait for a client even when room is short, so that those who keep up are not stopped.
	passingBytes = 256 << 10
	// spareBytes may still be retained in a full Body, so that a backlog elsewhere does not silence a new sensor.
	spareBytes = 1 << 20
	// ListenerGrace is how long a listener may be out of reach before its connections count as lost.
	ListenerGrace = 5 * time.Second
	// reportGap is the least time between two reports about one session.
	reportGap = 5 * time.Second
)

// The bounds on one step, which keep the leader's loop free for other work.
const (
	// stepEffort is about the bytes that a step reads and writes for events, and again for sessions that are behind.
	stepEffort = 256 << 10
	// keyEffort is what reading or writing a key costs beyond its bytes.
	keyEffort = 128
	// A batch takes no more deliveries once its large messages come to batchLargeBytes.
	batchLargeBytes = 8 << 20
	// A step gives inputs no more once it has given them stepFedBytes.
	stepFedBytes = 4 << 20
	// Acknowledgements wait for another event's commit for lingerTime, or until there are lingerEvents.
	lingerTime   = 50 * time.Millisecond
	lingerEvents = 256
	// timerGap is the least time between two searches for timers that are due.
	timerGap = 100 * time.Millisecond
)

// limit is what the owner and the hosts allow the Body to store. It leaves out the room on their disks, since
// acknowledged messages are dropped by this limit, and a passing fault must not do that.
func (b *Broker) limit() int64 {
	v := b.facts.View
	limit := cmp.Or(v.Settings.LimitBytes, view.DefaultLimitBytes)
	if member := v.LeastShare(); member != nil {
		return min(limit, member.DiskShare)
	}
	return limit
}

// overShare reports whether the broker stores all that it may.
func (b *Broker) overShare() bool { return b.store.bytes >= b.limit()/brokerShare }

// mayRetainMore reports whether the retained messages may grow.
func (b *Broker) mayRetainMore() bool {
	return !b.overShare() && (!b.facts.Full || b.store.bytes < b.level+spareBytes)
}

// behind reports whether more waits for a session than is only passing through.
func (s *session) behind() bool { return s.waiting.weight >= passingBytes }
