package coop

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/api"
)

const (
	bodiesAtOnce     = 32
	electionPatience = 10 * time.Second
)

// Outcome is what became of one Body in a job.
type Outcome string

// The outcomes. A job is finished when each Body is Done or Unchanged.
const (
	Done      Outcome = "done"
	Unchanged Outcome = "unchanged"
	Skipped   Outcome = "skipped"
	Unreached Outcome = "unreached"
	Failed    Outcome = "failed"
)

// Result reports on one Body. N counts the results so far, out of Total.
type Result struct {
	N       int     `json:"n"`
	Total   int     `json:"total"`
	Body    string  `json:"body"`
	Name    string  `json:"name"`
	Outcome Outcome `json:"outcome"`
	Reason  string  `json:"reason,omitempty"`
}

// Job is what the commands that change Bodies share.
type Job struct {
	Selection Selection
	// Timeout is for each Body.
	Timeout time.Duration
	// Progress is called for each Body, one call at a time.
	Progress func(Result)
}

// begin surveys for a job. It gives Bodies that are between leaders time to choose one.
func (o *Operator) begin(ctx context.Context, j Job, also api.Contact) (*survey, []Body, error) {
	for deadline := time.Now().Add(min(j.Timeout, electionPatience)); ; time.Sleep(200 * time.Millisecond) {
		s, err := o.survey(ctx, also)
		if err != nil {
			return nil, nil, err
		}
		bodies := s.pick(j.Selection)
		if time.Now().After(deadline) || !slices.ContainsFunc(bodies, func(b Body) bool { return b.Reached && !b.Majority }) {
			return s, bodies, nil
		}
	}
}

// tally counts a job's results.
type tally struct {
	Job
	total  int
	mu     sync.Mutex
	n      int
	counts map[Outcome]int
}

func (j Job) count(total int) *tally { return &tally{Job: j, total: total, counts: map[Outcome]int{}} }

func (t *tally) report(b Body, outcome Outcome, reason string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.n++
	t.counts[outcome]++
	t.Progress(Result{N: t.n, Total: t.total, Body: b.Body, Name: b.Name(), Outcome: outcome, Reason: reason})
}

// each changes Bodies side by side. A change that succeeds may return a remark.
func (t *tally) each(ctx context.Context, bodies []Body, change func(context.Context, Body) (string, error)) {
	var working errgroup.Group
	working.SetLimit(bodiesAtOnce)
	for _, b := range bodies {
		working.Go(func() error {
			ctx, cancel := context.WithTimeoutCause(ctx, t.Timeout, fmt.Errorf("gave up after %v", t.Timeout))
			defer cancel()
			if !b.current() {
				t.report(b, Unreached, b.Problem())
				return nil
			}
			switch remark, err := change(ctx, b); {
			case errors.As(err, new(skip)):
				t.report(b, Skipped, err.Error())
			case err != nil:
				t.report(b, Failed, err.Error())
			default:
				t.report(b, Done, remark)
			}
			return nil
		})
	}
	_ = working.Wait() // Failures are in the tally.
}

func (t *tally) verdict() error {
	if left := t.total - t.counts[Done] - t.counts[Unchanged]; left > 0 {
		return fmt.Errorf("%d of %d Bodies are left: %d unreached, %d failed, %d skipped; the same command resumes",
			left, t.total, t.counts[Unreached], t.counts[Failed], t.counts[Skipped])
	}
	return nil
}
