package brokerlink

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A message that has waited at its host says so. See journal/bugs/broker-outage-keeps-old-command.md.
const (
	// LateAge is the least wait that is a stall, and not just a queue.
	LateAge = time.Second
	// StaleAge is how long a host may hold the message of a client that has gone.
	StaleAge = 65 * time.Second
)

// Older returns what an event becomes after a further wait, which changes only a message or a Quit. gone is asked whether its client has.
func (e Event) Older(wait time.Duration, gone func(conn uint64) bool) Event {
	if wait < time.Millisecond || !e.IsMessage() && e.Kind != Quit {
		return e
	}
	plain, before := e.Unaged()
	stalled := wait >= LateAge // A publisher that was only slowed loses nothing by hanging up.
	switch wait += before; {
	case e.Kind == Quit:
		return plain.Dated(Quit, wait)
	case e.Kind == Belated || stalled && wait > StaleAge && gone(e.Conn):
		return plain.Dated(Belated, wait)
	}
	return plain.Dated(Late, wait)
}

// Dated returns the event of such a kind that stands for this one after a wait.
func (e Event) Dated(kind EventKind, wait time.Duration) Event {
	e.Kind, e.Body = kind, append(wire.AppendUints(nil, uint64(wait.Milliseconds())), e.Body...)
	return e
}

// Unaged returns the Publish for which a Late or a Belated stands, or the Close of a Quit, and its wait. It leaves other events as they are.
func (e Event) Unaged() (_ Event, wait time.Duration) {
	switch e.Kind {
	case Late, Belated:
		e.Kind = Publish
	case Quit:
		e.Kind = Close
	default:
		return e, 0
	}
	r := wire.NewReader(e.Body)
	wait = time.Duration(r.Uint()) * time.Millisecond
	e.Body = r.Rest()
	return e, wait
}

// ages says when a Link got its unsaved events.
type ages struct {
	// bytes counts all the events that it has ever had.
	bytes  uint64
	stamps []stamp
}

// stamp says when the bytes since the one before it came, to the millisecond.
type stamp struct {
	through uint64
	at      time.Duration
}

func (a *ages) poll(now time.Duration, unsaved int) {
	saved := 0
	for saved < len(a.stamps) && a.stamps[saved].through <= a.bytes-uint64(unsaved) {
		saved++
	}
	if saved < len(a.stamps) {
		a.stamps = a.stamps[saved:]
	} else {
		a.stamps = a.stamps[:0]
	}
	switch n := len(a.stamps); {
	case unsaved == 0, n > 0 && a.stamps[n-1].through == a.bytes:
	case n > 0 && now-a.stamps[n-1].at < time.Millisecond:
		a.stamps[n-1].through = a.bytes
	default:
		a.stamps = append(a.stamps, stamp{a.bytes, now})
	}
}

// aged adds their waits in the Link to the messages among the events that are about to be sent.
func (l *Link) aged(events []byte, now time.Duration) []byte {
	at, stamps := l.ages.bytes-uint64(len(l.unsaved)-l.sent), l.ages.stamps
	var out []byte
	r := wire.NewReader(events)
	for r.More() {
		for len(stamps) > 0 && stamps[0].through <= at+uint64(len(events)-len(r.Rest())) {
			stamps = stamps[1:]
		}
		if len(stamps) == 0 || now-stamps[0].at < time.Millisecond {
			break
		}
		out = ReadEvent(&r).Older(now-stamps[0].at, l.listener.HasGone).Append(out)
	}
	if out == nil {
		return events
	}
	return append(out, r.Rest()...)
}
