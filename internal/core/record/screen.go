package record

// ScreensVersion is the first in which a browser can be a screen.
const ScreensVersion = 6

// BurstsSince is the first version in which a display keeps a burst for its screen, and what it drops is listed.
const BurstsSince = 7

// MostShown is how many values of one display a screen may have without having confirmed them.
const MostShown = 16

// ScreenMove gives a display to a screen's session, or to none if that is 0. Only the leader makes it.
type ScreenMove struct {
	// Flow is the ID of the display's outbox.
	Flow    uint64 `json:"flow" since:"6"`
	Session uint64 `json:"session,omitempty" since:"6"`
	// Awaited has the display keep values beyond its count for that session, or for the next. See Metadata.AwaitsScreen.
	Awaited bool `json:"awaited,omitempty" since:"7"`
}

// Shown says that a screen has shown the values of its Tenure up to Seq. Its Result has the Showing as that leaves it.
type Shown struct {
	Tenure uint64 `json:"tenure" since:"6"`
	Seq    uint64 `json:"seq" since:"6"`
	// Missed counts those since its last Seq that it was not given, since they were no longer kept.
	Missed uint64 `json:"missed,omitempty" since:"7"`
}

// Showing is where a display stands with screens.
type Showing struct {
	Flow uint64 `json:"flow" since:"6"`
	// Tenure is one unbroken stay on the Session. It is never used again.
	Session uint64 `json:"session,omitempty" since:"6"`
	Tenure  uint64 `json:"tenure,omitempty" since:"6"`
	// The screen has confirmed the values up to Shown, or others had taken them before it came. The display's
	// keep has dropped those up to Dropped, and it may show those up to Through.
	Shown   uint64 `json:"shown,omitempty" since:"6"`
	Dropped uint64 `json:"dropped,omitempty" since:"6"`
	Through uint64 `json:"through,omitempty" since:"6"`
	// Again is the last value that an earlier tenure may have shown without confirming it.
	Again uint64 `json:"again,omitempty" since:"6"`
}
