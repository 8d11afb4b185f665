package main

import (
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/broker-replay-order.md.

// deployAlarm deploys a gate after a retained "disarmed" and a later "open", and expects it to pass only what follows the next arming.
func deployAlarm(t *testing.T, armedFilter string) {
	h := openBrokerHosts(t, 1)[0]
	panel := connectWire(t, h.addr, &packets.Connect{})
	panel.publish("alarm/armed", "false", true)
	panel.publish("door", "open", true)
	succeed(t, "deploy", "--dir", h.dir, write(t, "alarm.hcl", `mqtt_in "door" {
		  topic   = "door"
		  payload = string
		}
		mqtt_in "is_armed" {
		  topic   = "`+armedFilter+`"
		  payload = bool
		}
		gate "breach" {
		  from  = door
		  by    = is_armed
		  start = true
		}
		output "siren" { from = breach }
		output "states" { from = is_armed }`))
	expect(t, 0, "false", "", "recv", "states", "--count", "1", "--dir", h.dir)
	panel.publish("alarm/armed", "true", true)
	panel.publish("door", "forced", true)
	if first := start(t, "recv", "siren", "--dir", h.dir).line(); first != `"forced"` {
		t.Fatalf("the siren sounded for %s", first)
	}
}

func TestRetainedMessagesEnterNewInputsInTheirOrder(t *testing.T) {
	t.Parallel()
	deployAlarm(t, "alarm/armed")
}

func TestRetainedMessagesUnderAWildcardEnterInTheirOrder(t *testing.T) {
	if t.Parallel(); !known.Bug(t, `the siren sounded for "open"`) {
		deployAlarm(t, "+/armed")
	}
}
