// This program sends numbered values through a Body and reads them back. It uses only what every
// release has documented, since it is built against each tree that is timed.
package main

import (
	"context"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/hearthnet/bodyline"
)

type item struct {
	N   int    `json:"n"`
	Pad string `json:"pad"`
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	ctx, count, pad := context.Background(), must(strconv.Atoi(os.Args[2])), strings.Repeat("x", must(strconv.Atoi(os.Args[3])))
	client := must(bodyline.Connect(bodyline.Options{Dir: os.Args[1]}))
	receiver := must(client.Receiver(ctx, "out", bodyline.ReceiverOptions{}))
	sender := must(client.Sender(ctx, "in", bodyline.SenderOptions{OnOutcome: func(o bodyline.Outcome) {
		if o.Outcome != bodyline.Saved {
			log.Fatalf("%+v", o)
		}
	}}))
	go func() {
		for n := range count {
			sender.Send(item{n, pad})
		}
	}()
	var want []byte
	for n := range count {
		d := must(receiver.Next(ctx))
		want = append(append(append(strconv.AppendInt(append(want[:0], `{"n":`...), int64(n+1), 10), `,"pad":"`...), pad...), `"}`...)
		if string(d.Value) != string(want) {
			log.Fatalf("value %d is %.80s", n, d.Value)
		}
		receiver.Ack(d.Seq)
	}
	must(0, sender.Close(ctx))
	must(0, receiver.Close(ctx))
}
