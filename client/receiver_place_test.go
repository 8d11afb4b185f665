package client

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

func TestAHandleMayAskForItsReceiversPlace(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		var places []uint64
		made := make(chan *Receiver, 1)
		made <- h.receiver(ReceiverOptions{Handle: func(Delivery) {
			r := <-made
			if _, after := r.Place(); !r.Buffered() {
				places = append(places, after)
			}
			made <- r
		}})
		h.chunk(h.expectFollow(1), 1, 3)
		if h.expectAcks(protocol.Reply{}, 3); !slices.Equal(places, []uint64{0, 1, 2}) {
			t.Errorf("the places were %v", places)
		}
	})
}
