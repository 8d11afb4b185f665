package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
)

const (
	MaxBookmarkBytes = 1 << 20
	maxMissedBytes   = 200
)

func (b *Metadata) bookmark(mark *record.Bookmark) (record.Result, *record.Rejection) {
	if mark.Footprints != nil {
		return b.footprints(mark.Footprints)
	}
	c, known := b.Graph.Index(mark.Component)
	if tenure, held := b.View.Tenures[mark.Component]; !known || !held || tenure.ID != mark.Tenure {
		return record.Result{}, record.Reject(record.Superseded, "tenure %d of %s is over", mark.Tenure, mark.Component)
	}
	if mark.Missed != "" {
		if len(mark.Missed) > maxMissedBytes {
			return record.Result{}, record.Reject(record.Invalid, "the cause has %d bytes, and the limit is %d", len(mark.Missed), maxMissedBytes)
		}
		b.noteMissed(mark.Component, mark.Missed)
		return record.Result{}, nil
	}
	if mark.Text == nil {
		return record.Result{Bookmark: b.Accounts[c].Bookmark, Formerly: b.Accounts[c].Formerly}, nil
	}
	if len(*mark.Text) > MaxBookmarkBytes {
		return record.Result{}, record.Reject(record.Invalid, "the bookmark has %d bytes, and the limit is %d", len(*mark.Text), MaxBookmarkBytes)
	}
	b.Accounts[c].Bookmark = *mark.Text
	return record.Result{}, nil
}

// noteMissed lists a possible loss, in place of any earlier one with its cause.
func (b *Metadata) noteMissed(component, cause string) {
	b.Losses = slices.DeleteFunc(b.Losses, func(l record.Loss) bool { return l.Component == component && l.Unseen == cause })
	b.AddLoss(record.Loss{Component: component, Time: b.Time, Unseen: cause})
}
