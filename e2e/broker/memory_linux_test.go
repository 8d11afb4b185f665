package broker

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// expectPeak bounds the most memory that a host has had resident, without its own code.
func expectPeak(t *testing.T, h *BrokerHost, mostMiB int) {
	text := Read(t, fmt.Sprintf("/proc/%d/status", h.Host.Cmd.Process.Pid))
	field := func(name string) (kib int) {
		_, rest, _ := strings.Cut(text, name)
		_, err := fmt.Sscan(rest, &kib)
		Must(t, err)
		return kib
	}
	peak := (field("VmHWM:") - field("RssFile:")) >> 10
	t.Logf("the host took %d MiB", peak)
	if peak > mostMiB {
		t.Errorf("that is over %d", mostMiB)
	}
}

func connectMany(t *testing.T, h *BrokerHost, count int) (clients []*WireClient) {
	for range count {
		clients = append(clients, ConnectWire(t, h.Addr, &packets.Connect{}))
	}
	return clients
}

// journal/bugs/broker-cameras-exhaust-a-board.md
func TestAHundredCamerasFitOnABoard(t *testing.T) {
	testkit.Long(t)
	if testkit.Raced {
		t.Skip("the race detector multiplies a host's memory")
	}
	t.Setenv("GOMEMLIMIT", "192MiB") // as on a board of 256 MiB
	h := OpenBrokerHosts(t, 1)[0]
	picture := make([]byte, 2_000_000)
	var all sync.WaitGroup
	var saved atomic.Int32
	for _, camera := range connectMany(t, h, 100) {
		all.Go(func() {
			_, _ = (&packets.Publish{Topic: "picture", Payload: picture, QoS: 1, PacketID: 1}).WriteTo(camera.Conn) // A refusal may reset it.
			if answer, err := packets.ReadPacket(camera.Conn); err == nil && answer.Type == packets.PUBACK {
				saved.Add(1)
			}
		})
	}
	all.Wait()
	expectPeak(t, h, 192)
	t.Logf("%d pictures were saved", saved.Load())
	if refused := 100 - saved.Load(); refused > 0 {
		Expect(t, 0, "other large ones took all the memory", "", "recv", "errors", "--count", fmt.Sprint(refused), "--dir", h.Dir)
	}
	if code := ConnectWire(t, h.Addr, &packets.Connect{}).Publish("picture", string(picture), false); code != 0 {
		t.Errorf("a later picture got %#x", code)
	}
}

// journal/bugs/stalled-subscribers-fill-memory.md
func TestSubscribersThatStopReadingFitOnABoardAndLoseNothing(t *testing.T) {
	testkit.Long(t)
	if testkit.Raced {
		t.Skip("the race detector multiplies a host's memory")
	}
	t.Setenv("GOMEMLIMIT", "112MiB")
	t.Setenv("GOMAXPROCS", "32") // as in a small container on a large server
	h := OpenBrokerHosts(t, 1)[0]
	frames, publisher := connectMany(t, h, 50), ConnectWire(t, h.Addr, &packets.Connect{})
	picture := strings.Repeat("x", 4_000_000)
	for i, frame := range frames {
		frame.Subscribe(fmt.Sprint("frames/", i), 1)
		for range 2 { // The kernel may have room for one.
			if code := publisher.Publish(fmt.Sprint("frames/", i), picture, false); code != 0 {
				t.Fatalf("a picture got %#x", code)
			}
		}
	}
	var all sync.WaitGroup
	for i, frame := range frames {
		all.Go(func() {
			Must(t, frame.Conn.SetReadDeadline(time.Now().Add(2*time.Minute)))
			for got := 0; got < 2; got++ {
				packet, err := packets.ReadPacket(frame.Conn)
				if err != nil || packet.Type != packets.PUBLISH || string(packet.Content.(*packets.Publish).Payload) != picture {
					t.Errorf("frame %d lacks a picture: %v", i, err)
					return
				}
			}
		})
	}
	all.Wait()
	expectPeak(t, h, 240)
}

// journal/bugs/two-inputs-take-much-memory.md
func TestAFloodThatTwoInputsReadTakesLittleMemory(t *testing.T) {
	testkit.Long(t)
	if testkit.Raced {
		t.Skip("the race detector multiplies a host's memory")
	}
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	var program string
	for _, name := range []string{"one", "other"} {
		program += fmt.Sprintf(`mqtt_in "%[1]s" {
		  topic   = "flood"
		  payload = int
		}
		fold "%[1]s_sum" {
		  from  = %[1]s
		  start = 0
		  next  = state + value
		}
		`, name)
	}
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "two.hcl", program))
	const clients, each = 100, 5000
	var one bytes.Buffer
	_, err := (&packets.Publish{Topic: "flood", Payload: []byte("1")}).WriteTo(&one)
	Must(t, err)
	for _, c := range connectMany(t, h, clients) {
		go c.Conn.Write(bytes.Repeat(one.Bytes(), each)) //nolint:errcheck // The count shows it.
	}
	Eventually(t, "every message enter both", func() bool {
		got := Fetch[bodyline.Traffic](t, "traffic", "--dir", h.Dir).Components
		return got["one_sum"].In == clients*each && got["other_sum"].In == clients*each
	})
	expectPeak(t, h, 160)
}
