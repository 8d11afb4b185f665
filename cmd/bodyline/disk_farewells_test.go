package main

import (
	"testing"

	"github.com/hearthnet/bodyline"
)

// journal/bugs/second-farewell-spoils-first.md
func TestAKeeperHoldsTheFarewellsOfBothOthers(t *testing.T) {
	server, pi, laptop := nightfall(t)
	laptop.run()
	pi.await("the morning", func(s bodyline.Status) bool { return s.Settled && s.Members[2].Up && s.Survives == 1 })
	pi.shutDown()
	sendNumbers(t, server.dir, 4, 6)
	laptop.await("a plan without the Pi", func(s bodyline.Status) bool { return s.Settled && !s.Members[1].Up })
	laptop.shutDown()
	s := pi.reboot().await("a majority", ledBy("server", "pi"))
	if s.Members[2].Up {
		t.Error("the laptop is back")
	}
	receiveSums(t, server.dir, 1, 6)
}
