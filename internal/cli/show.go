package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

func (a *app) show() *cobra.Command {
	return &cobra.Command{
		Use: "show [COMPONENT [KEY]]", Short: "Show present values, and when timers are due", Args: takes(0, 2),
		Long: "Alone, it lists every component that has a value or a timer. Of one component it also shows the\nstate, and the first 100 keys and timers.",
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			values, err := c.Values(ctx, args...)
			if err != nil {
				return err
			}
			return a.print(values, func(p *page) {
				if len(args) == 0 {
					showOverview(p, values.Components, values.Time)
				} else {
					showStanding(p, values.Components[0], values.Time)
				}
			})
		}),
	}
}

func showOverview(p *page, components []protocol.Standing, now time.Time) {
	p.line("COMPONENT\tKIND\tVALUE\tTIMER")
	for _, s := range components {
		if value, timer := briefValue(s), briefTimer(s, now); value != "" || timer != "" {
			p.line("%s\t%s\t%s\t%s", s.Name, s.Kind, value, timer)
		}
	}
}

func briefValue(s protocol.Standing) string {
	if s.Remark != "" {
		return "(" + s.Remark + ")"
	}
	text := cmp.Or(string(s.Value), string(s.State))
	if text == "" && s.Flow.StateBytes > 0 {
		return "(by key)"
	}
	if short := fmt.Sprintf("%.60s", text); short != text {
		return short + "…"
	}
	return text
}

func briefTimer(s protocol.Standing, now time.Time) string {
	switch {
	case len(s.Timers) == 0:
		return ""
	case s.Flow.Timers > 1:
		return fmt.Sprintf("%s, of %d", due(s.Timers[0], now), s.Flow.Timers)
	}
	return due(s.Timers[0], now)
}

func due(timer protocol.Timer, now time.Time) string {
	return fmt.Sprintf("%s, in %v", timer.Due.Local().Format(time.DateTime), timer.Due.Sub(now).Round(time.Second))
}

func showStanding(p *page, s protocol.Standing, now time.Time) {
	p.line("%s\t%s", s.Kind, s.Name)
	if s.Value != nil {
		p.line("value\t%s", s.Value)
	}
	if !s.ReadAt.IsZero() {
		p.line("read\t%s, %v ago", s.ReadAt.Local().Format(time.DateTime), max(0, now.Sub(s.ReadAt)).Round(time.Second))
	}
	if s.State != nil && string(s.State) != string(s.Value) {
		p.line("state\t%s", s.State)
	}
	for _, key := range slices.Sorted(maps.Keys(s.Keys)) {
		p.line("key %q\t%s", key, s.Keys[key])
	}
	if s.MoreKeys {
		p.line("…\tthere are more keys; name one to see it")
	}
	for _, timer := range s.Timers {
		p.line("timer %s\t%s", timer.Key, due(timer, now))
	}
	if s.Why != "" {
		p.line("note\t%s", s.Why)
	}
}

func (a *app) why() *cobra.Command {
	return &cobra.Command{
		Use: "why COMPONENT", Short: "Show where values stop on their way to a component, and why", Args: takes(1, 1),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			values, err := c.Why(ctx, args[0])
			if err != nil {
				return err
			}
			return a.print(values, func(p *page) {
				p.line("COMPONENT\tKIND\tIN\tOUT\tVALUE\tTIMER\tWHY VALUES STOP")
				for _, s := range values.Components {
					p.line("%s\t%s\t%d\t%d\t%s\t%s\t%s", s.Name, s.Kind, s.Flow.In, s.Flow.Out, briefValue(s), briefTimer(s, values.Time), s.Why)
				}
			})
		}),
	}
}
