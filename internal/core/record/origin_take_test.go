package record

import (
	"bytes"
	"testing"
)

// See journal/bugs/large-values-repeat-their-origins.md.
func TestEachStretchOfAnEmissionTakesOnlyItsOwnOrigins(t *testing.T) {
	const runs, inRun, inStretch = 300, 2, 3
	var all []byte
	for run := range int64(runs) {
		all = (&SavedOrigin{Origin: Origin{Time: 1e18 + run, Now: 1e18 + run, Seq: run * inRun}}).AppendRun(all, inRun)
	}
	rest, taken := Chunk{Origins: all}, 0
	for first := uint64(1); first <= runs*inRun; first += inStretch {
		stretch, want := Chunk{First: first, Count: inStretch}, rest
		want.First, want.Count = first, inStretch
		if stretch.TakeOrigins(&rest); !bytes.Equal(stretch.AppendOrigins(nil), want.AppendOrigins(nil)) {
			t.Fatalf("the values from %d on have other origins", first)
		}
		taken += stretch.Size()
		rest.PassOrigins(inStretch)
	}
	if taken > 2*len(all) {
		t.Errorf("origins of %d bytes take %d in stretches", len(all), taken)
	}
}
