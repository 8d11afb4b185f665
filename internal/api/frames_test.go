package api

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/ledger"
)

type closeCounter struct{ closed int }

func (*closeCounter) Done(int) {}
func (c *closeCounter) Close() { c.closed++ }

func TestAClientThatFollowsManyStreamsAndReadsNoneHoldsBoundedMemory(t *testing.T) {
	const streams, size = 100, 1 << 20
	s, subscriptions := &session{follows: map[uint64]*following{}}, new(closeCounter)
	chunk := ledger.Chunk{First: 1, Count: 1, Values: make([]byte, size)}
	for id := range uint64(streams) {
		s.follows[id] = &following{Subscription: subscriptions}
		s.deliver(id, "host", chunk)
	}
	if s.out.Len() > maxUnwrittenBytes+2*size || len(s.follows) == 0 || len(s.follows)+subscriptions.closed != streams {
		t.Errorf("%d bytes wait, for %d streams; %d were closed", s.out.Len(), len(s.follows), subscriptions.closed)
	}
}
