package main

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/webhook-refusal-unseen.md
func TestTheOwnerHearsOfAWebhookThatFoundNoMajority(t *testing.T) {
	const unseen = "nothing tells of the refused webhook"
	if t.Parallel(); known.Bug(t, unseen) {
		return
	}
	pi := newDevice(t, "pi").found("storage")
	porch := newDevice(t, "porch").join(pi, "display")
	pi.deploy(passOn(1))
	porch.awaitUp("pi")
	hook := hookAt(porch)
	pi.host.stop()
	porch.await("no majority", func(s bodyline.Status) bool { return !s.Majority })
	hook.expect("POST /v1/hook/in", "1", http.StatusServiceUnavailable, "")
	pi.run().awaitUp("porch")
	time.Sleep(2 * time.Second)
	if !strings.Contains(pi.do("why", "in"), "in failed on") && !strings.Contains(pi.do("losses"), "webhook") {
		t.Error(unseen)
	}
}
