package main

import (
	"testing"
	"time"
)

// See journal/bugs/small-step-early-timer.md.
func TestAnOutputsExpiryCountsTheWholeOfARestart(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "offer", "storage", "--dir", h.dir)
	succeed(t, "deploy", "--dir", h.dir, write(t, "door.hcl", `input "in" { type = string }
		mqtt_out "door" {
		  from   = in
		  topic  = "door"
		  expiry = "4s"
		  needs  = ["display"]
		}`))
	expect(t, 0, "saved", `"too late"`, "send", "in", "--dir", h.dir)
	sent := time.Now()
	h.kill()
	time.Sleep(time.Second)
	h.serve(t)
	time.Sleep(time.Until(sent.Add(4100 * time.Millisecond)))
	succeed(t, "offer", "storage,display", "--dir", h.dir)
	expect(t, 0, "too late", "", "recv", "errors", "--count", "1", "--dir", h.dir)
}
