package view

// An outage of doubtful length counts as short for a wait, which must not end early, and as long for an action's
// expiry, which must not come late. See journal/bugs/two-cold-starts-age-timers.md.

// Allowance is how much longer the outage may have been than it counts for a wait.
func (o Outage) Allowance() int64 { return max(o.moves(), 0) }

// Earliest is Corrected without the allowance of the next outage. It is not sure if the calendars have yet to show how long an outage since was.
func (c *Clock) Earliest(n Noted) (at int64, sure bool) {
	at = c.Corrected(n.At, n.Epoch)
	for _, outage := range c.Outages {
		if n.Epoch < outage.Before {
			return at - outage.Allowance(), !c.untimedSince(n.Epoch)
		}
	}
	return at, true
}

// Likeliest is Corrected without the caution of the next outage, which only keeps waits from ending early.
func (c *Clock) Likeliest(n Noted) int64 {
	at := c.Corrected(n.At, n.Epoch)
	for _, outage := range c.Outages {
		if n.Epoch < outage.Before {
			return at - outage.Caution()
		}
	}
	return at
}

// CameInThisRun reports whether a time from before an outage is the end of a wait, which came only after the last one.
func (c *Clock) CameInThisRun(n Noted) bool { return n.Run != 0 && n.Run == c.Since }

// HasOutageSince reports whether the Body has been down since an epoch in which it ran.
func (c *Clock) HasOutageSince(epoch uint64) bool { return 0 < epoch && epoch < c.Since }
