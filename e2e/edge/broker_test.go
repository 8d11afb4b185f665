package edge

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

const lampOutput = `
input "in" { type = int }
mqtt_out "lamp" {
  from   = in
  broker = %q
  topic  = "lamp"
  %s
}`

func TestACommandThatWaitedForTheBrokerWaitsForItsDeviceToo(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t)
	h := up(t, 1, lampOutput, broker.URL, "")
	lamp := broker.Subscribe("lamp")
	h.send(1, 1)
	equal(t, []string{receive(t, lamp)}, "lamp 1")
	broker.Publish("elsewhere", "", false) // By its answer, the broker has answered the host too.
	broker.Stop()
	h.send(2, 3)
	h.awaitRefusal("lamp", "refused")
	broker.Restart()
	h.eventually("the host has tried", func() bool { return broker.Connections() >= 2 })
	time.Sleep(500 * time.Millisecond)
	lamp = broker.Subscribe("lamp")
	equal(t, []string{receive(t, lamp), receive(t, lamp)}, "lamp 2", "lamp 3")
}

// hangingUpBroker speaks only MQTT 3.1.1, and denies one payload by hanging up. It returns the others.
func hangingUpBroker(t *testing.T, denied string) (url string, taken <-chan string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	payloads := make(chan string, 1000)
	serve := func(conn net.Conn) {
		defer conn.Close()
		for packet, err := packets.ReadPacket(conn); err == nil; packet, err = packets.ReadPacket(conn) {
			switch p := packet.(type) { // The next read meets any error of a write.
			case *packets.ConnectPacket:
				_ = (&packets.ConnackPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Connack}, ReturnCode: p.Validate()}).Write(conn)
			case *packets.PingreqPacket:
				_ = packets.NewControlPacket(packets.Pingresp).Write(conn)
			case *packets.PublishPacket:
				if string(p.Payload) == denied {
					return
				}
				if payloads <- string(p.Payload); p.Qos > 0 {
					_ = (&packets.PubackPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Puback}, MessageID: p.MessageID}).Write(conn)
				}
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return "mqtt://" + listener.Addr().String(), payloads
}

func TestAMessageOnWhichTheBrokerHangsUpGoesIntoDoubtAndTheRestGoOn(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, qos := range []string{"0", "1"} {
		t.Run("qos "+qos, func(t *testing.T) {
			t.Parallel()
			url, taken := hangingUpBroker(t, "5")
			h := up(t, 1, lampOutput, url, "retain = true\nunconfirmed = true\nqos = "+qos)
			h.send(1, 8)
			var got []string
			for !slices.Contains(got, "8") {
				if payload := receive(t, taken); !slices.Contains(got, payload) {
					got = append(got, payload)
				}
			}
			equal(t, got, "1", "2", "3", "4", "6", "7", "8")
			h.awaitDoubts(5)
			h.eventually("a possible loss", func() bool { return len(h.losses().Unseen) == 1 })
		})
	}
}

// The broker's copy has the session as the input left it, so only its uptime shows the crash.
func TestABrokerThatForgetsItsQueueInACrashIsReported(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/", "sys_interval 1")
	uptimes := broker.Subscribe("$SYS/broker/uptime")
	h := up(t, 1, subscriber, broker.URL)
	h.listen(broker, "button", "0", "0")
	for range len(uptimes) + 7 { // A restart within a few seconds of the last start cannot be told from it.
		receive(t, uptimes)
	}
	h.outage(func() {
		broker.Save()
		broker.Burst("button", 1, 50)
		broker.Restart()
		broker.Burst("button", 51, 51)
	})
	equal(t, h.recv("out", 1), "51")
	if report := h.recv("errors", 1)[0]; !strings.Contains(report, "has restarted") {
		t.Fatalf("the error stream has %s", report)
	}
}
