package client

import (
	"testing"
	"time"
)

// holder is a Printer that ends its receiver at the second value.
type holder struct {
	end              func()
	printed, flushed uint64
}

func (h *holder) Print(d Delivery) error {
	if h.printed = d.Seq; d.Seq == 2 {
		h.end()
	}
	return nil
}

func (h *holder) Flush() error {
	h.flushed = h.printed
	return nil
}

func TestADrainThatIsEndedFlushesAndAcknowledgesWhatItPrinted(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		r := h.receiver(ReceiverOptions{})
		h.chunk(h.expectFollow(1), 1, 3)
		out := &holder{end: func() {
			s.client.mu.Lock()
			defer s.client.mu.Unlock()
			r.end(ErrClosed)
		}}
		if err := r.Drain(s.Context(), 0, true, out); err == nil || out.flushed != 2 || r.acked != 2 {
			t.Errorf("it flushed %d and acknowledged %d: %v", out.flushed, r.acked, err)
		}
	})
}

func TestAnEndedReceiverCallsHandleNoMore(t *testing.T) {
	play(t, func(s *stage) {
		h, calls := s.host("a", true), 0
		r := h.receiver(ReceiverOptions{Handle: func(Delivery) { calls++; time.Sleep(time.Second) }})
		h.chunk(h.expectFollow(1), 1, 9)
		time.Sleep(1500 * time.Millisecond)
		s.client.mu.Lock()
		r.end(ErrClosed)
		s.client.mu.Unlock()
		time.Sleep(time.Minute)
		r.announce()
		if calls != 2 || r.acked != 2 {
			t.Errorf("after %d calls, %d is acknowledged", calls, r.acked)
		}
	})
}
