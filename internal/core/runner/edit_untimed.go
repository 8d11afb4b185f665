package runner

import (
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// When a deploy gives a window a `for`, or a script a `deadline`, each key that it has needs a timer. Before its first call,
// the unit gets its keys from the leader in pages, and makes a call for each page. Its steps say meanwhile that the
// deploy is still owed, so a new plan starts the pages again. It takes no value until the last, so its keys stand still.

// untimed is how far a unit has got through its keys.
type untimed struct {
	holding *shape.Holding
	// page holds the keys in hand. With none, the next page starts at the key from.
	page []string
	from string
}

// askForKeys reports whether the unit must first wait for a page.
func (u *unit) askForKeys() bool {
	if u.untimed == nil || len(u.untimed.page) > 0 {
		return false
	}
	u.listing = true
	u.runner.Link.Ask(wire.AppendBytes(wire.AppendUints(nil, briefing.AboutKeys, uint64(u.index)), u.untimed.from))
	return true
}

// readKeys takes a page. The first that has no key with the prefix is the end.
func (r *Runner) readKeys(in *wire.Reader) bool {
	u := r.unit(in.Small())
	if u == nil || !u.listing {
		return false
	}
	for in.More() {
		if key := string(in.Bytes()); strings.HasPrefix(key, u.untimed.holding.Prefix) {
			u.untimed.page, u.untimed.from = append(u.untimed.page, key), key+"\x00"
		}
	}
	if u.listing = false; len(u.untimed.page) == 0 {
		u.untimed = nil
	}
	r.wake(u)
	return in.Err() == nil
}

// timePage returns the call for the page in hand.
func (u *unit) timePage() func(component.Context) error {
	holding, keys := u.untimed.holding, u.untimed.page
	return func(ctx component.Context) error {
		handover.StartTimers(ctx, u.instance.Processor, holding, keys)
		return nil
	}
}
