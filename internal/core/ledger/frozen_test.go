package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAFrozenStateStaysAsItWasThroughChangesAndCheckpoints(t *testing.T) {
	t.Parallel()
	random, r, model := rand.New(rand.NewPCG(3, 4)), newRig(t), map[string]string{}
	anyKey := func() string { return strings.TrimPrefix(fmt.Sprint(random.IntN(60)), "0") }
	var checks []func()
	changeAndFreeze := func(n, size int) {
		for range n {
			key, value := anyKey(), strings.Repeat(fmt.Sprint(random.IntN(10)), random.IntN(3)*size)
			r.store(key, value)
			model[key] = value
		}
		frozen, then := r.Freeze(count, r.disk), maps.Clone(model)
		checks = append(checks, func() {
			defer frozen.Close()
			from, to, most := min(anyKey(), anyKey()), max(anyKey(), anyKey()), 1+random.IntN(40)
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(then)), func(key string) bool { return key < from || key >= to || then[key] == "" })
			var got []string
			testkit.Must(t, frozen.Scan(from, to, func(key string, stored []byte) bool {
				if got = append(got, strings.Clone(key)); string(stored) != then[key] {
					t.Fatalf("%q has %.20q, want %.20q", key, stored, then[key])
				}
				return len(got) < most
			}))
			if !slices.Equal(got, want[:min(most, len(want))]) {
				t.Fatalf("%d keys from %q to %q are %q, want %q", most, from, to, got, want)
			}
		})
	}
	for range 200 {
		size := []int{0, 1, 300, 5000}[random.IntN(4)]
		changeAndFreeze([]int{0, 2, 40, 300}[random.IntN(4)], size)
		c := r.BeginCheckpoint()
		changeAndFreeze(5, size)
		testkit.Must(t, c.Write(r.disk))
		changeAndFreeze(5, size)
		for r.EndCheckpoint(c); len(checks) > 4; checks = checks[1:] {
			checks[0]()
		}
	}
}

// boundedScans notes where the last scan was told to end.
type boundedScans struct {
	disk.Reader
	end []byte
}

func (b *boundedScans) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	b.end = hi
	return b.Reader.Scan(lo, hi, visit)
}

// A store passes over deleted keys in silence, so a visitor cannot end its search.
func TestAFrozenScanTellsTheStoreWhereItEnds(t *testing.T) {
	r := newRig(t)
	frozen := r.Freeze(count, r.disk)
	defer frozen.Close()
	store := &boundedScans{Reader: frozen.stored.state}
	frozen.stored.state = store
	testkit.Must(t, frozen.Scan("a", "b", func(string, []byte) bool { return true }))
	want(t, store.end, r.path(frozen.folder, []byte("b"))...)
}
