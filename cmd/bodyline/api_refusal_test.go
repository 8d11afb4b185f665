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
func TestTheOwnerHearsOfWebhooksThatFoundNoMajority(t *testing.T) {
	t.Parallel()
	pi, _ := refuseTwoWebhooks(t)
	pi.run().awaitUp("porch")
	if report := pi.do("recv", "errors", "--count", "1"); !strings.Contains(report, "2 webhooks could not enter") || !strings.Contains(report, `"value":7`) {
		t.Errorf("the error stream has %s", report)
	}
	awaitHealth(t, pi.dir, 1, "could not enter")
	expect(t, 0, "in failed on", "", "why", "in", "--dir", pi.dir)
}

func TestTheOwnerHearsOfARefusedWebhookAfterItsHostRestarts(t *testing.T) {
	const unseen = "nothing tells of the refused webhook"
	if t.Parallel(); known.Bug(t, unseen) {
		return
	}
	pi, porch := refuseTwoWebhooks(t)
	porch.host.stop()
	pi.run()
	porch.run().awaitUp("pi")
	if time.Sleep(2 * time.Second); !strings.Contains(pi.do("why", "in"), "in failed on") {
		t.Error(unseen)
	}
}

// refuseTwoWebhooks has porch refuse them while pi, the only holder, is stopped.
func refuseTwoWebhooks(t *testing.T) (pi, porch *device) {
	pi = newDevice(t, "pi").found("storage")
	porch = newDevice(t, "porch").join(pi, "display")
	pi.deploy(passOn(1))
	porch.awaitUp("pi")
	hook := hookAt(porch)
	pi.host.stop()
	porch.await("no majority", func(s bodyline.Status) bool { return !s.Majority })
	hook.expect("POST /v1/hook/in", "1", http.StatusServiceUnavailable, "")
	hook.expect("POST /v1/hook/in", "7", http.StatusServiceUnavailable, "")
	return pi, porch
}
