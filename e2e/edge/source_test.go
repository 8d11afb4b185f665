package edge

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func TestPausedSourceReportsExactlyWhatItLost(t *testing.T) {
	t.Parallel()
	h := up(t, 5, `
sensor "meter" {
  every    = "5ms"
  simulate = { tenure = tenure, n = n }
}
output "out" { from = meter }`)
	last := map[uint64]uint64{}
	read := func() (tenure uint64) {
		for _, text := range h.recv("out", 50) {
			var reading struct{ Tenure, N uint64 }
			must(t, json.Unmarshal([]byte(text), &reading))
			equal(t, []uint64{reading.N}, last[reading.Tenure]+1)
			tenure, last[reading.Tenure] = reading.Tenure, reading.N
		}
		return tenure
	}
	old := read()
	var loss bodyline.Loss
	reported := func() bool {
		report := h.losses()
		others := func(l bodyline.Loss) bool { return l.Tenure != old }
		cleared := slices.DeleteFunc(report.Cleared, others)
		found := slices.Concat(slices.DeleteFunc(report.Losses, others), cleared)
		if len(found) == 0 {
			return false
		}
		// A report may be kept from the owner only once it is certain that nothing was lost.
		loss = found[0]
		if nothingLost := loss.Exact && loss.Last < loss.First; len(found) > 1 || nothingLost != (len(cleared) == 1) {
			t.Fatalf("the reports are %+v, of which %d are cleared", found, len(cleared))
		}
		return true
	}
	wake := h.pause(h.hostOf("meter"))
	h.eventually("the loss is reported", reported)
	if loss.Exact {
		t.Fatalf("a paused host reported %+v", loss)
	}
	wake()
	h.eventually("the report is exact", func() bool { return reported() && loss.Exact })
	for read() == old {
	}
	read()
	if loss.First != last[old]+1 || loss.Last < last[old] {
		t.Fatalf("%d readings were delivered, and the report is %+v", last[old], loss)
	}
	h.eventually("status lists the loss if there was one, and not otherwise", func() bool {
		var listed uint64
		for _, trouble := range h.status().Troubles {
			if trouble.Kind == "lost" {
				listed += trouble.Count
			}
		}
		// If the successor's host is slow, the source moves again, and that tenure has its own report.
		lost := loss.Last + 1 - loss.First
		for _, other := range h.losses().Losses {
			if !other.Exact {
				return false
			} else if other.Tenure != old {
				lost += other.Last + 1 - other.First
			}
		}
		return listed == lost
	})
}

// listen makes sure that an input has subscribed, which shows when a retained message arrives.
func (h *home) listen(broker *testbroker.Broker, topic, payload, want string) {
	h.t.Helper()
	broker.Publish(topic, payload, true)
	equal(h.t, h.recv("out", 1), want)
}

func TestWhatDevicesSend(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t)
	devices := []struct{ attributes, payload, emits string }{
		{`payload = { occupancy = bool, battery = optional(int), action = optional(string) }`,
			`{"occupancy":true,"battery":null,"linkquality":70,"action":""}`, `{"action":null,"battery":null,"occupancy":true}`},
		{"payload = float\npath = [\"DS18B20-1\", \"Temperature\"]", `{"Time":"2026-03-02T07:15:00","DS18B20-1":{"Temperature":18.5}}`, `18.5`},
		{"payload = list(int)\npath = [\"Power\"]", `{"Power":7}`, `[7]`},
		{"payload = bool", `ON`, `true`},
		{"payload = optional(float)", `nan`, `null`},
		{"payload = bool\npath = [\"switch:0\", \"output\"]", `{"switch:0":{"output":false}}`, `false`},
		{"payload = int\nemit = { topic = topic, n = value }", `"21.0"`, `{"n":21,"topic":"device/6"}`},
	}
	var program strings.Builder
	for i, device := range devices {
		fmt.Fprintf(&program, "mqtt_in \"in%d\" {\nbroker = %q\ntopic = \"device/%[1]d\"\n%[3]s\n}\n", i, broker.URL, device.attributes)
		fmt.Fprintf(&program, "output \"out%d\" { from = in%[1]d }\n", i)
		broker.Publish(fmt.Sprint("device/", i), device.payload, true)
	}
	h := up(t, 3, "%s", &program)
	for i, device := range devices {
		equal(t, h.recv(fmt.Sprint("out", i), 1), device.emits)
	}
	broker.Publish("device/3", "overpower", false)
	broker.Publish("device/3", "off", false)
	equal(t, h.recv("out3", 1), "false")
	if failure := h.recv("errors", 1)[0]; !strings.Contains(failure, "want bool") || !strings.Contains(failure, "device/3") {
		t.Fatalf("the error stream has %s", failure)
	}
}

