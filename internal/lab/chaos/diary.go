package chaos

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// diary adds a history block to the program, writes to it slowly enough to be traced, and asks each host for
// all its values, their summary and their traces.
type diary struct {
	*observer
	judge *history.Diary
}

const (
	diarySource = `
input "diary" { type = { n = int } }

fold "pages" {
  from  = diary
  start = 0
  next  = state + 1
  emit  = { n = value.n, page = state }
}

history "annals" { from = pages }

output "written" { from = pages }
`
	writeEvery = 600 * time.Millisecond
)

func newDiary(o *observer) *diary { return &diary{o, o.checker.Diary("annals")} }

func (d *diary) begin() error {
	d.read(&reader{output: "written"}, func(delivery bodyline.Delivery) { d.judge.Saw("the reader", d.parse(delivery.Value)) })
	return d.count("diary", `{"n":%d}`, writeEvery, d.judge.Saved, d.judge.Register)
}

// ask uses a client that reaches only one host, until ctx ends. An error is never a wrong answer.
func (d *diary) ask(ctx context.Context, host string, pinned *bodyline.Client) {
	for _, question := range []func(context.Context, string, *bodyline.Client){d.askValues, d.askSummary, d.askTraces} {
		d.every(ctx, writeEvery, func() {
			ctx, cancel := context.WithTimeout(ctx, readLimit)
			defer cancel()
			question(ctx, host, pinned)
		})
	}
}

func (d *diary) askValues(ctx context.Context, host string, client *bodyline.Client) {
	showed := d.judge.Read(host)
	if entries, stale, err := d.entries(ctx, client); err == nil {
		// An answer that calls itself stale may be old, but not wrong. By promise 1 a side without a majority "shows nothing that it computes".
		if newest := d.judge.Whole(host, entries); !stale {
			showed(newest)
		}
	}
}

func (d *diary) entries(ctx context.Context, client *bodyline.Client) (all []history.Entry, stale bool, _ error) {
	const partSize = 200 // so that a run of minutes has answers in several parts
	for part, err := range client.QueryAll(ctx, bodyline.Query{History: "annals", Limit: partSize}, readLimit) {
		if err != nil {
			return nil, false, err
		}
		stale = stale || part.Stale
		for _, point := range part.Points {
			entry := d.parse(point.Value)
			entry.Time = point.Time
			all = append(all, entry)
		}
	}
	return all, stale, nil
}

// await returns the entries once one has the number due or a later one, or else what there is when patience ends.
func (d *diary) await(client *bodyline.Client, due uint64) (entries []history.Entry) {
	lab.Await(d.ctx, lab.Patience, func() bool {
		var err error
		entries, _, err = d.entries(d.ctx, client)
		return err == nil && (due == 0 || slices.ContainsFunc(entries, func(e history.Entry) bool { return e.N >= due }))
	})
	return entries
}

func (d *diary) askSummary(ctx context.Context, host string, client *bodyline.Client) {
	series, err := client.Query(ctx, bodyline.Query{History: "annals", Step: "1d", Field: "page"})
	if err != nil {
		return
	}
	count, sum := int64(0), 0.0
	for _, day := range series.Points {
		count, sum = count+day.Count, sum+day.Sum
	}
	d.judge.Summed(host, count, sum)
}

// askTraces demands no trace, since a busy host may keep none.
func (d *diary) askTraces(ctx context.Context, host string, client *bodyline.Client) {
	why, err := client.Why(ctx, "written")
	if err != nil || why.Traces == nil {
		return
	}
	for _, trace := range why.Traces.Values {
		var steps []uint64
		for _, step := range trace.Steps {
			for _, value := range []json.RawMessage{step.Took, step.Gave} {
				if value != nil {
					steps = append(steps, d.parse(value).N)
				}
			}
		}
		d.judge.Traced(host, d.parse(trace.Value), steps)
	}
}

func (d *diary) parse(value []byte) (e history.Entry) {
	if json.Unmarshal(value, &e) != nil {
		d.checker.Report(history.WrongResult, "the diary has %q in place of an entry", value)
	}
	return e
}

// finish requires that a healed Body's history has all that was saved.
func (d *diary) finish() {
	due := d.judge.NewestSaved()
	if newest := d.judge.Whole("the healed Body", d.await(d.entrance(), due)); newest < due {
		d.checker.Report(history.Missing, "the healed Body has annals up to %d, though %d was saved", newest, due)
	}
}
