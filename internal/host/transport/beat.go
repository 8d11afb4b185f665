package transport

import "time"

// The periods of heartbeats. A session skips a beat if it wrote within the last quarter of one.
const (
	beatEvery = 100 * time.Millisecond
	// A session that wrote busyWrites times in one beatEvery can pledge briskBeat at almost no cost.
	briskBeat  = 20 * time.Millisecond
	busyWrites = 10
	// A host with more than crowd sessions, which is more than one Body needs, keeps to sparseBeat.
	sparseBeat = 3 * beatEvery
	crowd      = 16
)

// rhythm is when a session writes. session.mu guards it.
type rhythm struct {
	// period is the time between heartbeats, and allowance is for this host's stalls.
	period, allowance time.Duration
	wroteAt           time.Duration
	// writes counts those since the period was last chosen.
	writes int
	// throttled is of this session, and congested of the host.
	throttled, congested bool
}

// wrote notes a write, and returns the beat that starts it.
func (r *rhythm) wrote(at time.Duration) Beat {
	beat := Beat{Quiet: at - r.wroteAt, Pledge: r.period + r.allowance, Throttled: r.throttled}
	if r.congested {
		beat.Pledge = mostTolerance
	}
	r.wroteAt = at
	r.writes++
	return beat
}

// due reports whether a round of the watcher calls for a heartbeat. A longer period always does, since
// the peer holds this host to the old one until it hears.
func (r *rhythm) due(round round) bool {
	before := r.period
	r.allowance, r.congested = round.allowance, round.congested
	if round.reaches(beatEvery) {
		switch {
		case round.crowded:
			r.period = sparseBeat
		case r.writes >= busyWrites:
			r.period = briskBeat
		default:
			r.period = beatEvery
		}
		r.writes = 0
	}
	quiet := round.at - r.wroteAt
	return r.period > before || quiet >= r.period || round.reaches(r.period) && quiet >= r.period/4
}

// beat writes a heartbeat, unless data is doing that job. It returns the period of the next.
func (s *session) beat(round round) time.Duration {
	s.mu.Lock()
	if s.throttled = s.socket.throttle.holds(); s.due(round) {
		s.opened()
	}
	period := s.period
	s.mu.Unlock()
	s.flush()
	return period
}
