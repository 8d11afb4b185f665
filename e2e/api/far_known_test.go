package api

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Clients cannot be impaired, so the test waits out their trips. See journal/bugs/far-single-sends.md.
func TestASingleSendFromAfarPassesACutLinkInFiveSeconds(t *testing.T) {
	const trip, late = 500 * time.Millisecond, "the value took"
	if testkit.Short() {
		t.Skip("it waits out many long round trips")
	}
	if t.Parallel(); known.Bug(t, late) {
		return
	}
	a := LabDevice(t, "a", 0).Found("storage")
	all := []*Device{a}
	for i, offers := range []string{"storage", "storage", "display", "sensor"} {
		all = append(all, LabDevice(t, fmt.Sprint("host", i), 0).Join(a, offers))
	}
	a.Do("deploy", Sums)
	leader := a.Await("three holders", func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 }).Leader
	entrance := all[4]
	user := Issue(t, entrance.Dir, "use")
	c, err := bodyline.Connect(bodyline.Options{Dir: entrance.Dir})
	Must(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*Patience)
	defer cancel()
	reader, err := c.Receiver(ctx, "screen", bodyline.ReceiverOptions{})
	Must(t, err)
	for _, d := range all {
		d.Impose("link", (trip / 2).String())
	}
	time.Sleep(12 * trip) // for the hosts to learn the distance

	entrance.Impose("cut", []string{leader})
	entrance.Impose("deaf", []string{leader})
	began := time.Now()
	time.Sleep(2*trip + trip/2) // TCP, TLS and the request
	user.Expect("POST /v1/send/numbers?timeout=30s", "1\n", http.StatusOK, "")
	_, err = reader.Next(ctx)
	Must(t, err)
	if took := time.Since(began) + trip/2; took > history.RecoveryLimit {
		t.Errorf("%s %v", late, took)
	}
}
