package program

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// holdingOf returns nil unless the processor is one whose keys may need timers.
func holdingOf(processor component.Processor) *shape.Holding {
	switch p := processor.(type) {
	case *stated:
		return holdingOf(p.inner)
	case interface {
		Holds() (string, time.Duration)
	}:
		prefix, span := p.Holds()
		return &shape.Holding{Prefix: prefix, For: span, Unlisted: true}
	case interface{ HasDeadline() bool }:
		return &shape.Holding{ByState: p.HasDeadline(), Unlisted: true}
	}
	return nil
}

// setsTimers is false for a script without a deadline, which only lets those run out that it had before an edit.
func setsTimers(processor component.Processor) bool {
	switch p := processor.(type) {
	case *stated:
		return setsTimers(p.inner)
	case interface{ HasDeadline() bool }:
		return p.HasDeadline()
	}
	_, wakes := processor.(component.Waker)
	return wakes
}

// holding returns the component's new Holding, if the deploy changes that.
func (e editor) holding() *shape.Holding {
	before := holdingOf(e.running.Processor)
	if before == nil || e.before.Config == e.after.Config {
		return nil
	}
	if after := holdingOf(e.built().instance.Processor); after != nil && *after != *before {
		return after
	}
	return nil
}
