package main

import (
	"testing"

	"github.com/eclipse/paho.golang/packets"
)

// journal/bugs/broker-group-member-swallows.md
func TestAMessageEntersAnInputOnceThoughOneOfItsFiltersIsShared(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	echoes(t, h, "in", `topics = ["$share/home/hall/+", "$queue/hall/#", "+/button"]`)
	watcher, button := connectWire(t, h.addr, &packets.Connect{}), connectWire(t, h.addr, &packets.Connect{})
	watcher.subscribe("echo/#", 1)
	for _, payload := range []string{"first", "second"} {
		button.publish("hall/button", payload, false)
		watcher.expect("echo/hall/button", payload)
	}
}
