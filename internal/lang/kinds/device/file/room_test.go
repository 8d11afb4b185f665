package file

import (
	"math"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// The value may have expired or been dropped, which only a component that runs finds out.
func TestALineThatDidNotFitIsForgottenInAWhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "out")
	synctest.Test(t, func(t *testing.T) {
		if noteIfFull(path, math.MaxInt, syscall.ENOSPC); checkRoom(path) == nil && math.MaxInt > math.MaxInt32 {
			t.Error("the line fits")
		}
		if time.Sleep(time.Minute); checkRoom(path) != nil {
			t.Error("it is still refused")
		}
	})
}
