package edge

import (
	"sync"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// memo is a text that an attender leaves for its later tenures, as its component's bookmark. It is only a hint, so no action waits for it.
type memo struct {
	mu   sync.Mutex
	text string
	// loaded is set once the text is that of the Body, and changed while it has yet to be saved.
	loaded, changed bool
}

// Memo has change replace the text. It does nothing until that has been loaded, or before version 5.
func (m *memo) Memo(change func(text string) string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.loaded {
		text := change(m.text)
		m.text, m.changed = text, m.changed || text != m.text
	}
}

func (f *effect) loadMemo() {
	if _, attends := f.instance.Effect.(attender); !attends || f.askedMemo || f.edges.Member.View().Version < 5 {
		return
	}
	f.askedMemo = true
	f.edges.Member.Submit(record.Command{Bookmark: &record.Bookmark{Component: f.shape.Name, Tenure: f.ID}}, func(result record.Result, err *body.Error) {
		f.memo.mu.Lock()
		defer f.memo.mu.Unlock()
		f.memo.text, f.memo.loaded, f.askedMemo = result.Bookmark, err == nil, err == nil || !passing(err)
	})
}

// saveMemo follows each round.
func (f *effect) saveMemo() {
	f.loadMemo()
	f.memo.mu.Lock()
	text, changed := f.memo.text, f.memo.changed
	f.memo.changed = false
	f.memo.mu.Unlock()
	if changed {
		f.report(record.Command{Bookmark: &record.Bookmark{Component: f.shape.Name, Tenure: f.ID, Text: &text}})
	}
}
