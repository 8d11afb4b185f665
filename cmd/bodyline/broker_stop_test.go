package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// journal/bugs/stopping-host-swallows-messages.md
func TestAMessageWaitsForAClientWhoseHostIsHandingOver(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	other, stopping := hosts[0], hosts[2]
	acting, finish := make(chan struct{}, 1), make(chan struct{})
	device := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		acting <- struct{}{}
		<-finish
	}))
	defer device.Close()
	defer close(finish)
	succeed(t, "offer", "storage,display", "--dir", stopping.dir)
	succeed(t, "deploy", "--dir", other.dir, write(t, "slow.hcl", fmt.Sprintf(`input "in" { type = int }
		http "slow" {
		  from  = in
		  needs = ["display"]
		  url   = %q
		}`, device.URL)))
	awaitWhole(t, hosts)
	lamp := func(h *brokerHost) *wireClient {
		c := connectWire(t, h.addr, &packets.Connect{ClientID: "lamp", CleanStart: true})
		c.subscribe("lamp", 0)
		return c
	}
	old, wall := lamp(stopping), connectWire(t, other.addr, &packets.Connect{})
	expect(t, 0, "saved", "1", "send", "in", "--dir", other.dir)
	<-acting
	stopping.signal(syscall.SIGTERM)
	old.expectClosed()
	time.Sleep(time.Second) // What is sent around the closing is only reported.
	wall.publish("lamp", "ON", false)

	back := lamp(other)
	wall.publish("lamp", "OFF", false)
	back.expect("lamp", "ON")
	back.expect("lamp", "OFF")
}
