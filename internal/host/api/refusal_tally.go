package api

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// A tally that could not be saved is tried again after tallyRetry. After one that was, the next waits for tallyGap.
const tallyRetry, tallyGap = time.Second, time.Minute

// tally counts the refused webhooks of one input that the Body has yet to hear of. It is kept only in memory.
type tally struct {
	mu    sync.Mutex
	count int
	// last is the latest of them, and at is its time.
	last record.Failure
	at   time.Time
	// reporting is set while report runs.
	reporting bool
}

// tallyKey tells a host's memberships of one Body apart, since a tally ends with its own.
type tallyKey struct {
	ended <-chan struct{}
	input string
}

func (t *tally) add(b *host.Body, refusal record.Failure) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.count, t.last, t.at = t.count+1, refusal, time.Now(); !t.reporting {
		t.reporting = true
		go t.report(b)
	}
}

// next takes off those that have been saved, and sums up the rest. If there are none, its caller must stop reporting.
func (t *tally) next(saved int) (summary record.Failure, count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.count -= saved
	t.reporting, summary = t.count > 0, t.last
	summary.Cause = fmt.Sprintf("%s could not enter, and any that was not sent again is lost; the last was refused %v before this report: %s",
		english.Plural(t.count, "webhook", ""), time.Since(t.at).Round(time.Second), t.last.Cause)
	return summary, t.count
}

func (t *tally) report(b *host.Body) {
	for summary, count := t.next(0); count > 0; {
		saved, pause := count, tallyGap
		// It has no deadline, since a report that was given up might still be saved, and then count twice.
		if _, err := access.Submit(context.Background(), b, record.Command{Refused: new(summary)}); err != nil {
			saved, pause = 0, tallyRetry
		}
		select {
		case <-b.Ended():
			return
		case <-time.After(pause):
			summary, count = t.next(saved)
		}
	}
}
