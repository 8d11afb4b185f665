package api

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/host/access"
)

func TestOneHangUpDoesNotEndAWorkingLaneForOthers(t *testing.T) {
	var l sharedSender
	l.answered.Store(access.Clock() + 60_000)
	l.waiting.Store(&service.Caller{Gone: func() bool { return true }}, nil)
	l.waiting.Store(&service.Caller{Gone: func() bool { return false }}, nil)
	if l.deserted() {
		t.Error("the caller that still waits would get no outcome")
	}
}
