package rig

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// bookmarks holds the bookmark of each rig's Body, which is its test.
var bookmarks sync.Map

func (r *Rig) Bookmark(context.Context) (string, error) {
	mark, _ := bookmarks.LoadOrStore(r.T, "")
	return mark.(string), nil
}

func (r *Rig) SetBookmark(_ context.Context, text string) error {
	bookmarks.Store(r.T, text)
	if r.OnBookmark != nil {
		r.OnBookmark(text)
	}
	return nil
}

// missed holds the causes of possible losses, by test.
var missed sync.Map

func (r *Rig) MayHaveMissed(_ context.Context, cause string) error {
	missed.Store([2]any{r.T, cause}, true)
	return nil
}

func (r *Rig) MayBeLost(cause string) { missed.Store([2]any{r.T, cause}, true) }

// HasMissed reports whether a possible loss has been reported with these words.
func (r *Rig) HasMissed(words string) (found bool) {
	for key := range missed.Range {
		k := key.([2]any)
		found = found || k[0] == r.T && strings.Contains(k[1].(string), words)
	}
	return found
}

func (r *Rig) BeforeUpgrade(context.Context) (body, name string, err error) {
	return r.T.Name(), "it", nil
}

func (r *Rig) Refusals() uint64 { return 0 }

func (r *Rig) Since(_ context.Context, earlier component.Stamp) (component.Stamp, time.Duration, error) {
	now := time.Now()
	return component.Stamp{Nanos: now.UnixNano(), Epoch: 1}, now.Sub(time.Unix(0, earlier.Nanos)), nil
}
