package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
)

// troubles adds a row for each, after the columns that label gives. Advice that a run of them
// shares is given once.
func (p *page) troubles(list []api.Trouble, label func(api.Trouble) []any) {
	for i, t := range list {
		columns := label(t)
		p.line(strings.Repeat("%s\t", len(columns))+"%s", append(columns, t.Summary)...)
		if t.Advice != "" && (i+1 == len(list) || list[i+1].Advice != t.Advice) {
			p.line(strings.Repeat("\t", len(columns))+"%s", t.Advice)
		}
	}
}

func (a *app) dismiss() *cobra.Command {
	return &cobra.Command{
		Use: "dismiss [COMPONENT]", Short: "Clear the failed values and lost readings that you have seen", Args: takes(0, 1),
		Long: "Dismiss takes them off the list that status, health, the metrics and the page show, and prints what it took.\n" +
			"The values stay in the error stream. Actions that are stuck or in doubt need `bodyline settle`.",
		ValidArgsFunction: a.completeComponents(""),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			dismissal, err := c.Dismiss(ctx, strings.Join(args, ""))
			if err != nil {
				return err
			}
			return a.print(dismissal, func(p *page) {
				for _, t := range dismissal.Dismissed {
					p.line("%s\t%s", t.Kind, t.Summary)
				}
				p.line("Dismissed %s.", counted(len(dismissal.Dismissed), "trouble", "troubles"))
			})
		}),
	}
}

func (a *app) losses() *cobra.Command {
	var all bool
	cmd := report(a, "losses", "Show what was lost or is in doubt", (*client.Client).Losses, func(p *page, losses *api.Losses) {
		if len(losses.Losses)+len(losses.Unseen)+len(losses.Summed)+len(losses.Doubts) == 0 && losses.DroppedFailures == 0 {
			p.line("Nothing is lost or in doubt.")
		}
		showDoubts(p, losses.Doubts)
		var possible []api.Loss
		for _, l := range losses.Losses {
			if l.Exact {
				p.line("lost\t%s\treadings %d to %d\t%s", l.Component, l.First, l.Last, taken(l))
			} else {
				possible = append(possible, l)
			}
		}
		if losses.DroppedFailures > 0 {
			p.line("lost\terrors\t%d failed values\tdropped unread from the error stream", losses.DroppedFailures)
		}
		for _, u := range losses.Unseen {
			word := "possible"
			if u.Certain {
				word = "dropped"
			}
			p.line("%s\t%s\t%s\t%s", word, u.Component, u.Time.Local().Format(time.DateTime), u.Cause)
		}
		showPossible(p, possible, all)
		showSummed(p, losses.Summed)
	})
	cmd.Flags().BoolVar(&all, "all", false, "list each source that may have lost readings")
	return cmd
}

func taken(l api.Loss) string {
	return fmt.Sprintf("taken on %s before epoch %d, %s", l.Host, l.Epoch, l.Time.Local().Format(time.DateTime))
}

func showDoubts(p *page, doubts []api.Doubt) {
	for _, d := range doubts {
		state := "in doubt"
		if d.NotDone {
			state = "not done"
		}
		p.line("%s\t%s\tvalue %d\tclaimed by %s in epoch %d: %.200s", state, d.Component, d.Seq, d.Host, d.Epoch, d.Value)
		if d.Cause != "" {
			p.line("\t\t\t%q", strings.TrimPrefix(d.Cause, "in doubt: "))
		}
	}
	if len(doubts) > 0 {
		p.line("Decide each with `bodyline settle COMPONENT NUMBER done|retry|drop`.")
	}
}

// showPossible sums up the reports that every crash leaves, one for each source, in one line.
func showPossible(p *page, possible []api.Loss, all bool) {
	if all {
		for _, l := range possible {
			p.line("possible\t%s\tany readings from %d on\t%s", l.Component, l.First, taken(l))
		}
	} else if len(possible) > 0 {
		last := possible[len(possible)-1]
		p.line("A source stopped without counting its last readings %s, most recently on %s, %s. None is known to be lost; --all lists them.",
			counted(len(possible), "time", "times"), last.Host, last.Time.Local().Format(time.DateTime))
	}
}

func showSummed(p *page, sums []api.LossSum) {
	for _, sum := range sums {
		source, since := cmp.Or(sum.Component, "other sources"), sum.Since.Local().Format(time.DateTime)
		if sum.Readings > 0 {
			p.line("lost\t%s\t%s\tin older reports, since %s", source, counted(int(sum.Readings), "more reading", "more readings"), since)
		} else {
			p.line("possible\t%s\t%s\tsince %s", source, counted(int(sum.Possible), "older report", "older reports"), since)
		}
	}
}
