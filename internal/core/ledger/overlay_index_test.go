package ledger

import (
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// busyOverlay has 80,000 writes and deletions, in 5 folders of so many keys.
func busyOverlay(keys uint64) (o overlay, want changedKeys) {
	random := rand.New(rand.NewPCG(keys, 1))
	for range 8000 {
		f, writes := folder{stateKeys, random.Uint64N(5)}, []byte(nil)
		for range 10 {
			key, value := strconv.AppendUint(nil, random.Uint64N(keys), 10), strconv.AppendUint(nil, random.Uint64()|1<<63, 10)[:random.IntN(12)]
			writes, want.of(f.number())[string(key)] = record.AppendWrite(writes, key, value), value
		}
		o.write(f, writes)
	}
	return o, want
}

func TestAnIndexHasTheLastWriteOfEachKey(t *testing.T) {
	for _, keys := range []uint64{1, 200, 2000, 1e8, 1e10} {
		o, want := busyOverlay(keys)
		if o.indexSome(sliceBytes); !reflect.DeepEqual(o.all(), want) || o.changed(folder{stateKeys, 0}) == nil || !reflect.DeepEqual(o.all(), want) {
			t.Errorf("with %d keys in a folder, it has others", keys)
		}
	}
}
