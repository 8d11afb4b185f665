package kinds

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

func buildInput(b component.Builder) component.Processor {
	of := b.Type("type")
	b.Input(of)
	b.Port("", of)
	return component.Forward{}
}

func buildOutput(b component.Builder) component.Processor {
	b.Output(b.From())
	retain(b, 0)
	return component.Relay{}
}

func buildDisplay(b component.Builder) component.Processor {
	b.Output(b.From())
	b.Needs("display")
	retain(b, shape.DisplayKeep)
	return component.Relay{}
}

// retain reads keep, which is a number of values or an age.
func retain(b component.Builder, fallback uint64) {
	switch {
	case !b.Has("keep"):
		b.Retain(fallback, 0)
	case b.Expr("keep", nil).Type().Equal(component.IntType):
		b.Retain(uint64(positive[int64](b, "keep")), 0)
	default:
		b.Retain(0, positive[time.Duration](b, "keep"))
	}
}
