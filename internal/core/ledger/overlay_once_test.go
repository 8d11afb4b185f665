package ledger

import (
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
)

func TestAPageThatComesAndGoesBetweenCheckpointsLeavesNoDeletion(t *testing.T) {
	for table, want := range map[record.BrokerTable][]string{record.BrokerInFlight: {"stays", "stored"}, record.BrokerUsers: {"passes", "stays", "stored"}} {
		o, f := new(overlay), brokerFolder(table)
		o.write(f, pack("stored", "", "passes", "1", "stays", "2"))
		o.write(f, pack("passes", "", "stored", ""))
		for _, keys := range []map[string][]byte{o.changed(f), o.all()[f.number()]} {
			if got := slices.Sorted(maps.Keys(keys)); !slices.Equal(got, want) {
				t.Errorf("table %d has changes to %q, want %q", table, got, want)
			}
		}
	}
}

func TestALargeMessageThatHasGoneIsNoLongerHeld(t *testing.T) {
	r, state := newRig(t), folder{stateKeys, 1}
	write := func(key string, size int) {
		savedShelf{r.Ledger}.WriteBroker(record.BrokerStep{Writes: record.AppendBrokerWrite(nil, record.BrokerLarge, key, make([]byte, size))})
	}
	// State is indexed as it is read, which here is at each place around the block that goes.
	for reads := range 8 {
		key := strconv.Itoa(reads)
		for i, step := range []func(){func() { write(key, 1<<20) }, func() { r.fresh.write(state, pack("key", key)) }, func() { write(key, 0) }} {
			if step(); reads>>i&1 == 1 {
				r.fresh.changed(state)
			}
		}
		if got := r.get(state, []byte("key")); string(got) != key || r.BrokerValue(record.BrokerLarge, []byte(key)) != nil || r.Held() > 1<<19 {
			t.Fatalf("with reads %03b, the state is %q and %d bytes are held", reads, got, r.Held())
		}
	}
}
