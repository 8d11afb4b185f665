package bodyline_test

import (
	"testing"

	"github.com/hearthnet/bodyline"
)

const passing = `
type "Reading" {
  room   = string
  tenths = int
  note   = string
}

input "readings" { type = Reading }

output "screen" { from = readings }
`

// BenchmarkSendToReceive measures the client and the API beside one host that does little else.
func BenchmarkSendToReceive(b *testing.B) {
	ctx := b.Context()
	host, err := bodyline.StartHost(bodyline.HostOptions{Dir: b.TempDir(), Listen: "127.0.0.1:0"})
	check(err)
	defer host.Close()
	membership, err := host.Found("one", "storage")
	check(err)
	client, err := host.Connect(membership.Body)
	check(err)
	defer client.Close()
	_, err = client.Deploy(ctx, bodyline.DeployRequest{Source: passing})
	check(err)

	// Few enough values are under way that the host refuses none.
	underWay := make(chan struct{}, 20_000)
	_, err = client.Receiver(ctx, "screen", bodyline.ReceiverOptions{Handle: func(bodyline.Delivery) { <-underWay }})
	check(err)
	sender, err := client.Sender(ctx, "readings", bodyline.SenderOptions{OnOutcome: func(o bodyline.Outcome) {
		if o.Outcome != bodyline.Saved {
			b.Errorf("value %d is %s: %s", o.N, o.Outcome, o.Reason)
			<-underWay
		}
	}})
	check(err)

	reading := []byte(`{"room":"kitchen","tenths":215,"note":"beside the window, high"}`)
	b.ReportAllocs()
	for b.Loop() {
		underWay <- struct{}{}
		sender.SendJSON(reading)
	}
	check(sender.Close(ctx))
}
