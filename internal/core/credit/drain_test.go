package credit

import (
	"testing"
	"time"
)

func TestBehindOtherBodiesAWindowKeepsAFloor(t *testing.T) {
	w := Window{Path: Path{Crowded: true}}
	for range 10 {
		w.Answered(900*time.Millisecond, w.Size(), ample)
	}
	if w.Size() != crowdFloor {
		t.Errorf("it has %d bytes of credit", w.Size())
	}
}
