package api

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestABurstOfWebhooksWaitsItsTurn(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, addr := LabDevice(t, "pi", 0), VacantAddr(t)
	pi.Impose("sync_delay", "200ms") // so that all are under way at once
	pi.Found("storage", "--webhooks", addr)
	pi.Deploy(PassOn(1))
	token := Fetch[bodyline.Token](t, "token", "issue", "in", "--role", "hook", "--dir", pi.Dir).Token
	const count = 600
	client := http.Client{Timeout: Patience, Transport: &http.Transport{DisableKeepAlives: true}}
	var ringing sync.WaitGroup
	for n := range count {
		request, err := http.NewRequest(http.MethodGet, fmt.Sprintf("http://%s/v1/hook/in?value=%d&token=%s", addr, n, token), nil)
		if Must(t, err); n%2 == 0 {
			request.Header.Set("Idempotency-Key", fmt.Sprint(n))
		}
		ringing.Go(func() {
			if response, err := client.Do(request); err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
				t.Errorf("%d was answered %v, %v", n, response, err)
			}
		})
	}
	ringing.Wait()
	if saved := pi.Traffic().Components["in"].Out; saved != count {
		t.Errorf("%d values were saved", saved)
	}
}

func TestAWebhookFollowsADeployAtOnce(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(`input "in" { type = int }`)
	hook := HookAt(pi)
	hook.Expect("GET /v1/hook/in?value=1", "", 200, "saved")
	hook.Expect("GET /v1/hook/in?value=1.5", "", 400, "refused")
	pi.Deploy(`input "in" { type = float }`)
	hook.Expect("GET /v1/hook/in?value=1.5", "", 200, "saved")
	hook.Expect("GET /v1/hook/in?value=2", "", 200, "saved")
	pi.Do("deploy", Write(t, "program.hcl", "input \"other\" {\n type = float\n renamed_from = \"in\"\n}"), "--discard", "in")
	hook.Expect("GET /v1/hook/in?value=3", "", 400, "")
}
