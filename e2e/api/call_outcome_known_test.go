package api

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/read-failure-leaves-call-unknown.md.
func TestARepeatedCallLearnsOfALargeFailureThatHasBeenRead(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the call gave 504, and its repeat 504") {
		return
	}
	failAfterATimeout(t, "order = value, call = value.call, rest = range(0, 90000)")
}

// See journal/bugs/call-told-of-anothers-failure.md.
func TestACallLearnsOfAFailureWhoseIDAFunctionHasMoved(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the call gave 504, and its repeat 504") {
		return
	}
	failAfterATimeout(t, "order = { call = lower(value.call), seats = value.seats }")
}
