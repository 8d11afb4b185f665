package main

import (
	"fmt"
	"slices"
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
	t.Parallel()
	deployAlarm(t, "+/armed")
}

func TestManyRetainedMessagesOfSeveralFiltersEnterOnceAndInOrder(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	sensors := connectWire(t, h.addr, &packets.Connect{})
	const count = 3000
	for n := range count - 1 {
		sensors.send(&packets.Publish{Topic: fmt.Sprintf("%c/%d", 'a'+n%2, count-n), Payload: fmt.Append(nil, n), Retain: true})
	}
	sensors.publish("c", fmt.Sprint(count-1), true)
	program := `mqtt_in "all" {
		  topics  = ["c", "b/+", "a/#", "+/7"]
		  payload = int
		}
		output "out" { from = all }`
	for n := range 8 {
		program += fmt.Sprintf("\nmqtt_in \"a%d\" { topic = \"#\" }", n)
	}
	succeed(t, "deploy", "--dir", h.dir, write(t, "many.hcl", program))
	sensors.publish("c", fmt.Sprint(count), false)
	out := start(t, "recv", "out", "--dir", h.dir)
	for n := range count + 1 {
		if got := out.line(); got != fmt.Sprint(n) {
			t.Fatalf("got %s, want %d", got, n)
		}
	}
}

// journal/bugs/broker-group-hides-retained.md
func TestAnInputThatLeavesItsGroupGetsTheRetainedMessagesThatOthersTook(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	deploy := func(filter string) {
		succeed(t, "deploy", "--dir", h.dir, write(t, "in.hcl", fmt.Sprintf("mqtt_in \"in\" {\n topic = %q\n payload = int\n}\noutput \"out\" { from = in }", filter)))
	}
	deploy("$share/g/s/+")
	sensor, member := connectWire(t, h.addr, &packets.Connect{}), connectWire(t, h.addr, &packets.Connect{})
	member.subscribe("$share/g/s/+", 0)
	for n := range 4 {
		sensor.publish(fmt.Sprint("s/", n), fmt.Sprint(n), true)
	}
	member.expect("s/1", "1")
	deploy("s/+")
	sensor.publish("s/4", "4", false)
	out := start(t, "recv", "out", "--dir", h.dir)
	for _, want := range []string{"0", "2", "1", "3", "4"} {
		if got := out.line(); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
}

func TestALaterFiltersRetainedMessagePassesNoneThatWaits(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	connectWire(t, h.addr, &packets.Connect{}).publish("a/old", "0", true)
	held := h.recovered(t)
	succeed(t, "set", "mqtt-anonymous", "true", "--dir", held.dir)
	deploy := func(filters string) {
		succeed(t, "deploy", "--yes", "--dir", held.dir, write(t, "in.hcl", "mqtt_in \"in\" {\n topics = "+filters+"\n payload = int\n}\noutput \"out\" { from = in }"))
	}
	deploy(`["a/#"]`)
	sensor := connectWire(t, held.addr, &packets.Connect{})
	sensor.publish("a/x", "1", false)
	sensor.publish("b/x", "2", true)
	deploy(`["a/#", "b/#"]`)
	sensor.publish("a/x", "3", false)
	succeed(t, "release", "--yes", "--dir", held.dir)
	out := start(t, "recv", "out", "--dir", held.dir)
	for n := range 4 {
		if got := out.line(); got != fmt.Sprint(n) {
			t.Fatalf("got %s, want %d", got, n)
		}
	}
}

// The mark covers only their order. That each enters once must hold.
func TestMoreRetainedMessagesThanTheLeaderSortsEnterOnceAndInOrder(t *testing.T) {
	if t.Parallel(); known.Bug(t, "they came out of order") {
		return
	}
	h := openBrokerHosts(t, 1)[0]
	sensors := connectWire(t, h.addr, &packets.Connect{})
	const count, step = 132_000, 1000
	var want, got []string
	for n := range count {
		if sensors.send(&packets.Publish{Topic: fmt.Sprintf("s/%06d", (n+step)%count), Payload: fmt.Append(nil, n), Retain: true}); n%step == 0 {
			sensors.publish("pace", "", false)
			want = append(want, fmt.Sprint(n))
		}
	}
	sensors.publish("pace", "", false)
	succeed(t, "deploy", "--dir", h.dir, write(t, "many.hcl", fmt.Sprintf(`mqtt_in "all" {
		  topic   = "s/+"
		  payload = int
		}
		filter "sample" {
		  from = all
		  when = value %% %d == 0
		}
		output "out" { from = sample }`, step)))
	sensors.publish("s/end", fmt.Sprint(count), false)
	out := start(t, "recv", "out", "--dir", h.dir)
	for line := out.line(); line != fmt.Sprint(count); line = out.line() {
		got = append(got, line)
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Fatalf("got %v, want each of %v once", got, want)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("they came out of order, from %s to %s", got[0], got[len(got)-1])
	}
}
