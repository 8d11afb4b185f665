package broker

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/broker-outputs-swap.md.

// switchLamp has a source called motion say true, true and false, ten times, to one output for ON and one for OFF.
func switchLamp(t *testing.T, source string, say func(*BrokerHost)) {
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "lamp.hcl", source+`
		route "r" {
		  from  = motion
		  ports = { moving = value }
		}
		mqtt_out "on" {
		  from    = r.moving
		  topic   = "lamp"
		  payload = "ON"
		}
		mqtt_out "off" {
		  from    = r.other
		  topic   = "lamp"
		  payload = "OFF"
		}`))
	lamp := ConnectWire(t, h.Addr, Lasting("lamp"))
	lamp.Subscribe("lamp", 0)
	say(h)
	for range 10 {
		lamp.Expect("lamp", "ON")
		lamp.Expect("lamp", "ON")
		lamp.Expect("lamp", "OFF")
	}
}

func TestTwoOutputsOfOneSensorKeepItsOrder(t *testing.T) {
	t.Parallel()
	switchLamp(t, "mqtt_in \"motion\" {\n topic = \"m\"\n payload = bool\n}", func(h *BrokerHost) {
		_, err := io.WriteString(ConnectWire(t, h.Addr, &packets.Connect{}).Conn, strings.Repeat("\x30\x08\x00\x01m\x00true"+"\x30\x08\x00\x01m\x00true"+"\x30\x09\x00\x01m\x00false", 10))
		Must(t, err)
	})
}

func TestTwoOutputsKeepTheOrderOfOneBatchFromAnotherSource(t *testing.T) {
	t.Parallel()
	switchLamp(t, `input "motion" { type = bool }`, func(h *BrokerHost) {
		Expect(t, 0, "saved", strings.Repeat("true\ntrue\nfalse\n", 10), "send", "motion", "--dir", h.Dir)
	})
}

func TestTwoOutputsKeepTheOrderOfOneBatchBehindAJoin(t *testing.T) {
	t.Parallel()
	switchLamp(t, `input "hall" { type = bool }
		input "porch" { type = bool }
		merge "motion" { from = [hall, porch] }`, func(h *BrokerHost) {
		Expect(t, 0, "saved", strings.Repeat("true\ntrue\nfalse\n", 10), "send", "hall", "--dir", h.Dir)
	})
}

// A step of the broker publishes only 13 messages of this size, so the log falls behind even if the input comes in portions.
func TestABacklogHoldsUpNoOutputOfItsSourceOnAnotherTopic(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "siren.hcl", `mqtt_in "in" {
		  topic   = "m"
		  payload = bool
		}
		route "r" {
		  from  = in
		  ports = { smoke = value }
		}
		mqtt_out "log" {
		  from    = r.other
		  topic   = "out/log"
		  payload = "`+strings.Repeat("x", 20000)+`"
		}
		mqtt_out "siren" {
		  from  = r.smoke
		  topic = "out/siren"
		}`))
	panel := ConnectWire(t, h.Addr, Lasting("panel"))
	panel.Subscribe("out/+", 0)
	const backlog = 400
	_, err := io.WriteString(panel.Conn, strings.Repeat("\x30\x09\x00\x01m\x00false", backlog)+"\x30\x08\x00\x01m\x00true")
	Must(t, err)
	for range backlog {
		if NextPacket[*packets.Publish](panel).Topic == "out/siren" {
			return
		}
	}
	t.Fatal("the siren waited for the whole backlog")
}

func TestTwoOutputsWhoseTopicsVaryKeepTheOrderOfALongBurst(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "lamps.hcl", `input "in" { type = int }
		route "r" {
		  from  = in
		  ports = { few = value % 5 == 0 }
		}
		mqtt_out "on" {
		  from  = r.few
		  topic = "lamp/${value % 3}"
		}
		mqtt_out "off" {
		  from  = r.other
		  topic = "lamp/${value % 3}"
		}`))
	lamp := ConnectWire(t, h.Addr, Lasting("lamp"))
	lamp.Subscribe("lamp/0", 0)
	const count = 200
	var burst strings.Builder
	for n := range count {
		fmt.Fprintln(&burst, n)
	}
	Expect(t, 0, "saved", burst.String(), "send", "in", "--dir", h.Dir)
	for n := 0; n < count; n += 3 {
		lamp.Expect("lamp/0", fmt.Sprint(n))
	}
}

func TestAnOutputWaitsForAnOlderValueOnItsWayToAnother(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "offer", "storage", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "lamp.hcl", `input "motion" { type = bool }
		route "r" {
		  from  = motion
		  ports = { moving = value }
		}
		mqtt_out "on" {
		  from  = r.moving
		  topic = "lamp"
		  needs = ["display"]
		}
		mqtt_out "off" {
		  from  = r.other
		  topic = "lamp"
		}`))
	lamp := ConnectWire(t, h.Addr, Lasting("lamp"))
	lamp.Subscribe("lamp", 0)
	Expect(t, 0, "saved", "true\nfalse\n", "send", "motion", "--dir", h.Dir)
	time.Sleep(2 * time.Second)
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	lamp.Expect("lamp", "true")
	lamp.Expect("lamp", "false")
}

