package ledger

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// applyPacked applies one compressed entry, and then overwrites the buffer that it was unpacked in.
func (r *rig) applyPacked(records ...[]byte) {
	r.Helper()
	entry := record.BeginEntry(nil, 1, 0)
	for _, record := range records {
		entry = wire.AppendBytes(entry, record)
	}
	var buffer []byte
	r.Apply(r.Index+1, r.term, record.PackEntry(entry), func(_ record.Result, rejection *record.Rejection) {
		if buffer = r.arrivals.lent; rejection != nil || buffer == nil {
			r.Fatalf("the verdict is %v, with %d bytes unpacked", rejection, len(buffer))
		}
	})
	clear(buffer)
}

func TestValuesOutliveTheBufferOfTheirPackedEntry(t *testing.T) {
	a, b := strings.Repeat("a", 300), strings.Repeat("b", 300)
	shifted := program()
	shifted.Components[in].Ports = append(shifted.Components[in].Ports, shifted.Components[in].Ports[0])
	shifted.Components[in].Ports[1].Name = "other"
	for name, last := range map[string]record.Command{
		"alone":    {Barrier: &struct{}{}},
		"watched":  {Watch: &record.Watch{Component: "in", On: true}},
		"deployed": {Deploy: &record.Deploy{Program: shifted}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			sender := r.open("", 1)
			r.applyPacked(sendRecord(sender, 1, a), r.through(a).Append(nil), sendRecord(sender, 2, b), r.Encode(last))
			want(t, r.values(r.Graph.Nodes[in].Inbox), b)
			want(t, r.values(r.Graph.Nodes[lamp].Outbox), a)
			if state := r.State(count, []byte("k")); string(state) != a {
				t.Errorf("the state is %q", state)
			}
		})
	}
}

func TestPackingHidesNoBytesFromTheCheckpoints(t *testing.T) {
	r := newRig(t)
	rec := sendRecord(r.open("", 1), 1, strings.Repeat("a", 80_000))
	packed := record.PackEntry(wire.AppendBytes(record.BeginEntry(nil, 1, 0), rec))
	if len(packed) < 10_000 || len(packed) > 11_000 {
		t.Errorf("80,000 equal bytes were packed into %d", len(packed))
	}
	if r.applyPacked(rec); len(packed)+r.Unlogged() < 80_000 || r.Held() < 80_000 {
		t.Errorf("%d bytes are unlogged and %d held", r.Unlogged(), r.Held())
	}
}

func TestAnEntryThatCannotBeUnpackedIsDamage(t *testing.T) {
	r := newRig(t)
	r.Apply(r.Index+1, r.term, wire.AppendBytes([]byte{1}, "\x40nonsense"), func(record.Result, *record.Rejection) { t.Error("a record was applied") })
	if !errors.Is(r.Err(), disk.ErrDamaged) {
		t.Errorf("the error is %v", r.Err())
	}
}

func TestEditsAgreeWithAMap(t *testing.T) {
	random, o := rand.New(rand.NewPCG(1, 1)), new(overlay)
	folders, model := []folder{{stateKeys, 1}, {stateKeys, 2}, {timerKeys, 1}, {historyKeys, 1}}, changedKeys{}
	for i := range 20_000 {
		f, key, value := folders[random.IntN(4)], strconv.Itoa(random.IntN(40)), strings.Repeat(strconv.Itoa(i), random.IntN(3))
		if model[f.number()] == nil {
			model[f.number()] = map[string][]byte{}
		}
		if random.IntN(30) > 0 {
			o.write(f, pack(key, "overwritten", key, value))
			model[f.number()][key] = []byte(value)
		} else if got := o.changed(f); !maps.EqualFunc(got, model[f.number()], bytes.Equal) {
			t.Fatalf("%v has %q, want %q", f, got, model[f.number()])
		}
	}
	if got := o.all(); !reflect.DeepEqual(got, model) {
		t.Errorf("the checkpoint gets %v, want %v", got, model)
	}
}
