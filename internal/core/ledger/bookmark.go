package ledger

import "slices"

const (
	maxBookmarkBytes = 1 << 20
	maxMissedBytes   = 200
)

// Bookmark asks for the text that a source keeps from one tenure to the next, and replaces it
// unless Text is nil. With Missed, it instead reports that the source may have missed readings, and why.
type Bookmark struct {
	Component string  `json:"component"`
	Tenure    uint64  `json:"tenure"`
	Text      *string `json:"text,omitempty"`
	Missed    string  `json:"missed,omitempty"`
}

func (b *Metadata) bookmark(mark *Bookmark) (Result, *Rejection) {
	c, known := b.Graph.Index(mark.Component)
	if tenure, held := b.View.Tenures[mark.Component]; !known || !held || tenure.ID != mark.Tenure {
		return Result{}, reject(Superseded, "tenure %d of %s is over", mark.Tenure, mark.Component)
	}
	if mark.Missed != "" {
		if len(mark.Missed) > maxMissedBytes {
			return Result{}, reject(Invalid, "the cause has %d bytes, and the limit is %d", len(mark.Missed), maxMissedBytes)
		}
		b.Losses = slices.DeleteFunc(b.Losses, func(l Loss) bool { return l.Component == mark.Component && l.Unseen == mark.Missed })
		b.addLoss(Loss{Component: mark.Component, Time: b.Time, Unseen: mark.Missed})
		return Result{}, nil
	}
	if mark.Text == nil {
		return Result{Bookmark: b.Accounts[c].Bookmark}, nil
	}
	if len(*mark.Text) > maxBookmarkBytes {
		return Result{}, reject(Invalid, "the bookmark has %d bytes, and the limit is %d", len(*mark.Text), maxBookmarkBytes)
	}
	b.Accounts[c].Bookmark = *mark.Text
	return Result{}, nil
}
