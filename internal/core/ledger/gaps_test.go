package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

type scanCounter struct {
	disk.Reader
	scans int
}

func (s *scanCounter) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	s.scans++
	return s.Reader.Scan(lo, hi, visit)
}

func TestSkippingGapsFindsTheSameKeysInFewerScans(t *testing.T) {
	random, k := rand.New(rand.NewPCG(1, 2)), keys{}
	for range 200 {
		stored, used := testkit.Memory{}, random.IntN(8)
		for range used {
			f := folder{[]byte{stateKeys, timerKeys}[random.IntN(2)], random.Uint64N(40)}
			for range 1 + random.IntN(3) {
				stored[string(k.path(f, []byte{byte(random.IntN(4))}))] = []byte{1}
			}
		}
		counter := &scanCounter{Reader: stored}
		skipping := &gapReader{Reader: counter}
		compare := func(f folder, from []byte, most int) {
			var found [2][]string
			for i, reader := range []disk.Reader{stored, skipping} {
				testkit.Must(t, reader.Scan(k.path(f, from), k.end(f), func(key, _ []byte) bool {
					found[i] = append(found[i], string(key))
					return len(found[i]) < most
				}))
			}
			if !slices.Equal(found[0], found[1]) {
				t.Fatalf("%v has %q, and not %q", f, found[0], found[1])
			}
		}
		for i := range uint64(80) {
			compare(folder{stateKeys + byte(i/40), i % 40}, nil, 9)
		}
		if counter.scans > used+2 {
			t.Fatalf("%d folders with keys took %d scans", used, counter.scans)
		}
		for range 100 {
			compare(folder{stateKeys + byte(random.IntN(2)), random.Uint64N(40)}, []byte{byte(random.IntN(4))}, 1+random.IntN(3))
		}
	}
}
