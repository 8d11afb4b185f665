package peer

import (
	"context"
	"encoding/binary"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/hearthnet/bodyline/internal/lab"
)

// reader follows one stream. The stream's leader republishes each message once it is stored, so
// there is no consumer to place, replicate or elect. Whatever that misses is fetched by number.
type reader struct {
	stream   jetstream.Stream
	messages chan *nats.Msg
	handle   func(message []byte)

	sequence uint64 // the stream's, of the last message read
	number   uint64 // the writer's, of the last message handled
}

// run hands on each of the writer's messages once and in order, until ctx ends. Stored says how far
// the stream is known to go, which reveals a miss that no later message follows.
func (r *reader) run(ctx context.Context, stored func() uint64) {
	ticks := time.Tick(burstPatience)
	for overdue := uint64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if len(r.messages) == 0 {
				r.fetchThrough(ctx, overdue)
			}
			overdue = stored()
		case message := <-r.messages:
			if sequence, _ := strconv.ParseUint(message.Header.Get(jetstream.SequenceHeader), 10, 64); sequence > r.sequence {
				if r.fetchThrough(ctx, sequence-1); sequence == r.sequence+1 {
					r.read(message.Data)
				}
			}
		}
	}
}

func (r *reader) fetchThrough(ctx context.Context, last uint64) {
	for r.sequence < last && ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, burstPatience)
		message, err := r.stream.GetMsg(attempt, r.sequence+1)
		if cancel(); err == nil {
			r.read(message.Data)
		} else {
			_ = lab.Sleep(ctx, probeInterval) // the loop sees an ended ctx
		}
	}
}

// read takes the stream's next message. A copy is dropped, and so is one that follows a message that
// was not stored, since the writer repeats both.
func (r *reader) read(message []byte) {
	r.sequence++
	if binary.BigEndian.Uint64(message) == r.number+1 {
		r.number++
		r.handle(message)
	}
}
