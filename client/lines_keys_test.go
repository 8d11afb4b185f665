package client

import (
	"testing"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
)

func TestOnlyANameThatTheBodyKnowsToBeNewIsRefused(t *testing.T) {
	for reason, want := range map[string]any{record.NoRoomForKeys: Refused, "the Body is full": Unknown} {
		play(t, func(s *stage) {
			h, outcome := s.host("a", true), make(chan Outcome)
			go func() {
				o, _, _ := SendLoose(s.Context(), s.client, "in", SenderOptions{Name: "~key"}, nil)
				outcome <- o
			}()
			h.answer(protocol.Reply{Err: &api.Error{Code: service.Busy, Reason: reason}})
			if o := <-outcome; o.Outcome != want {
				t.Errorf("after %q the outcome is %+v", reason, o)
			}
		})
	}
}
