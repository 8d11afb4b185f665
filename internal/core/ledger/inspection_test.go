package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// inspectAll returns the sum of each stretch of the state.
func (r *rig) inspectAll() (sums []uint64) {
	for from := (record.Inspect{}); len(sums) == 0 || from.Kind != 0; {
		inspection := r.Inspect(from, r.disk)
		found, next, err := inspection.Run()
		inspection.Close()
		testkit.Must(r, err)
		sums, from = append(sums, found.Sum), next
	}
	return sums
}

// The state outgrows a page and shrinks again, while one replica writes checkpoints and the other does not.
func TestAnInspectionDoesNotDependOnHowStateIsStored(t *testing.T) {
	stored, held, random := newRig(t), newRig(t), rand.New(rand.NewPCG(1, 2))
	var underWay *Checkpoint
	for step := range 600 {
		key, value := fmt.Sprint(random.IntN(60)), ""
		if step/150%2 == 0 {
			value = strings.Repeat(fmt.Sprint(step), 800)
		}
		stored.store(key, value)
		held.store(key, value)
		switch step % 7 {
		case 0:
			underWay = stored.BeginCheckpoint()
		case 2:
			testkit.Must(t, underWay.Write(stored.disk))
		case 4:
			stored.EndCheckpoint(underWay)
		}
		if !slices.Equal(stored.inspectAll(), held.inspectAll()) {
			t.Fatalf("the replicas differ after step %d", step)
		}
	}
}

// journal/bugs/holders-differ-unnoticed.md
func TestInspectionsReachEveryKeyOfALargeState(t *testing.T) {
	r, value := newRig(t), strings.Repeat("x", 3<<20)
	for key := range 7 {
		r.store(fmt.Sprint(key), value+"a")
	}
	sound := r.inspectAll()
	if len(sound) != 3 {
		t.Errorf("21 MiB take %d stretches", len(sound))
	}
	for key := range 7 {
		if r.store(fmt.Sprint(key), value+"b"); slices.Equal(r.inspectAll(), sound) {
			t.Errorf("a wrong byte under key %d goes unnoticed", key)
		}
		r.store(fmt.Sprint(key), value+"a")
	}
}
