package liveness

import (
	"math/bits"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Beat starts every write to the stream, and travels alone as a datagram.
type Beat struct {
	// Sent is by the sender's clock. Echo is the newest Sent that it has had, plus the time since, or 0.
	Sent, Echo time.Duration
	// Streamed is when it last wrote to the stream. No two writes share one.
	Streamed time.Duration
	// Pledge and Slack are as in Detector.
	Pledge, Slack time.Duration
	// Debt is what it has learnt of the link, unless it is still Learning.
	Debt     time.Duration
	Learning bool
	// Asks wants an answer, and Hears says that the receiver's datagrams get through.
	Asks, Hears bool
	// Stopped says that the sender has just come out of a stall of its own.
	Stopped bool
	// Misses says that the receiver's stream stands still.
	Misses bool
	// Keen is as in Detector.
	Keen bool
}

// Link is one host's end of the link to another. Its owner calls Poll at Next, which any other call may move.
//
// Work is the probe: a write that follows a quiet spell asks for an answer, and a link that is kept
// busy pledges to stay so. With nothing outstanding it beats once a second.
type Link struct {
	// Self is for the owner to keep up to date.
	Self Self

	detector Detector
	inquiry
	voice
	halts
	// newest is the peer's last beat, which came at newestAt.
	newest   Beat
	newestAt time.Duration
	// roundTrip is smoothed, and 0 until it has been measured. It last rose at raisedAt.
	roundTrip, raisedAt time.Duration
	// datagramAt is when the last came, or 0.
	datagramAt time.Duration
	// streamed is the Streamed of the last write to arrive. The stream has been behind the datagrams,
	// and standing still, since stuckAt, or is not if that is 0.
	streamed, stuckAt time.Duration
	// refillAt is when it may next ask for full packets, and returnedAt when the peer last ended an absence.
	refillAt, returnedAt time.Duration
	// missedAt is when a silence last outlasted its first probe, or the stream fell far behind the datagrams, as on a link that loses packets.
	missedAt time.Duration
	// blackouts counts up for each long silence that no witness could vouch through, and down for the others.
	blackouts int
	// blameless is the detector as it was until blamedAt, when the link was charged with a silence that may have been a pause.
	blameless Detector
	blamedAt  time.Duration
	// known is set once there has been a session, and mistaken if the last was given up on needlessly.
	known, mistaken bool
}

// voice is what decides when a link next says something.
type voice struct {
	// spokeAt is the time of the last write or datagram, which made pledged.
	spokeAt, pledged time.Duration
	wroteAt, beatAt  time.Duration
	// answerAt is when the peer must have its answer, and urgent says that it must be a datagram.
	answerAt time.Duration
	urgent   bool
	// worked has a bit for each recent tick with work in it, the lowest being workedAt's.
	worked   uint16
	workedAt time.Duration
	hears    bool
}

const (
	tick = timing.BriskBeat / 2
	// A link is busy if so many of the last sixteen ticks had work, and rapid if nearly all had.
	busyTicks, rapidTicks = 6, 15
)

// Open begins a session. If it is over the same link as the last, that is trusted as far as it was,
// even if the peer has restarted.
func (l *Link) Open(now time.Duration, sameLink bool) {
	was := *l
	*l = Link{Self: was.Self, known: true, voice: voice{spokeAt: now, pledged: timing.IdleBeat, answerAt: now, urgent: true}}
	l.detector.unproven = timing.Probation
	if sameLink && was.known {
		if !was.gaveUp { // the peer did, so what came late had probably waited for this host
			was.acquit(now)
		}
		l.detector, l.roundTrip, l.blackouts = was.detector, was.roundTrip, was.blackouts
		if was.gaveUp && now-was.detector.heard < absence { // it was there all along
			l.mistaken = true
			l.blame(now)
			l.detector.charge(now - was.detector.heard)
		}
	}
	// The peer may open its end a round trip later, and has pledged nothing yet.
	l.detector.Pledge, l.detector.Slack, l.detector.Answer = timing.IdleBeat, 0, timing.IdleBeat
	l.detector.Keen = false
	l.detector.Listen(now)
}

// Heard is when the peer last was.
func (l *Link) Heard() time.Duration { return l.detector.heard }

// Patience is how late the peer may well be. If the stalls are its own radio's, all its links share
// them, and the witnesses add nothing.
func (l *Link) Patience() time.Duration {
	if l.blackouts > 1 && l.detector.onRadio() {
		return 2 * l.detector.Patience()
	}
	return l.detector.Patience()
}

// Reaches reports whether datagrams get to the peer.
func (l *Link) Reaches() bool { return l.newest.Hears }

// Busy reports whether work is flowing to the peer.
func (l *Link) Busy(now time.Duration) bool { return bits.OnesCount16(l.recentWork(now)) >= busyTicks }

func (l *Link) recentWork(now time.Duration) uint16 { return l.worked << (now/tick - l.workedAt/tick) }

// Write returns the beat that starts a write to the stream, which may carry work or nothing else.
func (l *Link) Write(now time.Duration, work bool) Beat {
	if work {
		l.worked, l.workedAt = l.recentWork(now)|1, now
		// The last word of an exchange gets no answer, and making one up would wake both hosts again.
		if now-l.detector.heard > timing.BriskBeat {
			l.detector.Ask(now)
		}
	}
	if l.wroteAt = max(now, l.wroteAt+1); !l.urgent {
		l.answerAt = timing.Never
	}
	return l.speak(now)
}

// Datagram returns the beat for one.
func (l *Link) Datagram(now time.Duration) Beat {
	l.beatAt, l.answerAt, l.urgent = now, timing.Never, false
	return l.speak(now)
}

func (l *Link) speak(now time.Duration) Beat {
	l.spokeAt, l.pledged = now, l.period(now)
	beat := Beat{
		Sent: now, Streamed: l.wroteAt, Pledge: l.pledged, Slack: l.Self.Slack(),
		Debt: l.detector.debt, Learning: l.detector.unproven > 0 && !l.Self.thronged(), Asks: l.detector.awaiting, Hears: l.hears, Stopped: l.Self.justStopped(now),
	}
	beat.Misses, beat.Keen = now >= l.standstill(), l.keen(now)
	if l.blamed(now) { // the peer could not take it back
		beat.Debt = l.blameless.debt
	}
	if l.newestAt != 0 {
		beat.Echo = l.newest.Sent + now - l.newestAt
	}
	return beat
}

// keen reports whether this host is, and both ends have found the link to be flawless.
func (l *Link) keen(now time.Duration) bool {
	if l.missedAt != 0 && now-l.missedAt < memory {
		return false
	}
	return l.Self.keen() && l.detector.unproven == 0 && !l.newest.Learning && max(l.detector.debt, l.newest.Debt) <= mostCharge
}

func (l *Link) period(now time.Duration) time.Duration {
	switch {
	case bits.OnesCount16(l.recentWork(now)) >= rapidTicks && l.keen(now):
		return timing.RapidBeat
	case l.Busy(now) && !l.Self.crowded():
		return timing.BriskBeat
	case l.newest.Learning && !l.Self.crowded():
		return timing.LearningBeat
	case l.Self.thronged() && !l.Busy(now):
		return timing.IdleBeat
	// Stalls and distance use up the time that promise 4 leaves, so a long beat cannot be afforded too.
	case l.Busy(now) || l.Self.Slack() > timing.RadioMargin || l.roundTrip > timing.StrainedBeat:
		return timing.StrainedBeat
	}
	return timing.IdleBeat
}

// beatDue is when the next datagram is. Even a busy link sends one a second, to keep their way open.
func (l *Link) beatDue() time.Duration {
	pledged := l.Self.After(l.spokeAt+l.pledged-min(l.pledged, timing.LearningBeat), min(l.pledged, timing.LearningBeat))
	switch l.pledged {
	case timing.RapidBeat:
		pledged = l.spokeAt + l.pledged
	case timing.BriskBeat:
		pledged = l.Self.After(l.spokeAt+l.pledged-tick, tick)
	}
	return min(l.answerAt, pledged, l.Self.After(l.beatAt, timing.IdleBeat))
}

// Progress notes that bytes of the stream have come, in the midst of a write.
func (l *Link) Progress(at time.Duration) {
	if at > l.flowedAt {
		l.flow(at)
	}
	if l.stuckAt = 0; at > l.detector.heard {
		l.hear(at, 0)
	}
}

// Arrive takes a beat.
func (l *Link) Arrive(now time.Duration, beat Beat, datagram bool) {
	// A lost packet says little if the first probe made up for it.
	late := l.detector.Overdue(now) - l.detector.Slack - l.detector.least()/4 - l.roundTrip
	if datagram {
		l.datagramAt, l.hears = now, true
	} else {
		l.flow(now)
		l.streamed, l.stuckAt = max(l.streamed, beat.Streamed), 0
	}
	if beat.Streamed > l.streamed && l.stuckAt == 0 {
		l.stuckAt, l.haltedAt = now, min(now, l.haltBegan())
	}
	if beat.Asks && datagram {
		l.answerAt, l.urgent = now, true
	} else if beat.Asks {
		l.answerAt = min(l.answerAt, now+timing.AnswerDelay)
	}
	if beat.Sent >= l.newest.Sent {
		if l.newestAt != 0 { // by how much its way took longer than that of the one before
			late = max(late, min(now-l.newestAt-(beat.Sent-l.newest.Sent), now-l.detector.heard))
		}
		l.adopt(now, beat, datagram)
	}
	l.hear(now, late)
}

func (l *Link) adopt(now time.Duration, beat Beat, datagram bool) {
	if beat.Echo != 0 {
		l.measure(now, beat.Echo, datagram || l.streamOnly())
	}
	if l.roundTrip != 0 {
		l.detector.Answer = l.roundTrip + l.roundTrip/4 + timing.AnswerDelay
	}
	if beat.Stopped && l.mistaken { // the peer answers for that
		l.acquit(now)
		l.mistaken = false
	}
	// A young link takes the word of the other direction. So a host that has restarted has nothing to learn.
	if l.detector.watched < memory {
		l.detector.debt = max(l.detector.debt, min(beat.Debt, mostDebt))
	}
	if l.detector.unproven > 0 && !beat.Learning && l.newestAt == 0 {
		l.detector.unproven, l.detector.watched = 0, memory
	}
	l.newest, l.newestAt = beat, now
	l.detector.Pledge, l.detector.Slack, l.detector.Keen = min(beat.Pledge, timing.IdleBeat), beat.Slack, beat.Keen
	if l.streamOnly() {
		l.detector.Slack += timing.ResendMargin
	}
}

// measure takes a round trip that began at since. A write may have queued behind bulk, and so can
// only lower the estimate, unless there is nothing more direct.
func (l *Link) measure(now, since time.Duration, direct bool) {
	switch trip := max(now-since, 1); {
	case l.roundTrip == 0:
		l.roundTrip = min(trip, timing.FarTrip)
	case trip < l.roundTrip:
		l.roundTrip -= (l.roundTrip - trip) / 2
	// So long a trip is likelier a stall or a pause than distance. Every beat that waited it out
	// tells of it, so only one that began after the last rise counts.
	case trip > timing.FarTrip && since < l.raisedAt:
	case direct:
		l.roundTrip, l.raisedAt = l.roundTrip+min(trip-l.roundTrip, l.roundTrip+harmless)/4, now
	}
}

func (l *Link) hear(now, late time.Duration) {
	// After a long pause, this host cannot tell how much more of it came before Poll was due.
	paused := max(l.detector.excused, now-max(l.expected, l.detector.heard))
	if paused > absence/5 {
		late = 0
	}
	if late > timing.Margin {
		l.blame(now)
	}
	if late -= max(l.Self.stall, paused); late >= absence {
		l.returnedAt = now
	}
	if l.probes > 1 {
		l.missedAt = now
	}
	l.heardAgain()
	l.detector.hear(now, late)
}

func (l *Link) blamed(now time.Duration) bool {
	return l.blamedAt != 0 && now-l.blamedAt < timing.IdleBeat
}

// blame comes before a large charge.
func (l *Link) blame(now time.Duration) {
	if !l.blamed(now) {
		l.blameless, l.blamedAt = l.detector, now
	}
}

// acquit takes back what the link has just been charged.
func (l *Link) acquit(now time.Duration) {
	if d := &l.detector; l.blamed(now) {
		d.debt, d.worst, d.unproven, l.blamedAt = l.blameless.debt, l.blameless.worst, l.blameless.unproven, 0
	}
}

func (l *Link) streamOnly() bool {
	return l.datagramAt == 0 || l.detector.heard-l.datagramAt > 3*timing.IdleBeat
}
