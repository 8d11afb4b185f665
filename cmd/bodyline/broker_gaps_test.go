package main

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// journal/bugs/broker-hasty-in-a-cut.md
func TestAHastyMessageThatDiesWithItsHostIsListedAsAPossibleLoss(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	awaitWhole(t, hosts)
	hosts[0].signal(syscall.SIGSTOP)
	hosts[1].signal(syscall.SIGSTOP)
	time.Sleep(time.Second)
	sayHastily(t, hosts[2].addr, "on")
	time.Sleep(2 * time.Second)
	hosts[2].kill()
	hosts[0].signal(syscall.SIGCONT)
	hosts[1].signal(syscall.SIGCONT)
	hosts[2].serve(t)
	for end := time.Now().Add(patience); !strings.Contains(succeed(t, "losses", "--dir", hosts[0].dir), "a host that served MQTT"); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("no possible loss is listed")
		}
	}
}

// journal/bugs/broker-replay-skips-replaced-topic.md
func TestAnInputHearsOfARetainedTopicThatIsReplacedInAFullBody(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	sensor := connectWire(t, h.addr, &packets.Connect{})
	const others = 600
	for n := range others {
		sensor.publish(fmt.Sprint("r/", n), strings.Repeat("x", 30_000), true)
	}
	sensor.publish("r/door", "door open", true)
	succeed(t, "set", "limit", "20MiB", "--dir", h.dir)
	succeed(t, "deploy", "--dir", h.dir, write(t, "all.hcl", "mqtt_in \"all\" {\n topic = \"r/#\"\n payload = string\n}\noutput \"seen\" { from = all }"))
	for end := time.Now().Add(patience); sensor.publish("r/probe", "probe", false) != packets.PubackQuotaExceeded; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the Body never filled")
		}
	}
	sensor.send(&packets.Publish{Topic: "r/door", Payload: []byte("door shut"), Retain: true})
	sensor.expectNoMore()
	succeed(t, "set", "limit", "1GiB", "--dir", h.dir)
	seen := start(t, "recv", "seen", "--dir", h.dir)
	for range others {
		seen.line()
	}
	sensor.publish("r/probe", "last", false)
	line := seen.line()
	for line == `"probe"` { // These were taken before the Body was full.
		line = seen.line()
	}
	if line != `"door shut"` {
		t.Fatalf("the input never heard of the door, and went on to %.100s", line)
	}
	if line = seen.line(); line != `"last"` {
		t.Fatalf("the door was followed by %.100s", line)
	}
}
