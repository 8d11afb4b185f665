package kinds

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

// A kind that holds a value back adds its wait to the value's birth. It keeps the result with its timer or in its queue.
// The timers of other kinds speak of the present, and are born when they are due. See journal/births.md.

// births is a Context whose values have births. The runner describes its methods.
type births interface {
	Born() time.Time
	Lateness(wait time.Duration, end time.Time) record.Lateness
	Spanning(late record.Lateness, end component.Stamp) record.Lateness
	Release(late record.Lateness, end time.Time)
	SetLateness(timer string, late record.Lateness)
	MoveTimer(timer string, to time.Time)
	EndTimer(timer string)
}

// punctual stands in for the births of any other Context.
type punctual struct{ component.Context }

func (p punctual) Born() time.Time                                 { return p.Now() }
func (punctual) Lateness(time.Duration, time.Time) record.Lateness { return record.Lateness{} }
func (punctual) Release(record.Lateness, time.Time)                {}
func (punctual) SetLateness(string, record.Lateness)               {}
func (p punctual) MoveTimer(timer string, to time.Time)            { p.SetTimer(timer, to) }
func (p punctual) EndTimer(timer string)                           { p.CancelTimer(timer) }

func (punctual) Spanning(late record.Lateness, _ component.Stamp) record.Lateness { return late }

func birthsOf(ctx component.Context) births {
	if b, ok := wrapped.As[births](ctx); ok {
		return b
	}
	return punctual{ctx}
}

// holdFor says that the call's value waits for a timer, which is set for the end of a wait that may have begun earlier.
func holdFor(ctx component.Context, timer string, wait time.Duration) {
	if end, set := ctx.Timer(timer); set {
		b := birthsOf(ctx)
		b.SetLateness(timer, b.Lateness(wait, end))
	}
}
