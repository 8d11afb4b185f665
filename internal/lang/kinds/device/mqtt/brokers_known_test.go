package mqtt_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// See journal/bugs/mqtt-other-brokers.md.
func TestATwinCountsThoughTheFirstsAcknowledgementWasNeverConfirmed(t *testing.T) {
	if known.Bug(t, `got ["1" "2"]`) {
		return
	}
	withEachQuirk(t, func(t *testing.T, b *otherBroker, s *rig.Run) {
		b.publish("1")
		s.SaveUntil("1")
		rig.Receive(t, s.Readings) // The broker has freed the number, and the host dies before it saves that.
		s.Stop()
		b.publish("1", "2")
		s.Start().SaveUntil("2")
		rig.Equal(t, s.Emitted, "1", "1", "2")
	})
}