const subscriber = `
mqtt_in "button" {
  broker = %q
  topic  = "button"
  type   = int
}
output "out" { from = button }`

func TestMQTTInputMovesWithoutLosingOrRepeating(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t)
	h := up(t, 3, subscriber, broker.URL)
	h.listen(broker, "button", "0", "0")
	n := 0
	press := func(midway func()) {
		t.Helper()
		var want []string
		for i := range 200 {
			if n++; i == 100 {
				midway()
			}
			want = append(want, fmt.Sprint(n))
			broker.Publish("button", fmt.Sprint(n), true)
		}
		equal(t, h.recv("out", len(want)), want...)
	}

	var wake func()
	paused := h.hostOf("button")
	press(func() { wake = h.pause(paused) })
	wake()
	h.awaitWhole()
	press(func() {})
	if evictions := broker.Evictions(); evictions != 1 {
		t.Fatalf("%d clients were evicted, want only the paused one", evictions)
	}
	killed := h.hostOf("button")
	press(func() { h.signal(killed, syscall.SIGKILL) })
	press(func() {})
}

func TestBrokerOutage(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t)
	h := up(t, 3, subscriber+`
input "in" { type = int }
mqtt_out "lamp" {
  from   = in
  broker = %[1]q
  topic  = "lamp"
  expiry = "1s"
}`, broker.URL)
	h.listen(broker, "button", "0", "0")
	broker.Stop()
	h.send(1, 1)
	h.awaitRefusal("lamp", "connection refused")
	h.awaitRefusal("button", broker.URL)
	time.Sleep(time.Second) // for the command to expire
	broker.Restart()
	if failures := fmt.Sprint(h.recv("errors", 2)); !strings.Contains(failures, "expired") || !strings.Contains(failures, "no longer has this input's session") {
		t.Fatalf("the error stream has %s", failures)
	}
	h.eventually("the input has subscribed again", func() bool {
		broker.Publish("button", "1", false)
		return ask[bodyline.Traffic](h, "traffic").Components["button"].Out > 1
	})
	equal(t, h.recv("out", 1), "1")
}

// The example runs as it is shipped, but for its broker and the length of its wait.
func TestWasherNotifiesOnceThoughItsHostsAreKilledMidTimer(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const wait = 2 * history.RecoveryLimit
	example, err := os.ReadFile("../../examples/washer/program.hcl")
	must(t, err)
	broker := testbroker.Start(t)
	notices := broker.Subscribe("home/notices")
	power := func(watts int) {
		broker.Publish("tele/washer/SENSOR", fmt.Sprintf(`{"ENERGY":{"Power":%d}}`, watts), true)
	}
	power(2000)
	h := up(t, 3, "%s", strings.NewReplacer("mqtt://127.0.0.1:1883", broker.URL, `"2m"`, `"`+wait.String()+`"`).Replace(string(example)))
	finished := func() bodyline.Flow { return ask[bodyline.Traffic](h, "traffic").Components["finished"] }
	h.eventually("the washer runs", func() bool { return finished().In == 1 })
	began := time.Now()
	power(1)
	h.eventually("the timer is set", func() bool { return finished().Timers == 1 })

	h.signal(h.hostOf("finished"), syscall.SIGKILL)
	killed := time.Now()
	if h.hostOf("finished"); time.Since(killed) > history.RecoveryLimit {
		t.Fatalf("it ran elsewhere only after %v", time.Since(killed))
	}
	for name := range h.pids {
		h.signal(name, syscall.SIGKILL)
	}
	if time.Since(began) >= wait {
		t.Fatal("the hosts were not killed within the wait")
	}
	for _, name := range []string{"host1", "host2", "host3"} {
		h.restart(name)
	}
	equal(t, []string{receive(t, notices)}, "home/notices The washer has finished.")
	if took := time.Since(began); took < wait {
		t.Fatalf("the notice came after only %v", took)
	}

	h.awaitWhole()
	h.eventually("the notice is confirmed", func() bool {
		notice := ask[bodyline.Traffic](h, "traffic").Components["notice"]
		return notice.In == 1 && notice.Unacknowledged == 0
	})
	h.signal(h.hostOf("notice"), syscall.SIGKILL)
	power(2)
	h.eventually("the next reading is through", func() bool { return finished().In >= 3 })
	h.hostOf("notice")
	h.awaitDoubts()
	broker.Publish("home/notices", "end", false)
	equal(t, []string{receive(t, notices)}, "home/notices end")
	equal(t, []uint64{finished().In, finished().Out}, 3, 1)
}
