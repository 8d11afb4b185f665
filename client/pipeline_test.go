package client

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
)

func TestNoBatchOutgrowsWhatAHostTakes(t *testing.T) {
	play(t, func(s *stage) {
		const each = 8
		h, shared := s.host("a", true), 0
		go h.answer(protocol.Reply{Sender: &record.Sender{ID: 7}, Type: "string"})
		sender, err := s.client.Sender(s.Context(), "in", SenderOptions{})
		if err != nil {
			s.Fatal(err)
		}
		h.trust(sender)
		for short := range 16 { // two values miss the limit by a few bytes, either way
			// They leave together, so whether they can share a batch does not depend on the scheduler.
			Queue(sender, slices.Repeat([]string{strings.Repeat("a", protocol.MaxBatchBytes/2-short)}, each))
			s.client.Dispatch()
			for left := each; left > 0; {
				frame := h.expect(protocol.KindSend)
				b, ok := record.ReadSend(frame.Payload)
				if !ok || len(b.Values) > protocol.MaxBatchBytes {
					s.Fatalf("%d values came in %d bytes", b.Count, len(b.Values))
				}
				left, shared = left-b.Count, shared+b.Count-1
				h.receipt(frame.ID, service.Receipt{Credit: credit.Exactly(8 << 20)})
			}
		}
		if shared == 0 {
			s.Error("no two values shared a batch")
		}
	})
}

// trust has a new sender of strings save its first value, for a receipt with ample credit.
func (a *actor) trust(sender *Sender) {
	sender.Send("")
	a.receipt(a.expectBatch(7, 1, 1, false), service.Receipt{Credit: credit.Exactly(64 << 20)})
}
