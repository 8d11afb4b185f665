package bodyline_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/hearthnet/bodyline"
)

const doubling = `
input "numbers" { type = int }

map "double" {
  from = numbers
  to   = value * 2
}

output "results" { from = double }
`

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// A host inside this process founds a Body, and a client uses it.
func Example() {
	ctx := context.Background()
	dir, err := os.MkdirTemp("", "bodyline")
	check(err)
	defer os.RemoveAll(dir)

	host, err := bodyline.StartHost(bodyline.HostOptions{Dir: dir, Listen: "127.0.0.1:0"})
	check(err)
	defer host.Close()
	membership, err := host.Found("laptop", "storage")
	check(err)
	client, err := host.Connect(membership.Body)
	check(err)
	defer client.Close()
	_, err = client.Deploy(ctx, bodyline.DeployRequest{Source: doubling})
	check(err)

	sender, err := client.Sender(ctx, "numbers", bodyline.SenderOptions{
		OnOutcome: func(o bodyline.Outcome) { fmt.Println("value", o.N, "is", o.Outcome) },
	})
	check(err)
	sender.Send("twenty")
	sender.Send(21)
	check(sender.Close(ctx))

	receiver, err := client.Receiver(ctx, "results", bodyline.ReceiverOptions{})
	check(err)
	delivery, err := receiver.Next(ctx)
	check(err)
	fmt.Printf("result %d is %s\n", delivery.Seq, delivery.Value)
	receiver.Ack(delivery.Seq)
	check(receiver.Close(ctx))

	// Output:
	// value 1 is refused
	// value 2 is saved
	// result 1 is 42
}
