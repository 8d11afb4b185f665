package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
)

// This sends one reading to a Body on another machine. The token is from `bodyline token issue`.
func Example() {
	ctx := context.Background()
	c, err := client.Connect(client.Options{Addr: "pi.local:7447", Token: os.Getenv("TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	sender, err := c.Sender(ctx, "readings", client.SenderOptions{
		OnOutcome: func(o client.Outcome) { fmt.Println("reading", o.N, "is", o.Outcome) },
	})
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.Denied {
		log.Fatal("the token is unknown or revoked")
	}
	if err != nil {
		log.Fatal(err)
	}
	sender.Send(map[string]any{"room": "hall", "tenths": 195})
	if err := sender.Close(ctx); err != nil { // waits for the outcome
		log.Fatal(err)
	}
}
