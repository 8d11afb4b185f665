package history_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

func TestRecoveriesThatAreExcusedForAnotherSourceAreCounted(t *testing.T) {
	count := func(shape workload.Shape, host string) (held int64) {
		for seed := range uint64(300) {
			s := newStory(t, shape, seed, 40)
			s.Disturbed(0, []string{host})
			held += s.Summary().HeldBehind
		}
		return held
	}
	some, whole, apart := count(workload.Mixed, "disk"), count(workload.Mixed, "all"), count(workload.Reference, "disk")
	if t.Log(some, "in mixed programs"); some == 0 || whole != 0 || apart != 0 {
		t.Errorf("it counts %d where every component has a host, and %d where no paths meet", whole, apart)
	}
}
