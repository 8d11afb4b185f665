package api

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// TroubleKind says what sort of attention a Trouble needs.
type TroubleKind = record.TroubleKind

// The kinds that each member works out for itself. The ledger names the others.
const (
	Copied            TroubleKind = "copy"        // two running hosts have one member's key
	OldImage          TroubleKind = "old-image"   // a member ran apart from an old disk image, and has stopped
	UnconfirmedMember TroubleKind = "unconfirmed" // a removed device let members in, and the owner has not said whose they are
	Disputed          TroubleKind = "disputed"    // the remote holder says that a disk or history at home is wrong
	Barred            TroubleKind = "barred"      // this host may not dial a member at any of its addresses
	NoMajority        TroubleKind = "no-majority" // this host cannot get work saved
	BadDisk           TroubleKind = "disk"        // this host's copy of the log is out of use
	Held              TroubleKind = "held"        // the Body was recovered, and awaits its release
	Outdated          TroubleKind = "outdated"    // a member's release is too old for the Body
	BadAddress        TroubleKind = "address"     // the Body's address does not serve, or would not after a move
	NotRunning        TroubleKind = "refused"     // no live member can run some components
)

// Trouble is one thing about a Body that its owner should see. Status, health, the metrics and
// the page all show the same list of them.
type Trouble struct {
	Kind TroubleKind `json:"kind"`
	// Component is empty if the Trouble is not of just one.
	Component string `json:"component,omitempty"`
	// Count is how many values, readings or components it concerns.
	Count uint64 `json:"count"`
	// Seq is the value that is stuck, or the first in doubt.
	Seq   uint64    `json:"seq,omitempty"`
	Since time.Time `json:"since,omitzero"`
	// Summary says what is wrong, in one line, and Advice what to do about it.
	Summary string `json:"summary"`
	Advice  string `json:"advice,omitempty"`
}

// Dismiss names the component whose failed values and losses the owner has seen, or none for all.
type Dismiss = record.Dismiss

// Dismissal lists what a Dismiss cleared.
type Dismissal struct {
	Dismissed []Trouble `json:"dismissed"`
}
