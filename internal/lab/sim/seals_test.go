package sim

import (
	"bytes"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestEveryMemberAtHomeRecordsItsSealKey(t *testing.T) {
	t.Parallel()
	play := scripted(3, func(w *world) { w.expectRemote(); w.light, w.foundedOld, w.mixed = true, false, false }, func(w *world) {
		w.join(nil, func() {})
		w.kill(w.leader())()
		w.settle()
		for _, link := range w.ask(body.Question{History: true}).History {
			if bytes.Contains(link.Record, wire.MustJSON(w.machines[0].opener().Reader())) {
				w.fail("any watcher can read a member's pass in %s", link.Record)
			}
		}
		for _, m := range w.members() {
			if key := w.newest.MemberByKey(m.key).SealKey; !bytes.Equal(key, m.opener().Reader()) {
				w.fail("the key of %s is recorded as %x", m.name, key)
			}
		}
	})
	for seed := range uint64(3) {
		if result := play(seed); result.Failure != "" {
			t.Errorf("seed %d: %s", seed, result.Failure)
		}
	}
}
