package api

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// A device reads only the status. After any but 200 and 504 it may send the value again, so that must not have been saved.
func TestAWebhookAnswersTrulyWhileItsHostStopsOrLosesItsRights(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	var hosts []*Device
	hooks := map[*Device]string{}
	for _, name := range []string{"a", "b", "c", "d"} {
		d := LabDevice(t, name, 0)
		d.Impose("sync_delay", "4ms") // so that values are under way at any moment
		if hooks[d] = VacantAddr(t); name == "a" {
			d.Found("storage", "--webhooks", hooks[d])
		} else {
			d.Join(hosts[0], "storage", "--webhooks", hooks[d])
		}
		hosts = append(hosts, d)
	}
	a, b, c := hosts[0], hosts[1], hosts[2]
	b.Deploy(PassOn(1))
	bells := &doorbells{t: t, token: Fetch[bodyline.Token](t, "token", "issue", "in", "--role", "hook", "--dir", b.Dir).Token}

	for range 6 {
		bells.ringDuring(hooks[a], func() { a.Host.Stop() })
		a.Run("--webhooks", hooks[a]).AwaitUp("b", "c", "d")
	}
	bells.ringDuring(hooks[c], func() { b.Do("remove", "c") })
	bells.ringDuring(hooks[b], func() { b.Do("token", "revoke", "in") })

	b.Send("in", "0")
	saved, reader := map[string]int{}, Start(t, "recv", "out", "--dir", b.Dir)
	for value := reader.Line(); value != "0"; value = reader.Line() {
		saved[value]++
	}
	for value, status := range bells.statuses.Range {
		if times := saved[value.(string)]; times > 1 || status != http.StatusGatewayTimeout && (times == 1) != (status == http.StatusOK) {
			t.Errorf("%s was answered %d, and saved %d times", value, status, times)
		}
	}
}

// doorbells call the webhook "in", each time with another number.
type doorbells struct {
	t        *testing.T
	token    string
	last     atomic.Int64
	statuses sync.Map // by value, for the calls that were answered
}

// ringDuring keeps twelve calls under way from before an event until after it.
func (d *doorbells) ringDuring(addr string, event func()) {
	var ringing sync.WaitGroup
	var over atomic.Bool
	var saved atomic.Int64
	client := http.Client{Timeout: Patience, Transport: &http.Transport{MaxIdleConnsPerHost: 12}}
	defer client.CloseIdleConnections()
	defer ringing.Wait()
	defer over.Store(true)
	for range 12 {
		ringing.Go(func() {
			for !over.Load() {
				value := strconv.FormatInt(d.last.Add(1), 10)
				response, err := client.Get(fmt.Sprintf("http://%s/v1/hook/in?value=%s&token=%s", addr, value, d.token))
				if err != nil {
					return
				}
				_, _ = io.Copy(io.Discard, response.Body) // Only the status counts.
				response.Body.Close()
				if d.statuses.Store(value, response.StatusCode); response.StatusCode == http.StatusOK {
					saved.Add(1)
				}
			}
		})
	}
	Eventually(d.t, "values are being saved", func() bool { return saved.Load() >= 50 })
	event()
}
