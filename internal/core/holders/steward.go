// Package holders decides which members keep a replica of the log, and which of those vote.
//
// The leader gives a Steward the Facts of the moment, and gets back the next change to propose. The package has no
// clock, stream or replica, and appends nothing. It keeps these invariants:
//
//   - The voters are one, three or five, and two members that are alike never trade places.
//   - No change lowers the losses that the Body survives, unless the owner or a host has asked for it, or a sleeper or a barred member gives way.
//   - A member that stays on goes before a sleeper, and sleepers never make five holders.
//   - If the owner has chosen one seat, there is one voter while fewer than three members stay on.
//   - A blind holder that has a replica keeps it, with or without a seat, until it is removed or declines.
//   - A barred member has a replica only as a holder that no other could replace, or to take a retiring holder's place.
//   - A joint state cannot be taken back, so one begins only if both the old and the new voters can save at once.
//     It ends only when a majority of the new voters has the blobs.
//   - Whatever waits for time to pass lowers Steward.Due, so a Body at rest needs no timer.
//
// The caller makes one change at a time, and does not review again until that is saved. It calls Review before
// Next and Chasers, with the same View, and reviews again at Due or when the facts change.
package holders

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Steward remembers, for one term, what earlier reviews have found. Its zero value is ready to use.
type Steward struct {
	// Due is when the next review is needed, or timing.Never. The caller lowers it when the facts change.
	Due time.Duration
	fitness
	// rated has the last review's rating of each replica that could hold.
	rated []Replica
	// missed says since when each member that is not a sleeper has been out of touch.
	missed map[view.MemberID]time.Duration
	// standIns are the members that should have replicas, though they offer no storage or are barred.
	standIns, barred []view.MemberID
	tooSmall         msg.IDSet
	// outgrown is the member whose sealed copy has no room for the Body. That is unknown until knowsRoom is set.
	outgrown  view.MemberID
	knowsRoom bool
	// remote is the remote holder, if it keeps a replica whether or not it has a seat.
	remote view.MemberID
	// eligible counts the members that are worth waiting for, rather than make do with one holder.
	eligible int
	// shrinkAt is when an accepted shrink stops waiting for members that are not there, or 0.
	shrinkAt time.Duration
	// jointFrom is where the saved log stood when the present joint state was first seen there.
	jointFrom struct{ height, index uint64 }
}

// review is a Steward together with the facts of one moment.
type review struct {
	*Steward
	*Facts
}

// Review rates every replica, and decides which members should have one.
func (s *Steward) Review(f *Facts) {
	r := review{s, f}
	s.Due = timing.Never
	r.moveMark()
	r.noteAbsences()
	r.chooseStandIns()
	r.rateAll()
}

// outlasted reports whether something that began at since has gone on for so long. A new leader waits a moment in any case,
// since it may have been the one that was away.
func (r review) outlasted(since, patience time.Duration) bool {
	return r.passed(max(since+patience, r.OpenedAt+timing.RedialTime))
}

// passed has the holders reviewed at a moment, unless that has come.
func (r review) passed(moment time.Duration) bool {
	if r.Now < moment {
		r.Due = min(r.Due, moment)
	}
	return r.Now >= moment
}

func (r review) lookAgainSoon() { r.Due = min(r.Due, r.Now+timing.ReconfigInterval) }
