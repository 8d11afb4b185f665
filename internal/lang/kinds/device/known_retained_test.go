package device_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// journal/bugs/stale-retained.md
func TestAStaleRetainedMessageDoesNotCountAgainAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	if known.Bug(t, `got ["0" "1" "0"]`) {
		return
	}
	s := listen(t, broker, broker.URL, "")
	broker.Publish("a", "1", false)
	s.saveUntil("1")
	keptByFormat2 := []string{"session", "numbered", "last", "packet", "topic"}
	maps.DeleteFunc(s.state, func(key string, _ component.Value) bool {
		return !slices.Contains(keptByFormat2, strings.Fields(key)[0])
	})
	equal(t, s.replay().emitted, "0", "1")
}

// journal/bugs/retained-overtakes-queue.md. A broker that is not known as Mosquitto shows it soonest.
func TestARetainedMessageDoesNotOvertakeASlowQueue(t *testing.T) {
	t.Parallel()
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite #\n"), 0o600)) // which leaves out $SYS
	broker := testbroker.Start(t, "acl_file "+acl, "max_inflight_messages 2")
	if known.Bug(t, "it has overtaken") {
		return
	}
	s := listen(t, broker, broker.Old(), "")
	s.stop()
	broker.Burst("a", 1, 500)
	broker.RetainAtQoS0("a", "501")
	broker.Publish("elsewhere", "", false)
	s = s.start()
	first := s.next()
	time.Sleep(6 * time.Second)
	s.keep(first)
	s.saveUntil("501")
	if behind := len(numbers(0, 501)) - len(s.emitted); behind > 0 {
		t.Fatalf("it has overtaken %d messages", behind)
	}
}

// journal/bugs/retained-overtakes-queue.md
func TestARetainedMessageDoesNotOvertakeTheQueueAfterAnEditOfTheTopics(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "max_inflight_messages 1")
	if known.Bug(t, "it has overtaken") {
		return
	}
	url := broker.Old()
	s := listen(t, broker, url, "")
	s.stop()
	broker.Burst("a", 1, 500)
	broker.RetainAtQoS0("a", "501")
	broker.Publish("elsewhere", "", false)
	for s = s.edited(intInput, url, `"a", "b"`).start(); !slices.Contains(s.emitted, "501"); time.Sleep(20 * time.Millisecond) {
		s.save(1)
	}
	if behind := len(numbers(0, 501)) - len(s.emitted); behind > 0 {
		t.Fatalf("it has overtaken %d messages", behind)
	}
}
