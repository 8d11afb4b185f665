package limits

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
)

// exemptBytes is what a component holds apart from the owner's limit, since the program bounds it and only a further value frees it.
// That is a history, and the newest value of an output that keeps some by count. See journal/bugs/large-record-tile-never-shows.md.
func exemptBytes(saved *ledger.Ledger, c int) int64 {
	component, outbox := &saved.Graph.Components[c], saved.Graph.Nodes[c].Outbox
	switch {
	case component.History:
		return saved.Accounts[c].Bytes
	case component.KeepCount == 0 || outbox == graph.None || !saved.Expires(outbox) || saved.Flows[outbox].Head == saved.Gone(outbox):
		return 0
	}
	return saved.BytesAfter(outbox, saved.Flows[outbox].Head-1)
}

// counted is the part of what a component holds that counts toward the present limit.
func (r review) counted(c int, bytes int64) int64 {
	if r.limit.exempt == 0 {
		return bytes
	}
	return max(bytes-exemptBytes(r.saved, c), 0)
}
