package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
)

func (a *app) show() *cobra.Command {
	var all bool
	var after *string
	cmd := &cobra.Command{
		Use: "show [COMPONENT [KEY]]", Short: "Show present values, and when timers are due", Args: takes(0, 2),
		Long: "Alone, it lists every component that has a value or a timer. Of one component it also shows the\nstate, and the first 100 keys and timers. Of one key it shows the state, however large.",
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			if len(args) != 1 && (all || after != nil) {
				return usagef("--all and --after take a component, and no key")
			}
			values, err := valuesToShow(ctx, c, args, all, after)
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
	cmd.Flags().BoolVar(&all, "all", false, "show every key, and state of any size")
	cmd.Flags().Func("after", "show the keys that follow this `KEY`", func(key string) error {
		after = &key
		return nil
	})
	return cmd
}

func valuesToShow(ctx context.Context, c *client.Client, args []string, all bool, after *string) (*api.Values, error) {
	if len(args) == 0 {
		return c.Values(ctx)
	}
	page := client.Page{After: after, Whole: all || len(args) == 2}
	if all {
		page.Limit = api.MaxPageKeys
	}
	values, err := c.State(ctx, page, args...)
	if err != nil || !all {
		return values, err
	}
	for s := &values.Components[0]; s.MoreKeys; {
		page.After = s.LastKey
		next, err := c.State(ctx, page, args...)
		if err != nil {
			return nil, err
		}
		more := next.Components[0]
		if s.Keys == nil {
			s.Keys = map[string]json.RawMessage{}
		}
		maps.Copy(s.Keys, more.Keys)
		s.MoreKeys, s.LastKey = more.MoreKeys, more.LastKey
	}
	return values, nil
}

func showOverview(p *page, components []api.Standing, now time.Time) {
	p.line("COMPONENT\tKIND\tVALUE\tTIMER")
	for _, s := range components {
		if value, timer := briefValue(s), briefTimer(s, now); value != "" || timer != "" {
			p.line("%s\t%s\t%s\t%s", s.Name, s.Kind, value, timer)
		}
	}
}

func briefValue(s api.Standing) string {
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

func briefTimer(s api.Standing, now time.Time) string {
	switch {
	case len(s.Timers) == 0:
		return ""
	case s.Flow.Timers > 1:
		return fmt.Sprintf("%s, of %d", due(s.Timers[0], now), s.Flow.Timers)
	}
	return due(s.Timers[0], now)
}

func due(timer api.Timer, now time.Time) string {
	return fmt.Sprintf("%s, in %v", timer.Due.Local().Format(time.DateTime), timer.Due.Sub(now).Round(time.Second))
}

func showStanding(p *page, s api.Standing, now time.Time) {
	p.line("%s\t%s", s.Kind, s.Name)
	if s.Value != nil {
		p.line("value\t%s", s.Value)
	}
	if !s.ReadAt.IsZero() {
		p.line("read\t%s, %v ago", s.ReadAt.Local().Format(time.DateTime), max(0, now.Sub(s.ReadAt)).Round(time.Second))
	}
	if s.State != nil && string(s.State) != string(s.Value) {
		p.line("state\t%s", s.State)
	} else if s.Kind == "history" && s.Remark != "" {
		p.line("state\t%s", s.Remark)
	}
	for _, key := range slices.Sorted(maps.Keys(s.Keys)) {
		p.line("key %q\t%s", key, s.Keys[key])
	}
	if s.MoreKeys {
		p.line("…\tthere are more keys; see them with --all, or --after %s", shellWord(*s.LastKey))
	}
	for _, timer := range s.Timers {
		p.line("timer %s\t%s", timer.Key, due(timer, now))
	}
	if s.Why != "" {
		p.line("note\t%s", s.Why)
	}
}

func (a *app) why() *cobra.Command {
	var before string
	var query api.TraceQuery
	cmd := &cobra.Command{
		Use: "why COMPONENT", Short: "Show what led to a component's recent values, and where others stopped", Args: takes(1, 1),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) (err error) {
			if query.Before, err = parseBefore(before, time.Now()); err != nil {
				return err
			}
			values, err := c.WhyAt(ctx, args[0], query)
			if err != nil {
				return err
			}
			return a.print(values, func(p *page) {
				p.line("COMPONENT\tKIND\tIN\tOUT\tVALUE\tTIMER\tWHY VALUES STOP")
				for _, s := range values.Components {
					p.line("%s\t%s\t%d\t%d\t%s\t%s\t%s", s.Name, s.Kind, s.Flow.In, s.Flow.Out, briefValue(s), briefTimer(s, values.Time), s.Why)
				}
				showTraces(p, args[0], values.Traces)
			})
		}),
	}
	cmd.Flags().StringVar(&before, "before", "", "show traces up to this `TIME`, such as 03:10, 8h or 2026-01-05T03:10")
	cmd.Flags().IntVar(&query.Limit, "limit", 0, fmt.Sprintf("show up to `N` values, and as many that stopped (default %d)", api.DefaultTraces))
	return cmd
}
