package api

import (
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestWebhooksAreAnsweredTrulyWhileTheirHostOrTokenEnds(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, end := range map[string]func(pi, laptop *Device){
		"stopped": func(_, laptop *Device) { laptop.Host.Stop() },
		"removed": func(pi, _ *Device) { pi.Do("remove", "laptop") },
		"revoked": func(pi, _ *Device) { pi.Do("token", "revoke", "in") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pi := LabDevice(t, "pi", 0).Found("storage")
			laptop := NewDevice(t, "laptop").Join(pi, "display")
			laptop.Deploy(PassOn(1))
			pi.Impose("sync_delay", "4ms") // so that the end finds values on their way
			answers := hookUntilTurnedDown(HookAt(laptop), func() { end(pi, laptop) })
			pi.Send("in", "0")
			entered := numbersBeforeZero(pi)
			for n, status := range answers {
				if unsure := status == 0 || status == http.StatusGatewayTimeout; !unsure && entered[n] != (status == http.StatusOK) {
					t.Errorf("value %d was answered %d, and entered: %v", n, status, entered[n])
				}
			}
		})
	}
}

// hookUntilTurnedDown has devices send numbers, each until it has been turned down five times.
// It returns each number's status, which is 0 if there was no answer.
func hookUntilTurnedDown(hook Caller, meanwhile func()) map[int64]int {
	var (
		devices sync.WaitGroup
		last    atomic.Int64
		mutex   sync.Mutex
	)
	answers := map[int64]int{}
	for range 12 {
		devices.Go(func() {
			for failures := 0; failures < 5; {
				n, status := last.Add(1), 0
				if response, err := hook.Try(fmt.Sprint("GET /v1/hook/in?value=", n), ""); err == nil {
					status = response.StatusCode
					response.Body.Close()
				}
				if status != http.StatusOK {
					failures++
				}
				mutex.Lock()
				answers[n] = status
				mutex.Unlock()
			}
		})
	}
	Eventually(hook.T, "values are saved", func() bool { return last.Load() > 100 })
	meanwhile()
	devices.Wait()
	return answers
}

func numbersBeforeZero(d *Device) map[int64]bool {
	c, err := bodyline.Connect(bodyline.Options{Dir: d.Dir})
	Must(d.T, err)
	defer c.Close()
	receiver, err := c.Receiver(d.T.Context(), "out", bodyline.ReceiverOptions{})
	Must(d.T, err)
	for numbers := map[int64]bool{}; ; {
		delivery, err := receiver.Next(d.T.Context())
		Must(d.T, err)
		receiver.Ack(delivery.Seq)
		n, err := strconv.ParseInt(string(delivery.Value), 10, 64)
		if Must(d.T, err); n == 0 {
			return numbers
		}
		numbers[n] = true
	}
}
