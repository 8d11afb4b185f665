package ledger

const maxBookmarkBytes = 1 << 20

// Bookmark asks for the text that a source keeps from one tenure to the next, and replaces it
// unless Text is nil.
type Bookmark struct {
	Component string  `json:"component"`
	Tenure    uint64  `json:"tenure"`
	Text      *string `json:"text,omitempty"`
}

func (b *Metadata) bookmark(mark *Bookmark) (Result, *Rejection) {
	c, known := b.Graph.Index(mark.Component)
	if tenure, held := b.View.Tenures[mark.Component]; !known || !held || tenure.ID != mark.Tenure {
		return Result{}, reject(Superseded, "tenure %d of %s is over", mark.Tenure, mark.Component)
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
