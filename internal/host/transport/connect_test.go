package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
)

func TestAnEagerDialDoesNotWaitForOneThatWasLost(t *testing.T) {
	var dials atomic.Int32
	near, far := net.Pipe()
	defer far.Close()
	abandoned := make(chan struct{})
	conn, err := firstAnswer(t.Context(), true, func(ctx context.Context) (net.Conn, error) {
		if dials.Add(1) > 1 {
			return near, nil
		}
		<-abandoned
		return nil, ctx.Err()
	})
	if close(abandoned); conn != near || err != nil {
		t.Fatalf("got %v, %v", conn, err)
	}
}
