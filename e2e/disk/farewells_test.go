package disk

import (
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/second-farewell-spoils-first.md
func TestAKeeperHoldsTheFarewellsOfBothOthers(t *testing.T) {
	testkit.Long(t)
	server, pi, laptop := Nightfall(t)
	laptop.Run()
	pi.Await("the morning", func(s bodyline.Status) bool { return s.Settled && s.Members[2].Up && s.Survives == 1 })
	pi.ShutDown()
	SendNumbers(t, server.Dir, 4, 6)
	laptop.Await("a plan without the Pi", func(s bodyline.Status) bool { return s.Settled && !s.Members[1].Up })
	laptop.ShutDown()
	s := pi.Reboot().Await("a majority", LedBy("server", "pi"))
	if s.Members[2].Up {
		t.Error("the laptop is back")
	}
	ReceiveSums(t, server.Dir, 1, 6)
}
