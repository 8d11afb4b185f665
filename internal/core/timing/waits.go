package timing

import "time"

// The waits that follow a measured round trip.

// Turn is how long a holder lets others campaign first: so many that would like to lead more, and so many
// that only come before it. The first may notice the loss a trip later, and each needs a trip to be heard.
func Turn(keener, ahead int, trip time.Duration) time.Duration {
	if keener+ahead == 0 {
		return 0
	}
	return time.Duration(keener)*Reluctance + time.Duration(ahead)*Stagger + time.Duration(1+keener+ahead)*trip
}

// Campaign is how long one is given, for its pre-vote and its vote. Luck, from 0 to 1, parts two that clash.
func Campaign(backoff, trip time.Duration, luck float64) time.Duration {
	return backoff + 2*trip + time.Duration(luck*float64(backoff+trip))
}

// OpenWait is how long a member keeps its leader stream to a new leader that has yet to save its first entry.
func OpenWait(trip time.Duration) time.Duration { return KeeperWait + 2*trip }

// StreamWait is how long a plan waits for a member that is in touch but has no leader stream yet.
func StreamWait(trip time.Duration) time.Duration { return Slack + trip }

// Wedge is how long a leader whose links have broken goes without a commit before it resigns.
// A session that has come back needs a trip to greet, and one to catch up.
func Wedge(trip time.Duration) time.Duration { return WedgeTime + 2*trip }
