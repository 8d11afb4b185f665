package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// racedDisk lets a write land just before one of the next reads, as a checkpoint on another goroutine can.
type racedDisk struct {
	testkit.Memory
	reads int
	write func()
}

func (d *racedDisk) count() {
	if d.reads--; d.reads < 0 {
		d.land()
	}
}

func (d *racedDisk) land() {
	if write := d.write; write != nil {
		d.write = nil
		write()
	}
}

func (d *racedDisk) Get(key []byte) ([]byte, error) { d.count(); return d.Memory.Get(key) }

func (d *racedDisk) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	d.count()
	return d.Memory.Scan(lo, hi, visit)
}

// store changes one key of count's state as a step would, with its share of the account.
func (r *rig) store(key, value string) {
	size := func(value []byte) int64 { return int64(min(len(value), 1) * (len(key) + len(value))) }
	r.Accounts[count].Bytes += size([]byte(value)) - size(r.State(count, []byte(key)))
	r.fresh.write(r.stateFolder(count, false), record.AppendWrite(nil, []byte(key), []byte(value)))
}

// written makes a checkpoint, and returns its writes.
func (r *rig) written() (changes []disk.Change) {
	c := r.BeginCheckpoint()
	testkit.Must(r, c.Write(watchedDisk{r.disk, &changes}))
	r.EndCheckpoint(c)
	return changes
}

type watchedDisk struct {
	testkit.Memory
	changes *[]disk.Change
}

func (d watchedDisk) Write(changes []disk.Change) error {
	*d.changes = changes
	return d.Memory.Write(changes)
}

func (r *rig) storedKeys(kind byte) (n int) {
	for key := range r.disk {
		if key[1] == kind {
			n++
		}
	}
	return n
}

func TestStateAgreesWithAMapInEitherFormAndBetweenThem(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	random, r, model := rand.New(rand.NewPCG(1, 2)), newRig(t), map[string]string{}
	anyKey := func() string { return strings.TrimPrefix(fmt.Sprint(random.IntN(60)), "0") }
	change := func(n, size int) {
		for range n {
			key, value := anyKey(), strings.Repeat(fmt.Sprint(random.IntN(10)), random.IntN(3)*size)
			if r.store(key, value); value == "" {
				delete(model, key)
			} else {
				model[key] = value
			}
		}
	}
	check := func() {
		key, most := anyKey(), 1+random.IntN(70)
		if random.IntN(2) == 0 {
			if got := r.State(count, []byte(key)); string(got) != model[key] {
				t.Fatalf("%q has %.20q, want %.20q", key, got, model[key])
			}
			return
		}
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(k string) bool { return k < key })
		got := r.StateFrom(count, []byte(key), most, 1<<30)
		if !slices.EqualFunc(got, keys[:min(most, len(keys))], func(p Pair, k string) bool { return string(p.Key) == k && string(p.Value) == model[k] }) {
			t.Fatalf("%d pairs from %q are wrong; the keys are %q", len(got), key, keys)
		}
	}
	moves := map[[2]bool]int{}
	for range 600 {
		size := []int{0, 1, 300, 5000}[random.IntN(4)]
		change([]int{0, 2, 40, 300}[random.IntN(4)], size)
		c, raced := r.BeginCheckpoint(), &racedDisk{Memory: r.disk, reads: random.IntN(3)}
		r.state, raced.write = raced, func() { testkit.Must(t, c.Write(r.disk)) }
		moves[[2]bool{len(r.paged) > 0, len(r.next) > 0}]++
		for range 4 {
			check()
			change(random.IntN(2), size)
		}
		raced.land()
		r.EndCheckpoint(c)
		if check(); random.IntN(5) == 0 {
			r.restart()
			check()
		}
		if r.storedKeys(pageKeys) > 0 && r.storedKeys(stateKeys) > 0 || r.Err() != nil {
			t.Fatalf("the state is stored in both forms, or reading failed: %v", r.Err())
		}
	}
	if len(moves) < 4 {
		t.Errorf("the forms went only %v", moves)
	}
}

func TestASmallStateIsOneStoredKeyAndALargeOneWritesOnlyWhatChanged(t *testing.T) {
	r := newRig(t)
	for i := range 1000 {
		r.store(fmt.Sprint(i), "twenty bytes of text")
	}
	if r.written(); r.storedKeys(pageKeys) != 1 || r.storedKeys(stateKeys) != 0 {
		t.Fatalf("1,000 small keys are stored as %d pages and %d keys", r.storedKeys(pageKeys), r.storedKeys(stateKeys))
	}
	if changes := r.written(); len(changes) != 1 || r.Rewritten() != 0 {
		t.Errorf("a checkpoint of no change made %d writes", len(changes))
	}
	if r.store("1", "x"); r.Rewritten() != int(r.Accounts[count].Bytes) {
		t.Errorf("a changed page counts as %d bytes", r.Rewritten())
	}
	for i := range 4000 {
		r.store(fmt.Sprint(i), "twenty bytes of text")
	}
	r.written()
	r.store("1", "x")
	if changes := r.written(); len(changes) != 2 || !bytes.Equal(changes[0].Value, []byte("x")) || r.storedKeys(pageKeys) != 0 {
		t.Errorf("one change to a large state made %d writes", len(changes))
	}
}

func TestPagesTogetherAreBounded(t *testing.T) {
	r := newRig(t)
	r.Accounts = slices.Repeat(r.Accounts[:1], 500)
	for _, size := range []int64{pageBytes / 8, pageBytes, 2 * pageBytes} {
		for c := range r.Accounts {
			r.Accounts[c].ID, r.Accounts[c].Bytes = uint64(c), size
			r.put(r.stateFolder(c, false), nil, []byte("x"))
		}
		if r.paged, _ = r.choosePages(); len(r.paged) == 0 || int64(len(r.paged))*size > 2*allPagesBytes {
			t.Errorf("%d states of %d bytes are pages", len(r.paged), size)
		}
	}
}

func TestAPageThatIsCutShortIsDamage(t *testing.T) {
	for name, use := range map[string]func(*rig) error{
		"read":      func(r *rig) error { r.State(count, []byte("a")); return r.Err() },
		"rewritten": func(r *rig) error { return r.BeginCheckpoint().Write(r.disk) },
	} {
		r := newRig(t)
		r.store("a", "first")
		r.written()
		r.store("b", "second")
		key := r.pageKey(r.Accounts[count].ID)
		testkit.Must(t, r.disk.Write([]disk.Change{{Key: key, Value: pack("a", "first")[:4]}}))
		if r.read = nil; !errors.Is(use(r), disk.ErrDamaged) {
			t.Errorf("a page that is %s shows no damage", name)
		}
	}
}
