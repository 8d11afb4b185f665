package bodyline_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/large-value-starts-again.md.
func TestALargeSendGoesOnAtAnotherHost(t *testing.T) {
	if t.Parallel(); known.Bug(t, "it started again") {
		return
	}
	const size = 3 << 20
	dir := t.TempDir()
	first, err := bodyline.StartHost(bodyline.HostOptions{Dir: dir, Listen: "127.0.0.1:0"})
	must(t, err)
	t.Cleanup(func() { must(t, first.Close()) })
	owner := found(t, first, "storage")
	invitation, err := owner.Invite(t.Context(), time.Minute)
	must(t, err)
	_, err = embed(t).Join(t.Context(), invitation.Code, "second")
	must(t, err)
	_, err = owner.Deploy(t.Context(), bodyline.DeployRequest{Source: "input \"in\" { type = string }\noutput \"out\" { from = in }"})
	must(t, err)

	// The way to the first host breaks for good once most of the value has crossed.
	lost, sound := &brittlePath{t: t, lasts: size * 4 / 5}, &brittlePath{t: t, lasts: 10 * size}
	client, err := bodyline.Connect(bodyline.Options{Dir: dir, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		switch broken := lost.carried.Load() >= lost.lasts; {
		case broken == (addr == first.Addr()):
			return nil, net.ErrClosed
		case broken:
			return sound.dial(ctx, addr)
		}
		return lost.dial(ctx, addr)
	}})
	must(t, err)
	t.Cleanup(func() { client.Close() })
	outcomes := make(chan bodyline.Outcome, 1)
	sender, err := client.Sender(t.Context(), "in", bodyline.SenderOptions{Timeout: time.Minute, OnOutcome: func(o bodyline.Outcome) { outcomes <- o }})
	must(t, err)
	sender.Send(strings.Repeat("x", size))
	if outcome := <-outcomes; outcome.Outcome != bodyline.Saved {
		t.Fatalf("the outcome is %+v", outcome)
	}
	if sent := sound.carried.Load(); sent >= size {
		t.Errorf("it started again: %d KiB went to the first host, and %d to the second", lost.carried.Load()>>10, sent>>10)
	}
}
