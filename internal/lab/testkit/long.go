package testkit

import (
	"os"
	"testing"
)

// Full is set if the long tests are to run too.
var Full = os.Getenv("BODYLINE_FULL") == "1"

// Long skips a test unless BODYLINE_FULL=1. It marks those that take over about a second, assert a time limit
// or show a known bug.
func Long(t testing.TB) {
	t.Helper()
	if !Full {
		t.Skip("a long test; set BODYLINE_FULL=1 to run it")
	}
}

// Short reports whether a test is to try fewer seeds or smaller sizes, as it does unless the run is Full and lacks -short.
func Short() bool { return !Full || testing.Short() }
