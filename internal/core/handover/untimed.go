package handover

import (
	"cmp"
	"fmt"

	"github.com/hearthnet/bodyline/component"
)

// Timer is a processor whose state says when each key is due.
type Timer interface {
	Time(ctx component.Context, key string) error
}

// startTimers sets those that a deploy has found missing.
func (p *Primer) startTimers(ctx component.Context, c int) {
	part := p.Plan[c]
	timer, timed := p.Instances[c].Processor.(Timer)
	var failure error
	for _, name := range part.Untimed {
		switch _, set := ctx.Timer(name); {
		case set:
		case !part.Holding.ByState:
			ctx.SetTimer(name, ctx.Now().Add(part.Holding.For))
		case timed:
			failure = cmp.Or(failure, timer.Time(ctx, name))
		}
	}
	if failure != nil { // once, since a call may make only so many reports
		ctx.Report(fmt.Sprintf("a key was left without its timer: %v", failure))
	}
}
