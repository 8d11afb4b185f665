package host

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/hearthnet/bodyline/internal/host/hooktally"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

// Refusals has the webhooks for the Body that this host has turned away, and that nobody has been told of.
func (b *Body) Refusals() *hooktally.Book { return b.refusals() }

// BadTokens lists those that had no good token.
func (b *Body) BadTokens() []hooktally.Tally { return b.refusals().BadTokens("") }

func (b *Body) openRefusals() *hooktally.Book {
	path := filepath.Join(b.Resources().dir, "refusals.json")
	var tallies []hooktally.Tally
	if err := hostdir.ReadJSON(path, &tallies); err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.logger.Warn("cannot read which webhooks were refused before this start", "error", err)
	}
	return hooktally.Open(tallies, func(tallies []hooktally.Tally) {
		if err := writeJSON(path, tallies); err != nil {
			b.logger.Warn("cannot keep the count of refused webhooks", "error", err)
		}
	})
}
