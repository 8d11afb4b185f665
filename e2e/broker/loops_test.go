package broker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// answering is a program that reads NAME/# and answers each reading at a topic, at so many times its length.
func answering(name, topic string, times int) string {
	return fmt.Sprintf(`mqtt_in "%[1]s" {
		  topic   = "%[1]s/#"
		  payload = string
		}
		filter "%[1]s_readings" {
		  from  = %[1]s
		  when  = startswith(value, "reading")
		  needs = ["display"]
		}
		mqtt_out "%[1]s_answers" {
		  from    = %[1]s_readings
		  topic   = %[2]q
		  payload = upper("%[3]s")
		}
		`, name, topic, strings.Repeat("${value}", times))
}

// fillWithReadings has readings wait for a display, lowers the limit, and then offers one. The lamp hears its filter meanwhile.
func fillWithReadings(t *testing.T, program, filter, limit string, count int, reading func(n int) (topic, payload string)) (h *BrokerHost, lamp *WireClient) {
	h = OpenBrokerHosts(t, 1)[0]
	Succeed(t, "offer", "storage", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "home.hcl", program))
	lamp, sensor := ConnectWire(t, h.Addr, Lasting("lamp")), ConnectWire(t, h.Addr, &packets.Connect{})
	lamp.Subscribe(filter, 1)
	for n := range count {
		topic, payload := reading(n)
		sensor.Publish(topic, payload, false)
	}
	Succeed(t, "set", "limit", limit, "--dir", h.Dir)
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	return h, lamp
}

// journal/bugs/broker-output-waits-for-itself.md
func TestAFullBodyDrainsThoughItsAnswersAreLongerAndComeBack(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	own, crossed := [][2]string{{"home", "home/lamp"}}, [][2]string{{"home", "shed/lamp"}, {"shed", "home/lamp"}}
	for name, load := range map[string]struct {
		routes   [][2]string
		times    int
		outgrows bool
	}{
		"own topic":                   {own, 3, false},
		"own topic, past the ceiling": {own, 4, true},
		"each other's topics":         {crossed, 4, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			routes := load.routes
			var program strings.Builder
			for _, r := range routes {
				program.WriteString(answering(r[0], r[1], load.times))
			}
			const count = 600
			reading := "reading " + strings.Repeat("x", 8000)
			h, lamp := fillWithReadings(t, program.String(), "+/lamp", "4MiB", count, func(n int) (string, string) {
				return routes[n%len(routes)][0] + "/hall", reading
			})
			if load.outgrows {
				raiseOnReport(t, h)
			}
			for range count {
				p := NextPacket[*packets.Publish](lamp)
				if string(p.Payload) != strings.Repeat(strings.ToUpper(reading), load.times) {
					t.Fatalf("got %.100q on %s, want an answer", p.Payload, p.Topic)
				}
				lamp.Send(&packets.Puback{PacketID: p.PacketID})
			}
		})
	}
}

func TestAnOutputWaitsForAFullInputThatDoesNotLeadBackToIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "offer", "storage", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "album.hcl", `input "photos" { type = string }
		mqtt_out "publish" {
		  from  = photos
		  topic = "photos"
		  needs = ["display"]
		}
		mqtt_in "heard" {
		  topic   = "photos"
		  payload = string
		}
		output "album" { from = heard }`))
	photo, camera := strings.Repeat("x", 8000), ConnectWire(t, h.Addr, &packets.Connect{})
	for range 200 {
		camera.Publish("photos", photo, false)
	}
	Expect(t, 0, "saved", strings.Repeat(fmt.Sprintf("%q\n", photo), 100), "send", "photos", "--dir", h.Dir)
	Succeed(t, "set", "limit", "2MiB", "--dir", h.Dir)
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	Expect(t, 0, "its next message waits", "", "recv", "errors", "--count", "1", "--dir", h.Dir)
}

// Each reading passes two topics and grows, and its answer comes back to the first input, where the filter ends it.
func TestAFullBodyLosesNothingInALoopThatEndsByItself(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	endLoop(t, 1, 3, false)
}

func TestALoopThatEndsByItselfPastTheCeilingWaitsAndLosesNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	endLoop(t, 4, 2, true)
}

// endLoop has readings grow so many times at each of two topics.
func endLoop(t *testing.T, first, second int, outgrows bool) {
	program := answering("home", "mid", first) + `mqtt_in "mid" {
		  topic   = "mid"
		  payload = string
		}
		mqtt_out "lamp" {
		  from    = mid
		  topic   = "home/lamp"
		  payload = "` + strings.Repeat("${value}", second) + `"
		}`
	const count = 600
	reading := func(n int) string { return fmt.Sprintf("reading %4000d", n) }
	h, lamp := fillWithReadings(t, program, "home/lamp", "2MiB", count, func(n int) (string, string) { return "home/hall", reading(n) })
	if outgrows {
		raiseOnReport(t, h)
	}
	for n := range count {
		p := NextPacket[*packets.Publish](lamp)
		if string(p.Payload) != strings.Repeat(strings.ToUpper(reading(n)), first*second) {
			t.Fatalf("got %.30q, want the answer to reading %d", strings.Fields(string(p.Payload)), n)
		}
		if n == 0 {
			time.Sleep(time.Second) // The lamp falls behind by more than its own part.
		}
		lamp.Send(&packets.Puback{PacketID: p.PacketID})
	}
}

