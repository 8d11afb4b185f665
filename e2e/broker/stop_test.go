package broker

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/stopping-host-swallows-messages.md
func TestAMessageWaitsForAClientWhoseHostIsHandingOver(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	other, stopping := hosts[0], hosts[2]
	acting, finish := make(chan struct{}, 1), make(chan struct{})
	device := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		acting <- struct{}{}
		<-finish
	}))
	defer device.Close()
	defer close(finish)
	Succeed(t, "offer", "storage,display", "--dir", stopping.Dir)
	Succeed(t, "deploy", "--dir", other.Dir, Write(t, "slow.hcl", fmt.Sprintf(`input "in" { type = int }
		http "slow" {
		  from  = in
		  needs = ["display"]
		  url   = %q
		}`, device.URL)))
	AwaitWhole(t, hosts)
	lamp := func(h *BrokerHost) *WireClient {
		c := ConnectWire(t, h.Addr, &packets.Connect{ClientID: "lamp", CleanStart: true})
		c.Subscribe("lamp", 0)
		return c
	}
	old, wall := lamp(stopping), ConnectWire(t, other.Addr, &packets.Connect{})
	Expect(t, 0, "saved", "1", "send", "in", "--dir", other.Dir)
	<-acting
	stopping.Signal(syscall.SIGTERM)
	old.ExpectClosed()
	time.Sleep(time.Second) // What is sent around the closing is only reported.
	wall.Publish("lamp", "ON", false)

	back := lamp(other)
	wall.Publish("lamp", "OFF", false)
	back.Expect("lamp", "ON")
	back.Expect("lamp", "OFF")
}
