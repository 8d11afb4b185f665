package handover

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Timer is a processor whose state says when each key is due.
type Timer interface {
	Time(ctx component.Context, key string) error
}

// LacksTimers reports whether the component's keys may lack the timers that its Holding needs.
func (p *Part) LacksTimers() bool {
	return p.Holding.Waits() && (p.Holding.Unlisted || len(p.Untimed) > 0)
}

// StartTimers sets the timers that some keys of state lack. It does no harm to repeat that before the component goes on.
func StartTimers(ctx component.Context, processor component.Processor, holding *shape.Holding, keys []string) {
	timer, timed := processor.(Timer)
	var failure error
	for _, key := range keys {
		name, held := strings.CutPrefix(key, holding.Prefix)
		switch _, set := ctx.Timer(name); {
		case set || !held:
		case !holding.ByState:
			ctx.SetTimer(name, ctx.Now().Add(holding.For))
		case timed:
			failure = cmp.Or(failure, timer.Time(ctx, name))
		}
	}
	if failure != nil { // once, since a call may make only so many reports
		ctx.Report(fmt.Sprintf("a key was left without its timer: %v", failure))
	}
}
