package judge

import (
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// adoptRules follows the record that brings MendedRules. What format 3 adds to the state is zero until here,
// and is filled only from what all replicas share.
func (b *Metadata) adoptRules(next *view.View) {
	next.Rules = view.MendedRules
	b.FixOrigins()
	// A checkpoint of format 1 lacks the count, so each replica has counted from its own checkpoint.
	b.Steps, b.HostVersions = 0, nil
}

// reportRepair leaves word of what no repair can find again.
func (b *Metadata) reportRepair() {
	const cause = "the holders differed before the upgrade, and the Body has gone on from the one that had come furthest; " +
		"components that ran on another may have saved wrong state, and values or actions may have been repeated"
	b.AppendFailures(record.Failure{Component: "upgrade", Cause: cause}.Append(nil))
}
