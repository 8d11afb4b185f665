package peer

import (
	"encoding/binary"
	"io"
	"log"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

func TestReaderDropsCopiesAndWhatFollowsAGap(t *testing.T) {
	var handled []uint64
	r := reader{handle: func(message []byte) { handled = append(handled, binary.BigEndian.Uint64(message)) }}
	// The burst of 2, 3 and 4 is stored without 3, and then again in full.
	for _, number := range []uint64{1, 2, 4, 2, 3, 4, 5} {
		r.read(binary.BigEndian.AppendUint64(nil, number))
	}
	if !slices.Equal(handled, []uint64{1, 2, 3, 4, 5}) || r.sequence != 7 {
		t.Errorf("handled %v of %d", handled, r.sequence)
	}
}

func TestEveryValueArrivesOnceAndInOrder(t *testing.T) {
	server, err := Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		layout Layout
		losses int
	}{
		"a stream per step":            {Layout{}, 0},
		"packed, with a leader killed": {Layout{Hops: 3, Packed: true}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			system, err := Start(Options{Binary: server, Dir: t.TempDir(), Layout: c.layout})
			if err != nil {
				t.Fatal(err)
			}
			defer system.Close()
			bench := lab.Bench{
				Seed: 1, Shape: workload.Reference, Size: 24, Bodies: 1, Rate: 500, Tick: time.Millisecond,
				Duration: time.Second, Losses: c.losses, Kinds: []lab.Loss{lab.Kill}, Log: log.New(io.Discard, "", 0),
			}
			report, err := bench.Run(t.Context(), system)
			if err != nil || !system.Sound() || report.Sent == 0 || report.Saved != report.Sent || report.Delivered != report.Sent {
				t.Errorf("%v\n%v", err, report)
			}
		})
	}
}
