package broker

import "time"

// The limits that docs/broker.md states.
const (
	maxSessions = 20_000
	// The subscriptions of one session, and of all, may take so much memory. See routeBytes.
	maxSessionRouteBytes = 8 << 20
	maxRouteBytes        = 64 << 20
	// The broker may fill 1/brokerShare of the Body's limit, and one session's queue 1/queueShare.
	brokerShare = 2
	queueShare  = 16
	// passingBytes may wait for a client even when room is short, so that those who keep up are not stopped.
	passingBytes = 256 << 10
	// spareBytes may still be retained in a full Body, so that a backlog elsewhere does not silence a new sensor.
	spareBytes = 1 << 20
	// leastPartBytes is a session's own part in even the smallest Body.
	leastPartBytes = 1 << 20
	// In a full Body, queues may still grow by reservedParts, so that a dead device overflows before it stops its topics.
	// If it is a disk that is full, they grow by no more than fullDiskBytes.
	reservedParts = 2
	fullDiskBytes = 16 << 20
	// A subscriber counts as reading for readerPatience after it last took something from its queue.
	readerPatience = 30 * time.Second
	// backlogAge is the age from which a program's value counts as part of a backlog.
	backlogAge = time.Second
	// chunkSlack allows for the values that a backlog on the move still counts twice, since the Body lets go of them in chunks.
	chunkSlack = 2 << 20
	// floodBytes within a second make a client's messages a flood.
	floodBytes = 32 << 10
	// yieldPatience is how long a new connection waits for the last words of its client's earlier one.
	yieldPatience = time.Second
	// A session that was lost with its host gathers messages for strandedSeconds. Its client then has
	// resubscribePatience for its first SUBSCRIBE, and resubscribeGap for each further old filter.
	strandedSeconds     = 60
	resubscribePatience = 30 * time.Second
	resubscribeGap      = 2 * time.Second
	// staleAge is the age up to which such a client gets what it would have missed by MQTT's own rules.
	staleAge = ListenerGrace + strandedSeconds*time.Second
	// noticeTime is how much sooner than the broker a device may find that its host is lost.
	noticeTime = 2 * time.Second
	// ListenerGrace is how long a listener may be out of reach before its connections count as lost.
	ListenerGrace = 5 * time.Second
	// That time is stored each absenceGap, so an election loses no more of it.
	absenceGap = ListenerGrace / 10
	// reportGap is the least time between two reports about one session.
	reportGap = 5 * time.Second
	// Aftermath is how long after the loss of a host the broker goes on reporting what its clients may have missed.
	Aftermath = staleAge + reportGap
)

// The bounds on one step, which keep the leader's loop free for other work.
const (
	// stepEffort is about the bytes that a step reads and writes for events, and again for sessions that are behind.
	stepEffort = 256 << 10
	// fewEventBytes are about sixteen small messages.
	fewEventBytes = 1280
	// keyEffort is what reading or writing a key costs beyond its bytes.
	keyEffort = 128
	// A batch takes no more deliveries once its large messages come to batchLargeBytes.
	batchLargeBytes = 8 << 20
	// A step gives inputs no more once it has given them stepFedBytes.
	stepFedBytes = 4 << 20
	// Each part of it makes about stepFeeds at most, so that a runner can keep up. See journal/bugs/two-inputs-take-much-memory.md.
	// Within those, it makes about stepTurns.
	stepFeeds, stepTurns = 128, 2048
	// Acknowledgements wait for another event's commit for lingerTime, or until there are lingerEvents.
	lingerTime   = 500 * time.Millisecond
	lingerEvents = 256
	// settleTime is how long the news that QoS 0 deliveries have gone out waits for another commit.
	settleTime = 250 * time.Millisecond
	// maxSifted is the longest queue that is searched at once for what belongs to a group.
	maxSifted = 4096
	// reclaimGap and sweepGap are the times between two looks at borrowed room, and two searches for expired messages.
	reclaimGap = 250 * time.Millisecond
	sweepGap   = time.Minute
	// timerGap is the least time between two searches for timers that are due.
	timerGap = 100 * time.Millisecond
)
