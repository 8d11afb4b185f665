package edge

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// outage kills every host, and starts them again after meanwhile.
func (h *home) outage(meanwhile func()) {
	names := slices.Sorted(maps.Keys(h.pids))
	for _, name := range names {
		h.signal(name, syscall.SIGKILL)
	}
	meanwhile()
	for _, name := range names {
		h.restart(name)
	}
}

func TestEditsBringNoMessageTwiceOrFromMeanwhile(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t)
	program := func(topics string) string {
		return fmt.Sprintf("mqtt_in \"button\" {\nbroker = %q\ntopics = [%s]\ntype = int\n}\noutput \"out\" { from = button }", broker.URL, topics)
	}
	h := up(t, 3, "%s", program(`"a"`))
	deploy := func(source string) {
		t.Helper()
		path := filepath.Join(h.dir, "program.hcl")
		must(t, os.WriteFile(path, []byte(source), 0o600))
		h.on("", "", "deploy", path, "--yes", "--discard", "button")
	}
	h.listen(broker, "a", "0", "0")
	broker.Publish("a", "", true) // nothing stays retained there
	deploy(program(`"a", "b"`))
	broker.Burst("a", 1, 3) // the topic that stays misses nothing, even during the edit
	equal(t, h.recv("out", 3), "1", "2", "3")
	h.listen(broker, "b", "4", "4")

	deploy(program(`"a", "c"`))
	h.listen(broker, "c", "5", "5")
	broker.Burst("b", 100, 102)
	deploy(program(`"a", "b"`))
	h.listen(broker, "b", "6", "6")

	deploy("input \"other\" { type = int }\noutput \"out\" { from = other }")
	broker.Burst("a", 200, 202)
	deploy(program(`"a", "b"`))
	equal(t, h.recv("out", 1), "6") // a new input starts from what is retained
	broker.Burst("a", 7, 7)
	equal(t, h.recv("out", 1), "7")
}

func TestAnOutageShowsWhatChangedAndWhatWasDropped(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t, "max_queued_messages 100")
	h := up(t, 3, subscriber+`
mqtt_in "door" {
  broker = %[1]q
  topic  = "door"
  qos    = 0
}
output "state" { from = door }`, broker.URL)
	broker.Publish("door", "closed", true)
	equal(t, h.recv("state", 1), `"closed"`)
	h.listen(broker, "button", "0", "0")
	h.outage(func() {
		broker.Publish("door", "open", true)
		broker.Burst("button", 1, 5999)
		broker.Publish("button", "6000", true)
	})
	equal(t, h.recv("state", 1), `"open"`)

	// The last comes again as the retained message, and every other either came or is counted.
	report := h.recv("errors", 1)[0]
	var lost int
	_, cause, _ := strings.Cut(report, `"cause":"`)
	if _, err := fmt.Sscanf(cause, "at least %d messages are lost", &lost); err != nil {
		t.Fatalf("the error stream has %s", report)
	}
	var want []string
	for n := range 6000 - lost {
		want = append(want, fmt.Sprint(n+1))
	}
	equal(t, h.recv("out", len(want)+1), append(want, "6000")...)
}

func TestARetainedOffOutlastsAFrozenBroker(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t)
	h := up(t, 3, `
input "in" { type = int }
mqtt_out "boiler" {
  from   = in
  broker = %q
  topic  = "boiler"
  retain = true
}`, broker.URL)
	published := broker.Subscribe("boiler")
	h.send(1, 1)
	equal(t, []string{receive(t, published)}, "boiler 1")
	broker.Freeze()
	h.send(0, 0)
	time.Sleep(time.Second) // for it to be published, which nothing shows
	broker.Restart()
	for published = broker.Subscribe("boiler"); receive(t, published) != "boiler 0"; {
	}
	h.awaitDoubts()
}

func TestWhatMQTTHidesIsReportedOrRefused(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite #\n"), 0o600)) // without $SYS, nothing shows that it is Mosquitto
	broker := testbroker.Start(t, "acl_file "+acl)
	h := up(t, 3, subscriber+`
mqtt_out "lamp" {
  from   = button
  broker = %[2]q
  topic  = "lamp"
}`, broker.URL, broker.Old())
	h.listen(broker, "button", "0", "0")
	h.outage(func() {})
	h.listen(broker, "button", "1", "1")
	if unseen := h.losses().Unseen; len(unseen) != 2 || !strings.Contains(unseen[0].Cause, "was away") || !strings.Contains(unseen[1].Cause, "does not tell") {
		t.Fatalf("the possible losses are %+v", unseen)
	}
	h.awaitRefusal("lamp", "only MQTT 3.1.1")
}

// journal/bugs/stale-retained-fills-gate.md
func TestANewGateDoesNotStartFromAStaleRetainedMessage(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t)
	const source = `
input "in" { type = int }
mqtt_in "room" {
  broker  = %q
  topic   = "room"
  payload = int
  emit    = %s
}
output "out" { from = room }
`
	const gate = `
map "warm" {
  from = room
  to   = value == 210
}
gate "when_warm" {
  from = in
  by   = warm
}
combine "both" { from = { room = room, n = in } }
output "passed" { from = when_warm }
output "seen" { from = both }
`
	h := up(t, 1, source, broker.URL, "value")
	h.listen(broker, "room", "0", "0")
	broker.Publish("room", "21", false)
	equal(t, h.recv("out", 1), "21")
	h.outage(func() {})
	// Nothing shows when the retained 0 has been passed over. If that takes longer, the test only proves less.
	time.Sleep(3 * time.Second)

	path := filepath.Join(h.dir, "program.hcl")
	must(t, os.WriteFile(path, fmt.Appendf(nil, source+gate, broker.URL, "value * 10"), 0o600))
	h.on("", "", "deploy", path, "--yes")
	h.send(1, 1)
	equal(t, h.recv("seen", 1), `{"n":1,"room":210}`)
	equal(t, h.recv("passed", 1), "1")
}
