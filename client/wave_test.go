package client

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
)

// afterAWave plays a script that begins as a value has been saved, and a delivery acknowledged.
func afterAWave(t *testing.T, script func(h *actor, sender watchedSender)) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender, r := h.sender(SenderOptions{}, record.Sender{ID: 7}), h.receiver(ReceiverOptions{})
		follow := h.expectFollow(1)
		time.Sleep(ackInterval)
		sender.Send(1)
		h.receipt(h.expectBatch(7, 1, 1, false), service.Receipt{})
		h.chunk(follow, 1, 1)
		s.expectDelivery(r, 1, 0)
		r.Ack(1)
		script(h, sender)
	})
}

func TestAnAcknowledgementGoesWithTheNextWave(t *testing.T) {
	afterAWave(t, func(h *actor, sender watchedSender) {
		for range 2 {
			time.Sleep(tick * 7 / 8)
			h.expectNothing()
			sender.Send(2)
			frame := h.expect(protocol.KindAcks, protocol.KindSend)
			if frame.Kind == protocol.KindAcks {
				return
			}
			h.receipt(frame.ID, service.Receipt{})
		}
		h.Error("no wave had it")
	})
}

func TestAnAcknowledgementGoesAloneOnceWavesHaveStopped(t *testing.T) {
	afterAWave(t, func(h *actor, _ watchedSender) {
		began := time.Now()
		if h.expect(protocol.KindAcks); time.Since(began) > 2*tick {
			h.Errorf("it came after %v", time.Since(began))
		}
	})
}
