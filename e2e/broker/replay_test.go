package broker

import (
	"fmt"
	"slices"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/broker-replay-order.md.

// deployAlarm deploys a gate after a retained "disarmed" and a later "open", and expects it to pass only what follows the next arming.
func deployAlarm(t *testing.T, armedFilter string) {
	h := OpenBrokerHosts(t, 1)[0]
	panel := ConnectWire(t, h.Addr, &packets.Connect{})
	panel.Publish("alarm/armed", "false", true)
	panel.Publish("door", "open", true)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "alarm.hcl", `mqtt_in "door" {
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
	Expect(t, 0, "false", "", "recv", "states", "--count", "1", "--dir", h.Dir)
	panel.Publish("alarm/armed", "true", true)
	panel.Publish("door", "forced", true)
	if first := Start(t, "recv", "siren", "--dir", h.Dir).Line(); first != `"forced"` {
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
	h := OpenBrokerHosts(t, 1)[0]
	sensors := ConnectWire(t, h.Addr, &packets.Connect{})
	const count = 3000
	for n := range count - 1 {
		sensors.Send(&packets.Publish{Topic: fmt.Sprintf("%c/%d", 'a'+n%2, count-n), Payload: fmt.Append(nil, n), Retain: true})
	}
	sensors.Publish("c", fmt.Sprint(count-1), true)
	program := `mqtt_in "all" {
		  topics  = ["c", "b/+", "a/#", "+/7"]
		  payload = int
		}
		output "out" { from = all }`
	for n := range 8 {
		program += fmt.Sprintf("\nmqtt_in \"a%d\" { topic = \"#\" }", n)
	}
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "many.hcl", program))
	sensors.Publish("c", fmt.Sprint(count), false)
	out := Start(t, "recv", "out", "--dir", h.Dir)
	for n := range count + 1 {
		if got := out.Line(); got != fmt.Sprint(n) {
			t.Fatalf("got %s, want %d", got, n)
		}
	}
}

// journal/bugs/broker-group-hides-retained.md
func TestAnInputThatLeavesItsGroupGetsTheRetainedMessagesThatOthersTook(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	deploy := func(filter string) {
		Succeed(t, "deploy", "--dir", h.Dir, Write(t, "in.hcl", fmt.Sprintf("mqtt_in \"in\" {\n topic = %q\n payload = int\n}\noutput \"out\" { from = in }", filter)))
	}
	deploy("$share/g/s/+")
	sensor, member := ConnectWire(t, h.Addr, &packets.Connect{}), ConnectWire(t, h.Addr, &packets.Connect{})
	member.Subscribe("$share/g/s/+", 0)
	for n := range 4 {
		sensor.Publish(fmt.Sprint("s/", n), fmt.Sprint(n), true)
	}
	member.Expect("s/1", "1")
	deploy("s/+")
	sensor.Publish("s/4", "4", false)
	out := Start(t, "recv", "out", "--dir", h.Dir)
	for _, want := range []string{"0", "2", "1", "3", "4"} {
		if got := out.Line(); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
}

func TestALaterFiltersRetainedMessagePassesNoneThatWaits(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	ConnectWire(t, h.Addr, &packets.Connect{}).Publish("a/old", "0", true)
	held := h.Recovered(t)
	Succeed(t, "set", "mqtt-anonymous", "true", "--dir", held.Dir)
	deploy := func(filters string) {
		Succeed(t, "deploy", "--yes", "--dir", held.Dir, Write(t, "in.hcl", "mqtt_in \"in\" {\n topics = "+filters+"\n payload = int\n}\noutput \"out\" { from = in }"))
	}
	deploy(`["a/#"]`)
	sensor := ConnectWire(t, held.Addr, &packets.Connect{})
	sensor.Publish("a/x", "1", false)
	sensor.Publish("b/x", "2", true)
	deploy(`["a/#", "b/#"]`)
	sensor.Publish("a/x", "3", false)
	Succeed(t, "release", "--yes", "--dir", held.Dir)
	out := Start(t, "recv", "out", "--dir", held.Dir)
	for n := range 4 {
		if got := out.Line(); got != fmt.Sprint(n) {
			t.Fatalf("got %s, want %d", got, n)
		}
	}
}

func TestMoreRetainedMessagesThanTheLeaderSortsEnterOnceAndInOrder(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	sensors := ConnectWire(t, h.Addr, &packets.Connect{})
	const count, step = 132_000, 1000
	var want, got []string
	for n := range count {
		if sensors.Send(&packets.Publish{Topic: fmt.Sprintf("s/%06d", (n+step)%count), Payload: fmt.Append(nil, n), Retain: true}); n%step == 0 {
			sensors.Publish("pace", "", false)
			want = append(want, fmt.Sprint(n))
		}
	}
	sensors.Publish("pace", "", false)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "many.hcl", fmt.Sprintf(`mqtt_in "all" {
		  topic   = "s/+"
		  payload = int
		}
		filter "sample" {
		  from = all
		  when = value %% %d == 0
		}
		output "out" { from = sample }`, step)))
	sensors.Publish("s/end", fmt.Sprint(count), false)
	out := Start(t, "recv", "out", "--dir", h.Dir)
	for line := out.Line(); line != fmt.Sprint(count); line = out.Line() {
		got = append(got, line)
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Fatalf("got %v, want each of %v once", got, want)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("they came out of order, from %s to %s", got[0], got[len(got)-1])
	}
}

// The switch was pressed last, but its values meet none of the sensors'.
func TestALampDoesNotWaitForTheReplayOfAnInputThatItNeverMeets(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	sensors, lamp := ConnectWire(t, h.Addr, &packets.Connect{}), ConnectWire(t, h.Addr, &packets.Connect{})
	lamp.Subscribe("out/+", 0)
	for n := range 40_000 {
		sensors.Send(&packets.Publish{Topic: fmt.Sprint("s/", n), Payload: fmt.Append(nil, n), Retain: true})
	}
	sensors.Publish("switch", "on", true)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "lamp.hcl", `mqtt_in "all" {
		  topic   = "s/+"
		  payload = int
		}
		filter "middle" {
		  from = all
		  when = value == 20000
		}
		mqtt_out "progress" {
		  from  = middle
		  topic = "out/progress"
		}
		mqtt_in "switch" { topic = "switch" }
		delay "soon" {
		  from = switch
		  for  = "1ms"
		}
		mqtt_out "lamp" {
		  from  = soon
		  topic = "out/lamp"
		}`))
	lamp.Expect("out/lamp", "on")
	lamp.Expect("out/progress", "20000")
}