// Among so many outputs, the two with hundreds of topics are wide, and the third is not.
func TestOutputsWithVeryManyTopicsKeepTheOrderOfOneThatTheyShare(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	program := `input "in" { type = int }
		route "r" {
		  from  = in
		  ports = { none = value < 0, few = value % 15 == 0, even = value % 15 != 0 && value % 2 == 0 }
		}`
	for n, port := range append(slices.Repeat([]string{"none"}, 100), "few", "even", "other") {
		program += fmt.Sprintf("\nmqtt_out \"out%d\" {\n from = r.%s\n topic = value %% 3 == 0 ? \"lamp\" : \"lamp/${value}\"\n}", n, port)
	}
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "lamps.hcl", program))
	lamp := ConnectWire(t, h.Addr, Lasting("lamp"))
	lamp.Subscribe("lamp", 0)
	const count = 900
	var burst strings.Builder
	for n := range count {
		fmt.Fprintln(&burst, n)
	}
	Expect(t, 0, "saved", burst.String(), "send", "in", "--dir", h.Dir)
	for n := 0; n < count; n += 3 {
		lamp.Expect("lamp", fmt.Sprint(n))
	}
}

// withoutADisplay deploys a program in which whatever needs a display has no host, until that is offered.
func withoutADisplay(t *testing.T, program string) (h *BrokerHost, lamp *WireClient, offer func()) {
	h = OpenBrokerHosts(t, 1)[0]
	Succeed(t, "offer", "storage", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "lamp.hcl", strings.ReplaceAll(program, ";", "\n")))
	lamp = ConnectWire(t, h.Addr, Lasting("lamp"))
	lamp.Subscribe("home/#", 0)
	return h, lamp, func() { Succeed(t, "offer", "storage,display", "--dir", h.Dir) }
}

func TestOnlyAnOutputThatCanShareATopicWaitsAndStatusNamesIt(t *testing.T) {
	t.Parallel()
	h, lamp, offer := withoutADisplay(t, `input "in" { type = int }
		filter "first" {; from = in; when = value == 1; needs = ["display"];}
		filter "rest" {; from = in; when = value > 1;}
		mqtt_out "on" {; from = first; topic = "home/${value % 1}/lamp";}
		mqtt_out "off" {; from = rest; topic = "home/0/lamp";}
		mqtt_out "siren" {; from = rest; topic = "home/${value % 1}/siren";}`)
	Expect(t, 0, "saved", "1\n2\n", "send", "in", "--dir", h.Dir)
	lamp.Expect("home/0/siren", "2")
	Await(t, h.Dir, "the output wait", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(trouble bodyline.Trouble) bool {
			return trouble.Kind == "waiting" && strings.Contains(trouble.Summary, "off") && strings.Contains(trouble.Summary, "first")
		})
	})
	h.Kill()
	h.Serve(t)
	lamp = ConnectWire(t, h.Addr, Lasting("lamp"))
	offer()
	lamp.Expect("home/0/lamp", "1")
	lamp.Expect("home/0/lamp", "2")
}

func TestAnotherSourceDoesNotWaitWithAnOutputsKin(t *testing.T) {
	t.Parallel()
	h, lamp, offer := withoutADisplay(t, `input "motion" { type = int }; input "button" { type = int }
		mqtt_out "off" {; from = motion; topic = "home/lamp"; payload = -value; needs = ["display"];}
		filter "late" {; from = motion; when = value > 1;}
		mqtt_out "on" {; from = [late, button]; topic = "home/lamp";}`)
	Expect(t, 0, "saved", "1\n", "send", "motion", "--dir", h.Dir)
	Expect(t, 0, "saved", "7\n", "send", "button", "--dir", h.Dir)
	lamp.Expect("home/lamp", "7")
	Expect(t, 0, "saved", "2\n", "send", "motion", "--dir", h.Dir)
	offer()
	for _, payload := range []string{"-1", "-2", "2"} {
		lamp.Expect("home/lamp", payload)
	}
}

func TestAnOutputWaitsForAnOverdueTimerOnTheWayToAnother(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h, lamp, offer := withoutADisplay(t, `input "motion" { type = int }
		debounce "still" {; from = motion; for = "300ms"; needs = ["display"];}
		mqtt_out "on" {; from = motion; topic = "home/lamp";}
		mqtt_out "off" {; from = still; topic = "home/lamp"; payload = -value;}`)
	Expect(t, 0, "saved", "1\n", "send", "motion", "--dir", h.Dir)
	time.Sleep(500 * time.Millisecond)
	Expect(t, 0, "saved", "2\n", "send", "motion", "--dir", h.Dir)
	offer()
	for _, payload := range []string{"1", "-1", "2", "-2"} {
		lamp.Expect("home/lamp", payload)
	}
}

// See journal/bugs/other-sources-wait-at-a-meeting.md.
func TestAnotherSourceDoesNotWaitBehindAMessageWhoseSiblingIsStuck(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the smoke waits for a photo") {
		return
	}
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "alerts.hcl", strings.ReplaceAll(`input "smoke" { type = int }; input "photos" { type = int }
		map "cars" {; from = photos; to = value; needs = ["display"]; }; map "faces" {; from = photos; to = value; }
		mqtt_out "parked" {; from = cars; topic = "alerts"; payload = "CAR"; }
		mqtt_out "urgent" {; from = [smoke, faces]; topic = "alerts"; payload = value; }`, ";", "\n")))
	panel := ConnectWire(t, h.Addr, Lasting("panel"))
	panel.Subscribe("alerts", 0)
	Expect(t, 0, "saved", "1\n", "send", "photos", "--dir", h.Dir)
	Expect(t, 0, "saved", "99\n", "send", "smoke", "--dir", h.Dir)
	Must(t, panel.Conn.SetReadDeadline(time.Now().Add(5*time.Second)))
	if packet, err := packets.ReadPacket(panel.Conn); err != nil || packet.Type != packets.PUBLISH {
		t.Fatal("the smoke waits for a photo:", err)
	} else if message := packet.Content.(*packets.Publish); string(message.Payload) != "99" {
		t.Errorf("the panel got %s first", message.Payload)
	}
}
