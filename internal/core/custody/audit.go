package custody

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A blob that was written or read within proofLasts of a change of holders is not read again for it.
const proofLasts = time.Minute

// audit reads every blob during a change of holders. One that may become the only holder, or have the only copy, does so before it too, and reads its state.
// Nothing else reads them before they are used, so a damaged copy would let the last sound one leave.
type audit struct {
	// of is where the change began in the log, and since is the time from which proofs count.
	of     view.Place
	begun  bool
	since  time.Duration
	unread []ledger.Use
	// stateRead is nil unless the state must be read.
	stateRead *bool
}

func (c *Custody) pollAudit() {
	a, view, store := &c.audit, c.saved.View, c.member.Blobs
	heir := c.member.Leads && c.member.SoonAlone ||
		view.AwaitsHeir() && (len(view.Holders.Voters) > 1 || !view.Holders.Votes(c.member.Replica.ReplicaID()))
	if !heir && len(view.Holders.Outgoing) == 0 {
		*a = audit{}
		return
	}
	if !a.begun || a.of != view.JointAt || heir && a.stateRead == nil {
		*a = audit{of: view.JointAt, begun: true, since: c.member.Now - proofLasts, unread: c.saved.Blobs()}
		if heir {
			read := new(bool)
			a.stateRead = read
			c.member.Replica.Prove(func() {
				// The proof has emptied the kernel's cache, so only what is read from now on is known to be on the disk.
				if *read = true; a.stateRead == read {
					a.since = c.member.Env.Now()
				}
			})
			c.member.WakeAt(c.member.Now)
		}
	}
	if a.stateRead != nil && !*a.stateRead {
		return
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
	return c.audit.begun && c.audit.of == c.saved.View.JointAt && len(c.audit.unread) == 0 && (c.audit.stateRead == nil || *c.audit.stateRead)
}
