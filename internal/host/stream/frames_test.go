package stream

import (
	"strconv"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

type closeCounter struct{ closed int }

func (*closeCounter) Done(int) {}
func (c *closeCounter) Close() { c.closed++ }

func TestAClientThatFollowsManyStreamsAndReadsNoneHoldsBoundedMemory(t *testing.T) {
	const streams, size = 100, 1 << 20
	s, subscriptions := &session{wake: func() {}, follows: map[uint64]*following{}}, new(closeCounter)
	chunk := record.Chunk{First: 1, Count: 1, Values: make([]byte, size)}
	for id := range uint64(streams) {
		s.follows[id] = &following{Subscription: subscriptions}
		s.deliver(id, s.follows[id], "host", chunk)
	}
	if s.out.Len() > maxUnwrittenBytes+2*size || len(s.follows) == 0 || len(s.follows)+subscriptions.closed != streams {
		t.Errorf("%d bytes wait, for %d streams; %d were closed", s.out.Len(), len(s.follows), subscriptions.closed)
	}
}

func TestOnlyALoneValueMayOutgrowABatch(t *testing.T) {
	text, err := value.ParseType("string")
	if err != nil {
		t.Fatal(err)
	}
	s := &session{grant: access.Grant{Role: api.Use}, types: map[uint32]*value.Type{0: text}}
	for _, c := range []struct {
		count, size int
		taken       bool
	}{{1, 4 * protocol.MaxBatchBytes, true}, {2, protocol.MaxBatchBytes/2 - 16, true}, {2, protocol.MaxBatchBytes / 2, false}} {
		encoded, err := text.FromJSON(nil, []byte(strconv.Quote(strings.Repeat("a", c.size))))
		if err != nil {
			t.Fatal(err)
		}
		batch := record.Send{Sender: 1 << 62, First: 1, Count: c.count}
		for range c.count {
			batch.Values = wire.AppendBytes(batch.Values, encoded)
		}
		if err := s.check(&batch); (err == nil) != c.taken {
			t.Errorf("%d values of %d bytes gave %v", c.count, c.size, err)
		}
	}
}
