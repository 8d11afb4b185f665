package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/webhook-refusal-unseen.md
func TestTheOwnerHearsOfWebhooksThatFoundNoMajority(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, _ := refuseTwoWebhooks(t)
	pi.Run().AwaitUp("porch")
	awaitPossibleLoss(pi, "2 webhooks got 503", "had 7")
	AwaitHealth(t, pi.Dir, 0, "")
	pi.Do("dismiss")
	Expect(t, 0, "Nothing is lost", "", "losses", "--dir", pi.Dir)
}

func TestTheOwnerHearsOfARefusedWebhookAfterItsHostRestarts(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, porch := refuseTwoWebhooks(t)
	porch.Host.Stop()
	pi.Run()
	porch.Run().AwaitUp("pi")
	awaitPossibleLoss(pi, "2 webhooks got 503", "had 7")
}

func TestTheOwnerHearsOfARefusedWebhookAfterItsHostIsKilled(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, porch := refuseTwoWebhooks(t)
	porch.Kill()
	pi.Run()
	porch.Run().AwaitUp("pi")
	awaitPossibleLoss(pi, "got 503")
}

func awaitPossibleLoss(d *Device, sayings ...string) {
	d.T.Helper()
	Eventually(d.T, "the possible loss", func() bool { return strings.Contains(d.Do("losses"), "webhook") })
	for _, saying := range sayings {
		Expect(d.T, 0, saying, "", "losses", "--dir", d.Dir)
	}
}

func TestTheOwnerHearsOfWebhooksWithARevokedToken(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(PassOn(1))
	hook := HookAt(pi)
	pi.Do("token", "revoke", "in")
	hook.Expect("POST /v1/hook/absent", "1", http.StatusUnauthorized, "")
	AwaitHealth(t, pi.Dir, 0, "")
	for range 3 {
		hook.Expect("POST /v1/hook/in", "1", http.StatusUnauthorized, "")
	}
	AwaitHealth(t, pi.Dir, 1, "3 webhooks for in")
	pi.Host.Stop()
	pi.Run().Await("a majority", HasMajority)
	AwaitHealth(t, pi.Dir, 1, "3 webhooks for in")
	Expect(t, 0, "Dismissed 1 trouble", "", "dismiss", "in", "--dir", pi.Dir)
	pi.Kill()
	pi.Run()
	AwaitHealth(t, pi.Dir, 0, "")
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

func TestAWebhookThatIsTurnedAwayAtTheDoorIsNotBlamedOnItsToken(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(PassOn(1))
	hook := HookAt(pi)
	w := hook.Dial()
	_, err := fmt.Fprintf(w, "POST /v1/hook/in?value=7&token=%s HTTP/1.1\r\nHost: body\r\nBodyline-Deadline: 1\r\n\r\n", hook.Token)
	Must(t, err)
	if status, content := w.Answer(); status != http.StatusServiceUnavailable {
		t.Fatalf("it was answered %d: %s", status, content)
	}
	Eventually(t, "a report", func() bool { return strings.Contains(pi.Do("losses")+pi.Do("status"), "webhook") })
	Expect(t, 0, "1 webhook got 503", "", "losses", "--dir", pi.Dir)
	Succeed(t, "health", "--dir", pi.Dir)
}
