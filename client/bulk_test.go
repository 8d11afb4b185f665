package client

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

func TestAClientWithLargeValuesWaitsOutAnElection(t *testing.T) {
	for size, stays := range map[int]bool{10: false, DefaultWindow: true} {
		play(t, func(s *stage) {
			h := s.host("a", true)
			go h.answer(protocol.Reply{Sender: &record.Sender{ID: 7}, Type: "string"})
			sender, err := s.client.Sender(s.Context(), "in", SenderOptions{})
			if err != nil {
				s.Fatal(err)
			}
			h.trust(sender)
			// The second must not wait for the first, though that fills the window.
			for n := range uint64(2) {
				sender.SendJSON([]byte(strconv.Quote(strings.Repeat("x", size))))
				h.expectBatch(7, n+2, 1, false)
			}
			s.host("b", true)
			close(h.hush)
			for began := time.Now(); time.Since(began) < timing.ElectionPatience/2; time.Sleep(timing.ClientBeat) {
				h.say(func(out *protocol.Buffer) {
					out.JSON(protocol.KindHello, 0, protocol.Hello{Host: "a", Members: members})
				})
			}
			if stayed := s.client.Host() == "a"; stayed != stays {
				t.Errorf("with values of %d bytes, the client is at %q", size, s.client.Host())
			}
		})
	}
}
