package custody

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
)

// A blob that was written or read within proofLasts of a change of holders is not read again for it.
const proofLasts = time.Minute

// audit reads every blob during a change of holders. Nothing else reads one before it is used, so a
// damaged copy would let the last sound one leave.
type audit struct {
	// of is where the change began in the log, and since is the time from which proofs count.
	of     ledger.Place
	begun  bool
	since  time.Duration
	unread []ledger.Use
}

func (c *Custody) pollAudit() {
	a, view, store := &c.audit, c.saved.View, c.member.Blobs
	if len(view.Holders.Outgoing) == 0 {
		*a = audit{}
		return
	}
	if !a.begun || a.of != view.JointAt {
		*a = audit{of: view.JointAt, begun: true, since: c.member.Now - proofLasts, unread: c.saved.Blobs()}
	}
	// One that is not sealed is among those that are lacking.
	for len(a.unread) > 0 && (!store.Sealed(a.unread[0].ID) || store.ProvenSince(a.unread[0].ID, a.since)) {
		a.unread = a.unread[1:]
	}
	for _, use := range a.unread[:min(len(a.unread), repairs)] {
		if !store.ProvenSince(use.ID, a.since) {
			store.Check(use.ID)
		}
	}
}

func (c *Custody) audited() bool {
	return c.audit.begun && c.audit.of == c.saved.View.JointAt && len(c.audit.unread) == 0
}
