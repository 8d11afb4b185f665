package program

import (
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// readPreference leaves the attribute out of the fingerprints, since it changes nothing that a display keeps.
func (b *builder) readPreference() {
	if !b.d.IsDisplay() {
		return
	}
	t, found := b.find("prefer")
	if !found {
		return
	}
	if b.language < record.ScreensVersion {
		b.Fail("prefer", "prefer needs version %d, which this Body has yet to reach; finish its upgrade first", record.ScreensVersion)
	}
	words, _ := b.constant(t, value.ListOf(value.StringType))
	for _, word := range words.Items() {
		b.budget.Hold(t.Range(), int64(len(word.Text())))
		b.d.Prefers = append(b.d.Prefers, word.Text())
	}
}
