package fleet

import (
	"testing"
	"time"
)

func TestAHostThatNeverStartsExcusesNoReturn(t *testing.T) {
	for _, c := range []struct {
		took, starting time.Duration
		late           bool
	}{{5, 0, false}, {6, 0, true}, {8, 3, false}, {9, 3, true}, {60, 60, true}} {
		if got := isLate(c.took*time.Second, c.starting*time.Second); got != c.late {
			t.Errorf("a return of %d s, of which the start took %d, is late: %v", c.took, c.starting, got)
		}
	}
}
