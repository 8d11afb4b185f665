package api

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/call-told-of-anothers-failure.md.
func TestACallLearnsOfAFailureWhoseIDHasBeenInAList(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the call gave 504, and its repeat 504") {
		return
	}
	failAfterATimeout(t, "order = first([value])")
}
