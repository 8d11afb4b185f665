package listener

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// slowSocket takes progressGap for its first write.
type slowSocket struct{ taken int }

func (s *slowSocket) Write(p []byte) (int, error) {
	if s.taken == 0 {
		time.Sleep(progressGap + 20*time.Millisecond)
	}
	s.taken += len(p)
	return len(p), nil
}

func TestTheBrokerHearsThatASlowClientStillReads(t *testing.T) {
	testkit.Long(t)
	socket, payload := &slowSocket{}, make([]byte, 1<<20)
	var toldAt []int
	w := writer{conn: &conn{out: socket}, send: func(kind brokerlink.EventKind, _ uint16, _ []byte) error {
		if kind == brokerlink.Written {
			toldAt = append(toldAt, socket.taken)
		}
		return nil
	}}
	if err := w.flush(payload); err != nil || socket.taken != len(payload) || len(toldAt) == 0 || toldAt[0] == len(payload) {
		t.Errorf("it wrote %d bytes, and told of its progress at %v: %v", socket.taken, toldAt, err)
	}
}
