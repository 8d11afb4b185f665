package edge

import (
	"os"
	"testing"
)

func TestAJobDoesNotHoldUpAnExecThatNothingReads(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	h := up(t, 1, `
input "in" { type = int }
exec "play" {
  from    = in
  timeout = "1h"
  command = ["sh", "-c", "touch $0/$BODYLINE_SEQ; while [ -d $0 ]; do sleep 1; done &", %q]
}`, folder)
	h.wire("host1")
	h.send(1, 2)
	h.eventually("both have run", func() bool {
		runs, _ := os.ReadDir(folder)
		return len(runs) == 2
	})
}
