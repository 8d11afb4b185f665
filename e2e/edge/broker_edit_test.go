package edge

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// See journal/mqtt-no-overlaps.md.
func TestAnEditBetweenOverlappingTopicsAsksAndKeepsWhatTheBrokerHasQueued(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "allow_duplicate_messages true")
	const source = `
mqtt_in "meter" {
  broker = %q
  topics = [%s]
  type   = int
  needs  = ["net"]
}
output "out" { from = meter }`
	h := up(t, 1, source, broker.URL, `"home/meter"`)
	h.on("", "", "offer", "--add", "net")
	h.listen(broker, "home/meter", "0", "0")
	h.deploy(source, broker.URL, `"home/meter", "hall/+"`) // which has nothing to ask
	h.on("", "", "offer", "--drop", "net")
	h.awaitRefusal("meter", "net")
	broker.Burst("home/meter", 1, 3)

	path := filepath.Join(h.dir, "program.hcl")
	must(t, os.WriteFile(path, fmt.Appendf(nil, source, broker.URL, `"home/+", "hall/+"`), 0o600))
	if _, err := h.try("", "", "deploy", path); err == nil || !strings.Contains(err.Error(), "in the moment when") {
		t.Fatalf("a deploy that was not confirmed gave %v", err)
	}
	h.on("", "", "deploy", path, "--discard", "meter")
	h.on("", "", "offer", "--add", "net")
	equal(t, h.recv("out", 3), "1", "2", "3")
	h.listen(broker, "home/gauge", "4", "4")
	broker.Burst("home/meter", 5, 6)
	equal(t, h.recv("out", 2), "5", "6")
	if listed := fmt.Sprint(h.losses().Unseen); strings.Contains(listed, "by one that overlaps it") { // Mosquitto leaves no gap.
		t.Errorf("the possible losses are %s", listed)
	}
}
