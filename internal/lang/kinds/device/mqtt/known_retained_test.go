package mqtt_test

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
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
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
	s.SaveUntil("1")
	keptByFormat2 := []string{"session", "numbered", "last", "packet", "topic"}
	maps.DeleteFunc(s.State, func(key string, _ component.Value) bool {
		return !slices.Contains(keptByFormat2, strings.Fields(key)[0])
	})
	rig.Equal(t, replay(s).Emitted, "0", "1")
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
	s.Stop()
	broker.Burst("a", 1, 500)
	broker.RetainAtQoS0("a", "501")
	broker.Publish("elsewhere", "", false)
	s = s.Start()
	first := s.Next()
	time.Sleep(6 * time.Second)
	s.Keep(first)
	s.SaveUntil("501")
	if behind := len(rig.Numbers(0, 501)) - len(s.Emitted); behind > 0 {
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
	s.Stop()
	broker.Burst("a", 1, 500)
	broker.RetainAtQoS0("a", "501")
	broker.Publish("elsewhere", "", false)
	for s = s.Edited(intInput, url, `"a", "b"`).Start(); !slices.Contains(s.Emitted, "501"); time.Sleep(20 * time.Millisecond) {
		s.Save(1)
	}
	if behind := len(rig.Numbers(0, 501)) - len(s.Emitted); behind > 0 {
		t.Fatalf("it has overtaken %d messages", behind)
	}
}
