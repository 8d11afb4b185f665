package sim

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/seals.md#what-it-does-not-hide.
func TestARemovedMemberLacksTheSecretOfLaterLargeValues(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the secret is still the one") {
		return
	}
	requirePass(t, scripted(3, (*world).expectRemote, func(w *world) {
		remote, laptop := w.addRemote()
		secret := func() ident.Hash { return w.newest.MemberByKey(remote.key).BlobSecret }
		w.await("a secret", settleLimit, func() bool { return !secret().IsZero() })
		before := secret()
		laptop.retiring = true
		w.command(record.Command{Retire: &record.Retire{Name: laptop.name}}, func(record.Result) {})
		w.await("the laptop's removal", settleLimit, func() bool { return w.newest.MemberByKey(laptop.key) == nil })
		if w.wait(history.RecoveryLimit); secret() == before {
			w.fail("the secret is still the one that %s had", laptop.name)
		}
	})(1), 1)
}
