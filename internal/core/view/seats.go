package view

// Seats is the owner's choice for a home in which fewer than three members stay on. It is empty until one is made.
type Seats string

const (
	// OneSeat keeps the Body running at night, on one disk.
	OneSeat Seats = "one"
	// ThreeSeats keeps each value on two disks, and stops the Body while the sleepers are needed.
	ThreeSeats Seats = "three"
)

// StayOn counts the members that may hold and are no sleepers. A remote holder is among them.
func (v *View) StayOn() (count int) {
	for i := range v.Members {
		if m := &v.Members[i]; m.MayHold() && !m.Sleeper {
			count++
		}
	}
	return count
}

// KeepsOneSeat reports whether the owner's choice holds the Body to a single voter.
func (v *View) KeepsOneSeat() bool { return v.Settings.Holders == OneSeat && v.StayOn() < 3 }

// AwaitsStandby reports whether a lone holder that has rebooted waits for a member's replica.
func (v *View) AwaitsStandby(m *Member) bool {
	s := &v.Settings
	return !s.TrustReboots && !s.LaxRollCall && !m.Remote && (s.Holders != OneSeat || !m.Sleeper)
}

// NeedsChoice reports whether the Body would begin to seat or await a sleeper if that one joined, and the owner has
// not said that it may. To take on a remote holder is to say so.
func (v *View) NeedsChoice(sleeper *Member) bool {
	if v.Settings.Holders != "" || !sleeper.MayHold() || v.StayOn() == 0 || v.find(func(m *Member) bool { return m.Remote }) != nil {
		return false
	}
	switch v.Eligible() {
	case 1: // It would be the standby, or take the sole seat from a holder without storage.
		return sleeper.Stores() && (v.AwaitsStandby(sleeper) || v.Storers() == 0)
	case 2:
		return true
	}
	return false
}
