package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/holders"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// passNotice is an entry that was made after a new secret for the relays had been saved. An entry is stored with the
// commit index that it came with, so a holder that has this one uses the new secret even after a restart.
type passNotice struct {
	secret ident.Hash
	// index is 0 until the entry is saved.
	index uint64
}

// settlePass lets the relays forget the old pass, once no holder can need it. See journal/bugs/former-member-keeps-relay.md.
func (l *Leader) settlePass(f *holders.Facts) {
	v := l.speculative.View
	settings, notice := v.Settings, &l.passNotice
	if settings.RelayPass != view.PassRenewed {
		return
	}
	if notice.secret != settings.RelaySecret && l.saved.View.Settings.RelaySecret == settings.RelaySecret {
		*notice = passNotice{secret: settings.RelaySecret}
		l.confirm(func() {
			if notice.secret == settings.RelaySecret {
				notice.index = l.saved.Index
			}
		})
	}
	lacking := false
	for _, p := range f.Progress {
		if v.Holders.Votes(p.ID) && (notice.secret != settings.RelaySecret || notice.index == 0 || p.Match < notice.index) {
			lacking = true
			if slices.Contains(f.Ready, p.ID) { // The return of any other brings a review.
				l.steward.Due = min(l.steward.Due, f.Now+timing.ReconfigInterval)
			}
		}
	}
	if !lacking {
		l.decide(record.Command{Settings: &settings, Renews: v.Height}, nil)
	}
}
