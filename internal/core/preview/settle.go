package preview

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// CheckRetry refuses to retry a range with values that have yet to be tried, or to be listed as doubts. The judge does so for the other verdicts.
func CheckRetry(b *judge.Metadata, settle *record.Settle) error {
	if settle == nil || settle.Verdict != record.Retry || b.View.Held { // The judge says why a held Body retries nothing.
		return nil
	}
	outbox := b.Graph.Outbox(settle.Component)
	if outbox == graph.None {
		return nil
	}
	flow := &b.Flows[outbox]
	waiting := max(settle.First, flow.Acked+1)
	if slices.ContainsFunc(b.Stalls, func(stall record.Trouble) bool { return stall.Component == settle.Component && stall.Seq == waiting }) {
		waiting++
	}
	if waiting <= min(settle.Last, flow.Head) {
		return fmt.Errorf("value %d of %s is not listed as in doubt, and waits for its turn; end the range before it", waiting, settle.Component)
	}
	return nil
}
