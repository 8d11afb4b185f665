package coop

import (
	"errors"
	"testing"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/version"
)

func TestABodyThatTheCoopCouldReadIsNotEnrolled(t *testing.T) {
	if _, err := new(Enrolling).seat(&api.Status{Version: 5}); !errors.As(err, new(version.TooOld)) {
		t.Errorf("it gave %v", err)
	}
}
