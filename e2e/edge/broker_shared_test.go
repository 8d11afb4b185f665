package edge

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

const sharedMeter = `
input "in" { type = int }
mqtt_in %[1]q {
  broker = %[2]q
  topic  = "$share/home/meter"
  type   = int
}
output "out" { from = %[1]s }`

// replace deploys a program, whatever that discards.
func (h *home) replace(source string, args ...any) {
	h.t.Helper()
	path := filepath.Join(h.dir, "program.hcl")
	must(h.t, os.WriteFile(path, fmt.Appendf(nil, source, args...), 0o600))
	h.on("", "", "deploy", path, "--yes")
}

// awaitMeter publishes zeros until the input has had one.
func (h *home) awaitMeter(broker *testbroker.Broker) {
	h.t.Helper()
	h.eventually("the input has subscribed", func() bool {
		broker.Publish("meter", "0", false)
		return ask[bodyline.Traffic](h, "traffic").Components["out"].In > 0
	})
}

func TestAnInputThatIsPutBackSharesNothingWithItsOldSession(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	var cut atomic.Bool
	url := broker.Behind(func([]byte) ([]byte, bool) { return nil, !cut.Load() })
	h := up(t, 1, sharedMeter, "meter", url)
	h.awaitMeter(broker)
	host := h.hostOf("meter")
	cut.Store(true) // so that only the Body's records can lead to the old session
	h.replace(`input "in" { type = int }`)
	h.signal(host, syscall.SIGKILL)
	h.restart(host)
	h.eventually("the host is back", func() bool { return h.status().Majority })
	cut.Store(false)
	h.replace(sharedMeter, "gauge", url)
	h.awaitMeter(broker)
	broker.Burst("meter", 1, 20)
	first := "0"
	for first == "0" {
		first = h.recv("out", 1)[0]
	}
	equal(t, append([]string{first}, h.recv("out", 9)...), counting(1, 10)...)
}

func TestARemovedInputLeavesItsGroup(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	h := up(t, 1, sharedMeter, "meter", broker.URL)
	h.awaitMeter(broker)
	h.replace(`input "in" { type = int }`)
	h.awaitLeaving(broker)
}

func TestAnInputThatMovesToAnotherBrokerLeavesItsGroup(t *testing.T) {
	t.Parallel()
	old, next := testbroker.Start(t), testbroker.Start(t)
	h := up(t, 1, sharedMeter, "meter", old.URL)
	h.awaitMeter(old)
	h.replace(sharedMeter, "meter", next.URL)
	h.awaitLeaving(old)
}

func TestAMovedInputLeavesItsGroupThoughItsOldRunCouldNot(t *testing.T) {
	t.Parallel()
	var reachable atomic.Bool // so that the host always dies before it has met the new broker
	h, old := replacedUnseen(t, sharedMeter, "meter", testbroker.Start(t).Behind(func([]byte) ([]byte, bool) { return nil, reachable.Load() }))
	reachable.Store(true)
	h.awaitLeaving(old)
}

// See journal/bugs/mqtt-orphan-takes-its-share.md.
func TestARemovedInputLeavesItsGroupThoughItsOldRunCouldNot(t *testing.T) {
	t.Parallel()
	if testbroker.Start(t); known.Bug(t, "the removed input still takes its turns") { // Without Mosquitto, it is skipped.
		return
	}
	_, old := replacedUnseen(t, `input "in" { type = int }`)
	time.Sleep(5 * time.Second)
	if !getsEverything(old, old.Subscribe("$share/home/meter")) {
		t.Error("the removed input still takes its turns")
	}
}

// replacedUnseen replaces an input while its broker is out of reach, and restarts its host before that is back.
func replacedUnseen(t *testing.T, source string, args ...any) (*home, *testbroker.Broker) {
	broker := testbroker.Start(t)
	var cut atomic.Bool
	h := up(t, 1, sharedMeter, "meter", broker.Behind(func([]byte) ([]byte, bool) { return nil, !cut.Load() }))
	h.awaitMeter(broker)
	host := h.hostOf("meter")
	cut.Store(true)
	h.replace(source, args...)
	h.signal(host, syscall.SIGKILL)
	h.restart(host)
	h.eventually("the host is back", func() bool { return h.status().Majority })
	cut.Store(false)
	return h, broker
}

func (h *home) awaitLeaving(broker *testbroker.Broker) {
	h.t.Helper()
	other := broker.Subscribe("$share/home/meter")
	h.eventually("the group's other member gets everything", func() bool { return getsEverything(broker, other) })
}

func getsEverything(broker *testbroker.Broker, member <-chan string) bool {
	for range 4 {
		broker.Publish("meter", "1", false)
		select {
		case <-member:
		case <-time.After(time.Second):
			return false
		}
	}
	return true
}

func TestAnInputThatIsRemovedAfterAWrongAddressLeavesItsGroup(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	h := up(t, 1, sharedMeter, "meter", broker.URL)
	h.awaitMeter(broker)
	h.replace(sharedMeter, "meter", broker.Behind(func([]byte) ([]byte, bool) { return nil, false }))
	time.Sleep(time.Second) // The old run's first look is over.
	h.replace(`input "in" { type = int }`)
	h.awaitLeaving(broker)
}
