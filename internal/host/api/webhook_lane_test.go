package api

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/host/access"
)

func TestALaneThatWasJustAnsweredSendsNothingAgainForACallerThatHasGone(t *testing.T) {
	var l lane
	l.answered.Store(access.Clock() + 60_000) // It stays fresh however slowly this runs.
	l.waiting.Store(&service.Caller{Gone: func() bool { return true }}, nil)
	if !l.deserted() {
		t.Error("the lane would send its value again")
	}
}
