package timing

import "time"

// The waits that follow a measured round trip.

// Turn is how long a holder lets others campaign first: so many that would like to lead more, and so many
// that only come before it. The first may notice the loss a little later, and each needs a trip to be heard.
func Turn(keener, ahead int, trip time.Duration) time.Duration {
	if keener+ahead == 0 {
		return 0
	}
	return time.Duration(keener)*Reluctance + time.Duration(ahead)*Stagger + time.Duration(keener+ahead)*trip + trip/4
}

// Campaign is how long one is given: ample for its votes to travel, since a loss is announced, and more after each failure.
func Campaign(backoff, trip time.Duration) time.Duration { return backoff + 3*trip }

// RollCallWait is how long a rebooted holder that has enough answers waits for the rest, which would spare the Body an election.
// It allows for a dial, a greeting and a sync.
func RollCallWait(trip time.Duration) time.Duration { return DialBeat + Slack + 2*trip }

// FarDial is how long after its start a member may first hear a distant one: a wait for its dial, the three round trips of a session, and a greeting.
const FarDial = DialBeat + 4*FarTrip

// OpenWait is how long a member keeps its leader stream to a new leader that has yet to save its first entry.
func OpenWait(trip time.Duration) time.Duration { return KeeperWait + 2*trip }

// StreamWait is how long a plan waits for a member that is in touch but has no leader stream yet.
func StreamWait(trip time.Duration) time.Duration { return Slack + trip }

// TunnelWait is how long a plan waits for a member that only others hear. Its end of the link may notice a
// trip later, and the tunnel's opening and two greetings each cross two links.
func TunnelWait(trip time.Duration) time.Duration { return Slack + 4*trip }

// Outreach is how long a holder gives its tunnels to open before it yields to one that reaches more members.
func Outreach(trip time.Duration) time.Duration { return Slack + TunnelWait(trip) }

// Wedge is how long a leader whose links have broken goes without a commit before it resigns.
// A session that has come back needs a trip to greet, and one to catch up.
func Wedge(trip time.Duration) time.Duration { return WedgeTime + 2*trip }

// Rest is how long work flows after a plan before a needless change interrupts it: time for a value to cross several hosts.
func Rest(trip time.Duration) time.Duration {
	if trip < Stagger {
		return 0
	}
	return 8 * trip
}

// Minority is how long work is held without a majority in touch. A holder that is, a trip away, may be opening tunnels to the others.
func Minority(trip time.Duration) time.Duration { return MinorityPatience + 4*trip }
