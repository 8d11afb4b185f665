package kinds

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

// ages is a Context whose values have ages, by which their actions expire.
type ages interface {
	Lateness() time.Duration
	BornAt(at time.Time) component.Stamp
	AgeFrom(born component.Stamp)
	Backdate(by time.Duration)
	BackdateTimer(name string, by time.Duration)
}

type ageless struct{}

func (ageless) Lateness() time.Duration             { return 0 }
func (ageless) BornAt(time.Time) component.Stamp    { return component.Stamp{} }
func (ageless) AgeFrom(component.Stamp)             {}
func (ageless) Backdate(time.Duration)              {}
func (ageless) BackdateTimer(string, time.Duration) {}

func agesOf(ctx component.Context) ages {
	if a, ok := wrapped.As[ages](ctx); ok {
		return a
	}
	return ageless{}
}

// keepLateness makes a timer as late as the value that now waits for it.
func keepLateness(ctx component.Context, timer string) {
	a := agesOf(ctx)
	a.BackdateTimer(timer, a.Lateness())
}

// keepBirth has a timer that counts from before an outage age through it, even if the outage's length shows only later.
// One that a late timer starts counts from the present, and carries nothing on.
func keepBirth(ctx component.Context, timer string) {
	if a := agesOf(ctx); a.Lateness() == 0 {
		a.BackdateTimer(timer, 0)
	}
}

// moveTimer is SetTimer for a wait that stays the same, and so keeps its age.
func moveTimer(ctx component.Context, timer string, to time.Time) {
	if mover, ok := wrapped.As[interface{ MoveTimer(string, time.Time) }](ctx); ok {
		mover.MoveTimer(timer, to)
	} else {
		ctx.SetTimer(timer, to)
	}
}
