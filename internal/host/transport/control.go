package transport

import (
	"bufio"
	"io"
)

// enqueueControl frames a message of wire.Control ahead of all that waits, and sends a copy by datagram.
// Nothing that is sent later can arrive before it. The caller holds s.mu.
func (s *session) enqueueControl(c *Channel, message []byte) {
	s.bypass.controlsSent++
	begin := len(s.opened())
	s.ready = appendControl(s.ready, s.bypass.controlsSent, c.theirSlot, c.slot, message)
	if len(message) <= copyBytes && s.link.Reaches() {
		s.post(s.ready[begin:])
	}
}

// receiveControl delivers a message of wire.Control if it is the next. A copy that has overtaken the
// roster is left for the stream to repeat.
func (s *session) receiveControl(r *bufio.Reader, f *frame, streamed bool) error {
	message := make([]byte, f.size)
	if _, err := io.ReadFull(r, message); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.channels[f.to]
	up := c != nil && c.theirSlot == f.from
	if f.number != s.bypass.controlsTaken+1 || !up && !streamed {
		return nil
	}
	if s.bypass.controlsTaken++; up && s.hold(c, len(message)) {
		c.endpoint.handler.Receive(c, message, true)
	}
	return nil
}
