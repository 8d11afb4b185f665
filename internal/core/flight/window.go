// Package flight decides how much bulk a sender may have unanswered: enough to keep a path busy,
// and too little to build a queue on it for heartbeats, plans and small values to wait in.
//
// The caller records each message, takes the answers in order, and sends nothing while the Window is full.
package flight

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// Narrowest is the size of a new window, and of one on a path that is full.
	Narrowest = 2
	// A window is best filled by this many messages, so that answers keep coming.
	shares = 8
	// One round of answers that are a little late may be jitter, and narrows the window by only 1/jitterShare.
	jitterShare = 8
	// A path that has been idle for rest, beyond its own delay, is timed afresh, up to what distance can explain.
	rest = 50 * time.Millisecond
	// A delay that narrowing has not cured after lasting is the path's own, within the same limit.
	lasting = 3 * time.Second
)

// Limits fit a Window to its use.
type Limits struct {
	// A window doubles with each round trip up to Widest units.
	Widest int
	// An answer is late if it takes more than twice the quickest and Queue.
	Queue time.Duration
}

// Window follows the messages on one path, which are answered in order. Its zero value is ready.
type Window struct {
	unanswered []message
	flying     int
	// extra is the size past Narrowest.
	extra    float64
	quickest time.Duration
	// lateSince is when answers began to be late, or 0 if the last was not.
	lateSince time.Duration
	// wideAt is when an answer last found more than Narrowest units on their way.
	wideAt time.Duration
	// rested is set until the first answer after a rest.
	rested bool
	// answeredAt is when the last answer came, and resumedAt when one last ended a sudden silence.
	answeredAt, resumedAt time.Duration
}

type message struct {
	sentAt time.Duration
	units  int
}

// Sized returns a Window that starts with so many units.
func Sized(units int) Window { return Window{extra: float64(max(units-Narrowest, 0))} }

// Size returns how many units may be unanswered.
func (w *Window) Size() int { return Narrowest + int(w.extra) }

// Share returns how many units a message should have at most.
func (w *Window) Share() int { return max(w.Size()/shares, 1) }

// Full reports whether the next message must wait for an answer.
func (w *Window) Full() bool { return w.flying >= w.Size() }

// Sent records a message.
func (w *Window) Sent(now time.Duration, units int) {
	// A path can grow longer, and every answer would then pass for late. The first after a rest has no queue of ours before it.
	if w.flying == 0 && w.lateSince == 0 && w.quickest != 0 && now-w.answeredAt > 2*w.quickest+rest {
		w.rested = true
	}
	w.unanswered, w.flying = append(w.unanswered, message{now, units}), w.flying+units
}

// Refused takes word that the oldest message waited too long at the other end to be served.
func (w *Window) Refused() {
	if len(w.unanswered) > 0 {
		w.flying, w.unanswered = w.flying-w.unanswered[0].units, w.unanswered[1:]
		w.extra = min(w.extra, float64(w.flying))
	}
}

// Answered takes the answer to the oldest message.
func (w *Window) Answered(now time.Duration, limits Limits) {
	if len(w.unanswered) == 0 {
		return
	}
	oldest := w.unanswered[0]
	took, units := now-oldest.sentAt, float64(oldest.units)
	if w.flying > Narrowest {
		w.wideAt = now
	}
	if w.rested || w.lateSince != 0 && now-max(w.lateSince, w.wideAt) >= lasting && took <= timing.FarTrip {
		// The delay may be others' queue, to which this window then adds only its own Queue.
		w.quickest, w.rested = max(w.quickest, min(took, timing.FarTrip)/2), false
	}
	w.quickest = min(cmp.Or(w.quickest, took), took)
	allowed, wasTimely := 2*w.quickest+limits.Queue, w.lateSince == 0
	switch {
	case took <= allowed:
		if w.lateSince = 0; 2*w.flying >= w.Size() {
			w.extra = min(w.extra+units, float64(limits.Widest-Narrowest))
		}
	case now-w.resumedAt <= allowed:
		// A queue drains at the path's pace. Answers that follow a silence in a burst only waited out a stall.
	default:
		if w.lateSince = cmp.Or(w.lateSince, now); took <= 2*allowed && oldest.sentAt < w.lateSince {
			units /= jitterShare
		} else {
			w.extra = min(w.extra, float64(w.flying)) // the rest was never tried
		}
		w.extra = max(w.extra-units, 0)
	}
	if wasTimely && now-max(oldest.sentAt, w.answeredAt) > allowed {
		w.resumedAt = now
	}
	w.unanswered, w.flying, w.answeredAt = w.unanswered[1:], w.flying-oldest.units, now
}
