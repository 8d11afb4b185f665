package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

const pointTime = "2006-01-02 15:04:05 -07:00"

func (a *app) query() *cobra.Command {
	var key string
	var asCSV bool
	q := api.Query{Limit: history.MaxLimit}
	cmd := &cobra.Command{
		Use: "query HISTORY", Short: "Print what a history block has kept, or its minimum, mean, maximum and sum in each step", Args: takes(1, 1),
		Long: "Query prints a history's values with their times, oldest first, and consumes nothing. A time is an age such as\n" +
			"90m or 7d, a date or time in the program's zone such as 2026-01-05 or 2026-01-05T18:00, or is in RFC 3339.\n" +
			"With --step it sums up the numbers, and steps of whole hours, days or months reach back beyond the values.",
		Example:           "  bodyline query temperatures --since 1h\n  bodyline query temperatures --since 365d --step 1d --key hall --csv",
		ValidArgsFunction: a.completeComponents("history"),
	}
	cmd.Flags().StringVar(&q.Since, "since", "", "start at this `time`, and not with the oldest that is kept")
	cmd.Flags().StringVar(&q.End, "end", "", "stop before this `time`")
	cmd.Flags().StringVar(&q.Step, "step", "", "sum up each step of this `length`, such as 5m, 1h, 1d or 1mo")
	cmd.Flags().StringVar(&key, "key", "", "read only this `key`")
	cmd.Flags().StringVar(&q.Field, "field", "", "read only this `field` of a record")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "write CSV, for a spreadsheet")
	cmd.RunE = a.connected(func(ctx context.Context, c *client.Client, args []string) error {
		if asCSV && a.json {
			return usagef("choose one of --csv and --json")
		}
		if q.History = args[0]; cmd.Flags().Changed("key") {
			q.Key = &key
		}
		out, first := bufio.NewWriterSize(os.Stdout, 64<<10), true
		var cells io.Writer = out
		if term.IsTerminal(int(os.Stdout.Fd())) { // No reader of CSV would turn the escapes back.
			cells = printable{out}
		}
		for part, err := range c.QueryAll(ctx, q, a.timeout) {
			if err != nil {
				return err
			}
			if first {
				remarkOnSeries(part)
			}
			switch {
			case a.json:
				writePointsAsJSON(out, part.Points)
			case asCSV:
				if first {
					_, _ = out.WriteString(q.CSVHeader())
				}
				_ = history.WriteCSV(cells, history.Listed(part.Points))
			case first && len(part.Points) == 0:
				remarkOnNothing(q)
			default:
				writePointsAsText(out, part.Points, first)
			}
			if err := out.Flush(); err != nil { // It has the error of any write.
				return err
			}
			first = false
		}
		return nil
	})
	return cmd
}

func remarkOnNothing(q api.Query) {
	remark := "bodyline: the history has nothing that matches"
	if q.Step != "" {
		remark += "; --step sums up only numbers and bools"
	}
	fmt.Fprintln(stderr, remark)
}

func remarkOnSeries(series *api.Series) {
	if series.Stale {
		fmt.Fprintln(stderr, fromOwnCopy)
	}
	if !series.KeptSince.IsZero() {
		fmt.Fprintf(stderr, "bodyline: not all from before %s is still kept so finely; a longer --step may reach further back\n", series.KeptSince.Format(pointTime))
	}
}

func writePointsAsJSON(out io.Writer, points []api.Point) {
	encoder := json.NewEncoder(printable{out})
	encoder.SetEscapeHTML(false)
	for i := range points {
		_ = encoder.Encode(&points[i])
	}
}

// writePointsAsText leaves out the columns that are empty.
func writePointsAsText(out io.Writer, points []api.Point, first bool) {
	var keyed, fielded bool
	for _, p := range points {
		keyed, fielded = keyed || p.Key != "", fielded || p.Field != ""
	}
	table := &page{tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)}
	row := func(time, key, field, rest string) {
		cells := []string{time}
		if keyed {
			cells = append(cells, inOneCell(key))
		}
		if fielded {
			cells = append(cells, inOneCell(field))
		}
		table.line("%s\t%s", strings.Join(cells, "\t"), rest)
	}
	for i, p := range points {
		heading, rest := "VALUE", string(p.Value)
		if p.Summary != nil {
			heading, rest = "MIN\tMEAN\tMAX\tSUM\tCOUNT", fmt.Sprintf("%.12g\t%.8g\t%.12g\t%.12g\t%d", p.Min, p.Sum/float64(p.Count), p.Max, p.Sum, p.Count)
		}
		if i == 0 && first {
			row("TIME", "KEY", "FIELD", heading)
		}
		row(p.Time.Format(pointTime), p.Key, p.Field, rest)
	}
	_ = table.Flush()
}

// inOneCell quotes a text that would break a table.
func inOneCell(text string) string {
	if strings.ContainsAny(text, "\t\n") {
		return strconv.Quote(text)
	}
	return text
}
