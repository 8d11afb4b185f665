package host

import (
	"errors"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/version"
)

func TestNoTrialBeginsBesideABodyThatItWouldRaise(t *testing.T) {
	t.Parallel()
	options := testOptions(t, "old")
	h := run(t, options)
	b := form(t, []*Host{h})[0]
	must(t, h.Abort())
	old := *b.View()
	old.Version = version.Oldest - 1
	must(t, h.identity.save(membership{View: &old, Share: b.share}))

	options.Ceiling = version.Oldest
	_, err := Open(options)
	if !errors.Is(err, version.TooOld{Has: old.Version}) {
		t.Fatalf("the trial began with %v", err)
	}
}
