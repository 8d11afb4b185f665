package judge

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func (b *Metadata) applyStamp(r *wire.Reader) *record.Rejection {
	at := r.Int()
	if r.Err() != nil || r.More() {
		return record.ErrMalformed
	}
	if rejection := b.requireVersion(record.StampsSince); rejection != nil {
		return rejection
	}
	b.Time = at
	return nil
}

// IsOverdue reports whether a component may have a timer that is due.
func (b *Metadata) IsOverdue(c int) bool {
	due, known := b.FirstDue(c)
	return b.Accounts[c].Timers > 0 && (!known || due <= b.Corrected(b.Now()))
}

// FirstDue returns when a component's first timer is due, as its host last said.
func (b *Metadata) FirstDue(c int) (due int64, known bool) {
	account := &b.Accounts[c]
	if account.Timers == 0 || account.Due == 0 {
		return 0, false
	}
	return b.View.Clock.Corrected(account.Due, account.ClockEpoch), true
}

func (b *Metadata) Now() view.Noted { return view.Noted{At: b.Time, Epoch: b.View.Plan.Epoch} }

// Corrected is Clock.Corrected, and 0 if nothing was noted.
func (b *Metadata) Corrected(n view.Noted) int64 {
	if n.At == 0 {
		return 0
	}
	return b.View.Clock.Corrected(n.At, n.Epoch)
}

// Beginning returns when the deploy was that a component's first call follows, or 0 if that was before format 3.
func (b *Metadata) Beginning(c int) int64 {
	if account := &b.Accounts[c]; account.Version == 0 {
		return b.Corrected(cmp.Or(account.Added, b.Deployed))
	}
	return b.Corrected(b.Deployed)
}

// added returns the Added of a component that a deploy keeps.
func (b *Metadata) added(c int) view.Noted {
	node, account := b.Graph.Nodes[c], &b.Accounts[c]
	_, placed := b.View.Plan.HostOf(c)
	emitted := slices.ContainsFunc(b.Flows[node.Out:node.Out+node.Outs], func(f StreamProgress) bool { return f.Head > 0 })
	if account.Version > 0 || emitted || placed && b.View.Plan.Program == b.View.Program {
		return view.Noted{}
	}
	return cmp.Or(account.Added, b.Deployed)
}
