package broker

import (
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/small-step-early-timer.md.
func TestAnOutputsExpiryCountsTheWholeOfARestart(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "offer", "storage", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "door.hcl", `input "in" { type = string }
		mqtt_out "door" {
		  from   = in
		  topic  = "door"
		  expiry = "4s"
		  needs  = ["display"]
		}`))
	Expect(t, 0, "saved", `"too late"`, "send", "in", "--dir", h.Dir)
	sent := time.Now()
	h.Kill()
	time.Sleep(time.Second)
	h.Serve(t)
	time.Sleep(time.Until(sent.Add(4100 * time.Millisecond)))
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	Expect(t, 0, "too late", "", "recv", "errors", "--count", "1", "--dir", h.Dir)
}
