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

func TestAnInspectionTellsHoldersWhoseWaitingValuesDiffer(t *testing.T) {
	sound, wrong := newRig(t), newRig(t)
	sound.accept(sound.send(sound.open("door", 1), 1, "shut"))
	wrong.accept(wrong.send(wrong.open("door", 1), 1, "open"))
	if slices.Equal(sound.inspectAll(), wrong.inspectAll()) {
		t.Errorf("holders of %q and of %q have the same sums", sound.values(sound.Graph.Nodes[in].Inbox), wrong.values(wrong.Graph.Nodes[in].Inbox))
	}
}

func TestAnInspectionDoesNotDependOnHowValuesAreStored(t *testing.T) {
	stored, held, wrong := newRig(t), newRig(t), newRig(t)
	const count = 500
	for _, r := range []*rig{stored, held, wrong} {
		sender := r.open("door", 1)
		var underWay *Checkpoint
		for n := range uint64(count) {
			r.accept(r.send(sender, n+1, fmt.Sprint(strings.Repeat("x", 20<<10), n, r == wrong && n == count-1)))
			switch {
			case r != stored:
			case n%7 == 0:
				underWay = r.BeginCheckpoint()
			case n%7 == 1:
				testkit.Must(t, underWay.Write(r.disk))
			case n%7 == 4:
				r.EndCheckpoint(underWay)
			}
		}
	}
	if sums := stored.inspectAll(); len(sums) != 2 || !slices.Equal(sums, held.inspectAll()) || slices.Equal(sums, wrong.inspectAll()) {
		t.Errorf("the sums are %x on disk, %x in memory, and %x with another last value", sums, held.inspectAll(), wrong.inspectAll())
	}
}
