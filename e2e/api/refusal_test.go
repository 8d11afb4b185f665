package api

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/webhook-refusal-unseen.md
func TestTheOwnerHearsOfWebhooksThatFoundNoMajority(t *testing.T) {
	t.Parallel()
	pi, _ := refuseTwoWebhooks(t)
	pi.Run().AwaitUp("porch")
	if report := pi.Do("recv", "errors", "--count", "1"); !strings.Contains(report, "2 webhooks could not enter") || !strings.Contains(report, `"value":7`) {
		t.Errorf("the error stream has %s", report)
	}
	AwaitHealth(t, pi.Dir, 1, "could not enter")
	Expect(t, 0, "in failed on", "", "why", "in", "--dir", pi.Dir)
}

func TestTheOwnerHearsOfARefusedWebhookAfterItsHostRestarts(t *testing.T) {
	const unseen = "nothing tells of the refused webhook"
	if t.Parallel(); known.Bug(t, unseen) {
		return
	}
	pi, porch := refuseTwoWebhooks(t)
	porch.Host.Stop()
	pi.Run()
	porch.Run().AwaitUp("pi")
	if time.Sleep(2 * time.Second); !strings.Contains(pi.Do("why", "in"), "in failed on") {
		t.Error(unseen)
	}
}

// refuseTwoWebhooks has porch refuse them while pi, the only holder, is stopped.
func refuseTwoWebhooks(t *testing.T) (pi, porch *Device) {
	pi = NewDevice(t, "pi").Found("storage")
	porch = NewDevice(t, "porch").Join(pi, "display")
	pi.Deploy(PassOn(1))
	porch.AwaitUp("pi")
	hook := HookAt(porch)
	pi.Host.Stop()
	porch.Await("no majority", func(s bodyline.Status) bool { return !s.Majority })
	hook.Expect("POST /v1/hook/in", "1", http.StatusServiceUnavailable, "")
	hook.Expect("POST /v1/hook/in", "7", http.StatusServiceUnavailable, "")
	return pi, porch
}
