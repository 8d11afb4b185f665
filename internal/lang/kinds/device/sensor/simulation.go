package sensor

import (
	"context"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// simulation is a sensor without a device. Its readings are what an expression makes of ticks.
type simulation struct{ every time.Duration }

// tick is the nth reading of a tenure, numbered as in loss reports.
type tick struct {
	Host      string
	Tenure, N int64
}

var ticks = device.Codec[tick]()

func buildSimulation(b component.Builder) component.Processor {
	b.Source(simulation{device.Span(b, "every", time.Second)}, ticks.Type())
	reading := b.Expr("simulate", b.Declared(), component.Var{Name: "n", Type: value.IntType},
		component.Var{Name: "tenure", Type: value.IntType}, component.Var{Name: "host", Type: value.StringType})
	port := b.Port("", reading.Type())
	return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
		t := ticks.Decode(v)
		v, err := reading.Eval(ctx.Now(), value.Int(t.N), value.Int(t.Tenure), value.String(t.Host))
		if err == nil {
			ctx.Emit(port, v)
		}
		return err
	})
}

func (s simulation) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	t := tick{Host: site.Host()}
	if tenancy, ok := site.(component.Tenancy); ok {
		id, offered := tenancy.Tenure()
		t.Tenure, t.N = int64(id), int64(offered)
	}
	return device.Repeat(ctx, s.every, func() error {
		t.N++
		v, err := ticks.Encode(t)
		if err == nil {
			offer(v, nil)
		}
		return err
	})
}
