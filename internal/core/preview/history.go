package preview

import (
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A history holds its quota against a tally of its own, which can be larger than its account. It reserves up to
// runReserve for each open run, which has a timer, and its estimate of other keys is out by under 1/tallyError.
const runReserve, tallyError = 136, 32

func isHistory(c shape.Component) bool { return c.History }

// noteTightQuotas asks about each lowered quota that the account fits, so that the judge would not, but the tally may not.
func noteTightQuotas(b *judge.Metadata, listed *changeList, k *judge.Carry) {
	for c, old := range k.States {
		after := &k.Graph.Components[c]
		if old == graph.None || !after.History || after.HistoryQuota >= b.Graph.Components[old].HistoryQuota {
			continue
		}
		account := &b.Accounts[old]
		if needs := account.Bytes + account.Bytes/tallyError + runReserve*account.Timers; account.Bytes <= after.HistoryQuota && after.HistoryQuota < needs {
			change := listed.of(after.Name)
			change.Discards = append(change.Discards, fmt.Sprintf("perhaps its oldest values, since it needs up to %d KiB with the room that it reserves", (needs+1023)>>10))
		}
	}
}
