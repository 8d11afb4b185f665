package broker

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/broker-hasty-in-a-cut.md
func TestAHastyMessageThatDiesWithItsHostIsListedAsAPossibleLoss(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	AwaitWhole(t, hosts)
	hosts[0].Signal(syscall.SIGSTOP)
	hosts[1].Signal(syscall.SIGSTOP)
	time.Sleep(time.Second)
	sayHastily(t, hosts[2].Addr, "on")
	time.Sleep(2 * time.Second)
	hosts[2].Kill()
	hosts[0].Signal(syscall.SIGCONT)
	hosts[1].Signal(syscall.SIGCONT)
	hosts[2].Serve(t)
	for end := time.Now().Add(Patience); !strings.Contains(Succeed(t, "losses", "--dir", hosts[0].Dir), "a host that served MQTT"); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("no possible loss is listed")
		}
	}
}

// journal/bugs/broker-replay-skips-replaced-topic.md
func TestAnInputHearsOfARetainedTopicThatIsReplacedInAFullBody(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	sensor := ConnectWire(t, h.Addr, &packets.Connect{})
	const others = 600
	for n := range others {
		sensor.Publish(fmt.Sprint("r/", n), strings.Repeat("x", 30_000), true)
	}
	sensor.Publish("r/door", "door open", true)
	Succeed(t, "set", "limit", "20MiB", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "all.hcl", "mqtt_in \"all\" {\n topic = \"r/#\"\n payload = string\n}\noutput \"seen\" { from = all }"))
	for end := time.Now().Add(Patience); sensor.Publish("r/probe", "probe", false) != packets.PubackQuotaExceeded; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the Body never filled")
		}
	}
	sensor.Send(&packets.Publish{Topic: "r/door", Payload: []byte("door shut"), Retain: true})
	sensor.ExpectNoMore()
	Succeed(t, "set", "limit", "1GiB", "--dir", h.Dir)
	seen := Start(t, "recv", "seen", "--dir", h.Dir)
	for range others {
		seen.Line()
	}
	sensor.Publish("r/probe", "last", false)
	line := seen.Line()
	for line == `"probe"` { // These were taken before the Body was full.
		line = seen.Line()
	}
	if line != `"door shut"` {
		t.Fatalf("the input never heard of the door, and went on to %.100s", line)
	}
	if line = seen.Line(); line != `"last"` {
		t.Fatalf("the door was followed by %.100s", line)
	}
}
