package history

import (
	"maps"
	"slices"
)

// Display describes a block for screens, whose values count up from 1. If Lossy, its keep may drop some.
type Display struct {
	Needs []string
	Lossy bool
}

// Sight is one value on one screen.
type Sight struct {
	Screen, Display string
	// Tenure rises with each move of the display.
	Tenure, Seq uint64
	Count       uint64
	// Again and Missed are what the screen said beside it.
	Again  bool
	Missed uint64
}

type screens struct {
	paired   map[string][]string
	displays map[string]*display
}

type display struct {
	Display
	// sights has those of each number, and latest the last number of each tenure.
	sights map[uint64][]Sight
	latest map[uint64]uint64
}

// Pairs records what a screen offers, before it is paired.
func (c *Checker) Pairs(screen string, offers ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claims.paired[screen] = offers
}

// Displays records a display, before it is deployed.
func (c *Checker) Displays(name string, d Display) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claims.displays[name] = &display{d, map[uint64][]Sight{}, map[uint64]uint64{}}
}

func covers(offers, needs []string) bool {
	return !slices.ContainsFunc(needs, func(need string) bool { return !slices.Contains(offers, need) })
}

// Saw records a sight. Those of one screen come in order, and before it confirms them.
func (c *Checker) Saw(s Sight) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	d := c.claims.displays[s.Display]
	before := s.Seq - 1 - s.Missed
	switch latest, begun := d.latest[s.Tenure]; {
	case !covers(c.claims.paired[s.Screen], d.Needs):
		c.violate(Needs, "%s, which needs %v, showed on %s, which offers %v", s.Display, d.Needs, s.Screen, c.claims.paired[s.Screen])
	case s.Count != s.Seq:
		c.violate(WrongResult, "%s showed %d as number %d of %s", s.Screen, s.Count, s.Seq, s.Display)
	case begun && before != latest:
		c.violate(Sequence, "%s showed number %d of %s after %d, and said that it missed %d", s.Screen, s.Seq, s.Display, latest, s.Missed)
	case before > 0 && d.sights[before] == nil || s.Missed > 0 && !d.Lossy:
		c.violate(Missing, "%s showed number %d of %s, but no screen had shown those before it", s.Screen, s.Seq, s.Display)
	}
	for _, other := range d.sights[s.Seq] {
		if other.Tenure < s.Tenure && !s.Again || other.Tenure > s.Tenure && !other.Again {
			c.violate(Repeated, "%s and %s both showed number %d of %s, and the later did not say so", other.Screen, s.Screen, s.Seq, s.Display)
		}
	}
	d.sights[s.Seq], d.latest[s.Tenure] = append(d.sights[s.Seq], s), s.Seq
}

// Shown returns the highest number of a display that any screen has shown, and how many showed more than once.
func (c *Checker) Shown(name string) (highest uint64, repeats int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for seq, sights := range c.claims.displays[name].sights {
		highest, repeats = max(highest, seq), repeats+min(1, len(sights)-1)
	}
	return highest, repeats
}

// placedDisplays lets a display be on a host without its needs only as a relay, for a screen that has them.
func (c *Checker) placedDisplays(claim *Claim) {
	for _, name := range slices.Sorted(maps.Keys(c.claims.displays)) {
		needs, host := c.claims.displays[name].Needs, claim.Placement[name]
		fits := slices.ContainsFunc(slices.Collect(maps.Values(c.claims.paired)), func(offers []string) bool { return covers(offers, needs) })
		if relayed := fits && slices.Contains(claim.Relays, name); host != "" && !c.able(host, needs) && !relayed {
			c.violate(Needs, "epoch %d puts %s, which needs %v, on %s, and no screen stands for that", claim.Epoch, name, needs, host)
		} else if _, refused := claim.Refused[name]; refused {
			c.refusal(claim, name, needs)
		}
	}
}
