package runner

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Only the leader knows what has been saved for a unit, and what still waits on other hosts. It also has the timers.

// A unit whose answers keep it waiting asks less and less often, down to once in longestPause.
const longestPause = 100 * time.Millisecond

// inquiry is what a unit has been told.
type inquiry struct {
	// Nothing before told was then on its way to it, but for what the answer promised.
	told record.Origin
	// The timers in front of it had fired up to toldTimers.
	toldTimers int64
	// Its own timers up to toldRivals would pass nothing on their way to a comparison, if they went ahead.
	toldRivals record.Origin
	// lastDeploy is when the program was deployed, if anything waits.
	lastDeploy int64
	// inquires is set from its first question on, and asking while one is out.
	inquires, asking bool
	pause            time.Duration
	askAt            int64
}

type inquiries struct {
	inquirers, askers []*unit
	// asked is set while a question is out. One at a time lets each answer be used before the next voids it.
	asked bool
	// surprise is the earliest value since the last answer that was not promised. What goes with it may be on its way.
	surprise record.Origin
}

func (u *unit) toldBound() record.Origin {
	if !u.inquires {
		u.inquires, u.told, u.runner.inquirers = true, record.FirstOrigin, append(u.runner.inquirers, u)
	}
	u.told.Lower(u.runner.surprise)
	return u.told
}

func (u *unit) ask() {
	if u.block(); !u.asking && u.askAt <= u.runner.now {
		u.asking, u.runner.askers = true, append(u.runner.askers, u)
	}
}

// inquire ends a round.
func (r *Runner) inquire() {
	if len(r.askers) == 0 || r.asked {
		return
	}
	question := wire.AppendUints(nil, briefing.AboutValues)
	for _, u := range r.askers {
		question = wire.AppendUints(question, uint64(u.index))
	}
	r.askers, r.asked = r.askers[:0], true
	r.Link.Ask(question)
}

// Answered takes what briefing.Source.Answer gave for a question to Link.Ask, and reports whether that made sense.
func (r *Runner) Answered(answer []byte) bool {
	in := wire.NewReader(answer)
	defer r.unblock()
	switch in.Uint() {
	case briefing.AboutTimers:
		return r.readTimers(&in)
	case briefing.AboutKeys:
		return r.readKeys(&in)
	}
	for range in.Count() {
		if w, head := r.shared[in.Small()], in.Uint(); w != nil && !w.local {
			if head > w.promised { // no earlier answer allowed for these, and they will be no surprise
				w.promised, r.surprise = head, record.FirstOrigin
			}
		}
	}
	for _, u := range r.inquirers {
		u.toldBound()
	}
	r.surprise, r.asked, r.seen = record.LastOrigin, false, max(r.seen, in.Int())
	for in.More() {
		u, told, seen := r.unit(in.Small()), record.ReadOrigin(&in), in.Int()
		if u == nil || in.Err() != nil {
			return false
		}
		u.readWaits(&in)
		u.told, u.asking, u.askAt, r.seen = told, false, r.now+int64(u.pause), max(r.seen, seen)
		u.pause = min(max(2*u.pause, time.Millisecond), longestPause)
	}
	return in.Err() == nil
}

func (r *Runner) unit(c int) *unit {
	if c >= len(r.units) {
		return nil
	}
	return r.units[c]
}
