// Package flight decides how much bulk a sender may have unanswered: enough to keep a path busy,
// and too little to build a queue on it for heartbeats, plans and small values to wait in.
package flight

import (
	"cmp"
	"time"
)

const (
	// Narrowest is the size of a new window, and of one on a path that is full.
	Narrowest = 2
	// Past Limits.Brisk a window is a risk, for a link that slows suddenly must still carry all of it.
	// So it takes growthTime to gain its own size again, and loses the gain when it rests.
	growthTime = 250 * time.Millisecond
	// Nor does it grow past a unit for each unitTime of the quickest answer: a short path needs no more.
	unitTime = 50 * time.Microsecond
	// One round of answers that are a little late may be jitter, and narrows the window by only 1/jitterShare.
	jitterShare = 8
)

// Limits fit a Window to its use.
type Limits struct {
	// A window doubles with each round trip up to Brisk units, and never passes Widest.
	Brisk, Widest int
	// An answer is late if it takes more than twice the quickest and Queue.
	Queue time.Duration
}

// Window follows the messages on one path, which are answered in order. Its zero value is ready.
type Window struct {
	unanswered []message
	flying     int
	// extra is the size past Narrowest.
	extra float64
	// heard is the time of the last answer, or of the first message after a pause.
	heard, quickest time.Duration
	// lateSince is when answers began to be late, or 0 if the last was not.
	lateSince time.Duration
}

type message struct {
	sentAt time.Duration
	units  int
}

// Size returns how many units may be unanswered.
func (w *Window) Size() int { return Narrowest + int(w.extra) }

// Full reports whether the next message must wait for an answer.
func (w *Window) Full() bool { return w.flying >= w.Size() }

// Sent records a message.
func (w *Window) Sent(now time.Duration, units int) {
	if w.flying == 0 {
		w.heard = now
	}
	w.unanswered, w.flying = append(w.unanswered, message{now, units}), w.flying+units
}

// Answered takes the answer to the oldest message, and returns how long it took, if one was due.
func (w *Window) Answered(now time.Duration, limits Limits) (took time.Duration, due bool) {
	if len(w.unanswered) == 0 {
		return 0, false
	}
	oldest := w.unanswered[0]
	took, units := now-oldest.sentAt, float64(oldest.units)
	w.quickest = min(cmp.Or(w.quickest, took), took)
	if allowed := 2*w.quickest + limits.Queue; took > allowed {
		if w.lateSince = cmp.Or(w.lateSince, now); took <= 2*allowed && oldest.sentAt < w.lateSince {
			units /= jitterShare
		}
		w.extra = max(w.extra-units, 0)
	} else if w.lateSince = 0; 2*w.flying >= w.Size() {
		w.widen(units, now-w.heard, limits)
	}
	w.unanswered, w.flying, w.heard = w.unanswered[1:], w.flying-oldest.units, now
	return took, true
}

func (w *Window) widen(units float64, passed time.Duration, limits Limits) {
	if w.Size() < limits.Brisk {
		w.extra = min(w.extra+units, float64(limits.Brisk-Narrowest))
		return
	}
	widest := max(min(int(w.quickest/unitTime), limits.Widest), limits.Brisk)
	w.extra = min(w.extra+float64(time.Duration(w.Size())*passed)/float64(growthTime), float64(widest-Narrowest))
}

// Rest says that the sender has nothing more to send for now.
func (w *Window) Rest(limits Limits) {
	if w.flying == 0 {
		w.extra = min(w.extra, float64(limits.Brisk-Narrowest))
	}
}
