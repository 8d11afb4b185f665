package sim

import (
	"bytes"
	"testing"
)

func TestEveryMemberAtHomeRecordsItsSealKey(t *testing.T) {
	t.Parallel()
	play := scripted(3, func(w *world) { w.expectRemote(); w.light, w.foundedOld, w.mixed = true, false, false }, func(w *world) {
		w.join(nil, func() {})
		w.kill(w.leader())()
		w.settle()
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