func TestANewLeaderGivesAGrowingLoopNoMoreRoom(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	program := "mqtt_in \"in\" {\n topic = \"loop\"\n payload = string\n}\n"
	for _, name := range []string{"one", "other"} {
		program += fmt.Sprintf("mqtt_out %q {\n from = in\n topic = \"loop\"\n}\n", name)
	}
	h := startLoop(t, program, "loop", 8000)
	settled := func() (stored int64) {
		for before := int64(-1); stored != before; {
			time.Sleep(time.Second)
			before, stored = stored, Fetch[bodyline.Traffic](t, "traffic", "--dir", h.Dir).StoredBytes
		}
		return stored
	}
	Expect(t, 0, atCeiling, "", "recv", "errors", "--count", "1", "--dir", h.Dir)
	first := settled()
	h.Kill()
	h.Serve(t)
	if then := settled(); then > first+2<<20 {
		t.Fatalf("a restart let the loop grow from %d to %d bytes", first, then)
	}
}

func TestABacklogOfSmallValuesGivesAGrowingLoopNoMoreRoom(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "offer", "storage", "--dir", h.Dir)
	program := answering("home", "home/lamp", 4) + `filter "pictures" {
		  from  = home
		  when  = startswith(value, "picture")
		  needs = ["display"]
		}
		`
	for _, name := range []string{"hall", "kitchen"} {
		program += fmt.Sprintf("mqtt_out %q {\n from = pictures\n topic = \"home/screen\"\n}\n", name)
	}
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "loop.hcl", program))
	sensor := ConnectWire(t, h.Addr, &packets.Connect{})
	for range 100 {
		for range 50 {
			sensor.Send(&packets.Publish{Topic: "home/hall", Payload: []byte("reading")})
		}
		sensor.Publish("home/hall", "picture"+strings.Repeat("x", 20_000), false)
	}
	Succeed(t, "set", "limit", "1MiB", "--dir", h.Dir)
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	Expect(t, 0, atCeiling, "", "recv", "errors", "--count", "1", "--dir", h.Dir)
	time.Sleep(3 * time.Second) // A loop that is only slowed would go on.
	if stored := Fetch[bodyline.Traffic](t, "traffic", "--dir", h.Dir).StoredBytes; stored > 20<<20 {
		t.Fatalf("the loop has grown to %d MiB", stored>>20)
	}
}

func TestJobsThatWentRoundBeforeTheBodyFilledAreFinished(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "offer", "storage", "--dir", h.Dir)
	Succeed(t, "set", "limit", "4MiB", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "jobs.hcl", `input "new" { type = { n = int, text = string } }
		mqtt_out "first" {
		  from  = new
		  topic = "jobs/0"
		  needs = ["display"]
		}
		mqtt_in "jobs" {
		  topic   = "jobs/#"
		  payload = { n = int, text = string }
		}
		filter "open" {
		  from = jobs
		  when = value.n < 4
		}
		mqtt_out "out" {
		  from    = open
		  topic   = "jobs/${value.n + 1}"
		  payload = { n = value.n + 1, text = value.n == 3 ? "`+strings.Repeat("x", 8000)+`" : "" }
		}
		fold "answers" {
		  from  = jobs
		  start = 0
		  next  = value.n == 4 ? state + 1 : state
		}
		filter "all" {
		  from = answers
		  when = value == 3000
		}
		output "done" { from = all }`))
	const count = 3000
	Expect(t, 0, "saved", strings.Repeat(`{"n":0,"text":""}`+"\n", count), "send", "new", "--dir", h.Dir)
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	if got := Start(t, "recv", "done", "--dir", h.Dir).Line(); got != fmt.Sprint(count) {
		t.Fatalf("got %s, want %d", got, count)
	}
}

// The readings wait in the input's inbox, so their answers come back behind them, as they do on a host that is slow.
// See journal/bugs/slow-host-stalls-a-loop.md.
func TestAnswersThatComeBackDoNotPileUpBehindTheirReadings(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	program := strings.Replace(answering("home", "home/lamp", 6), "payload = string", "payload = string\nneeds = [\"display\"]", 1)
	const count = 200
	reading := func(n int) string { return fmt.Sprintf("reading %8000d", n) }
	_, lamp := fillWithReadings(t, program, "home/lamp", "1MiB", count, func(n int) (string, string) { return "home/hall", reading(n) })
	for n := range count {
		lamp.Expect("home/lamp", strings.Repeat(strings.ToUpper(reading(n)), 6))
	}
}

// journal/bugs/reader-overflows-behind-a-hop.md.
func TestAnOutputWaitsForAReaderThoughItsBacklogComesThroughTheBroker(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	program := answering("home", "mid", 1) + `mqtt_in "mid" {
		  topic   = "mid"
		  payload = string
		}
		mqtt_out "lamp" {
		  from    = mid
		  topic   = "lamp"
		  payload = "${value}${value}${value}"
		}`
	const count = 4300
	reading := func(n int) string { return fmt.Sprintf("reading %8000d", n) }
	h, lamp := fillWithReadings(t, program, "lamp", "32MiB", count, func(n int) (string, string) { return "home/hall", reading(n) })
	Expect(t, 0, "its next message waits", "", "recv", "errors", "--count", "1", "--dir", h.Dir)
	for n := range count {
		lamp.Expect("lamp", strings.Repeat(strings.ToUpper(reading(n)), 3))
	}
}
