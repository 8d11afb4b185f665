package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/slow-handshakes-never-end.md.
func TestASingleRequestWaitsForItsOnlyHostToGreet(t *testing.T) {
	if known.Bug(t, "it gave up after 3s") {
		return
	}
	play(t, func(s *stage) {
		const handshake = 4 * time.Second
		s.client.home = target{addr: "busy:1"}
		s.client.options.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(handshake):
				return nil, net.ErrClosed // Any answer shows that the client has waited.
			}
		}
		began := time.Now()
		if _, err := s.client.Status(s.Context()); time.Since(began) < handshake {
			s.Errorf("it gave up after %v: %v", time.Since(began), err)
		}
	})
}
