package liveness

import "time"

// RoundTrip is that of the beats, which wait for no Body. It is 0 until it has been measured.
func (l *Link) RoundTrip() time.Duration { return l.roundTrip }
