package peer

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/hearthnet/bodyline/internal/lab"
)

const (
	packBytes     = 1 << 20 // a packed message is closed at this size
	burstMessages = 4096
	// A burst is sent again once it has waited burstPatience, and messagePatience for each message.
	burstPatience   = 250 * time.Millisecond
	messagePatience = 500 * time.Microsecond
	probeInterval   = 20 * time.Millisecond
)

// writer fills one stream. It keeps one burst in flight, because followers sync each of the leader's
// appends separately and fall behind a steady trickle. It repeats a burst until all of it is
// stored; the reader drops the copies, which costs the server less than message ids would.
type writer struct {
	conn   *nats.Conn
	stream string
	layout Layout
	// stored is the stream's sequence number of the last acknowledged message.
	stored atomic.Uint64

	mutex    sync.Mutex
	queue    [][]byte
	numbered uint64
	wake     chan struct{}

	replies  chan *nats.Msg
	attempts uint64
}

func newWriter(conn *nats.Conn, stream string, layout Layout) (*writer, error) {
	w := &writer{conn: conn, stream: stream, layout: layout, wake: make(chan struct{}, 1), replies: make(chan *nats.Msg, 1024)}
	_, err := conn.ChanSubscribe("ack."+stream+".>", w.replies)
	return w, err
}

// add queues a record. The caller holds the mutex, and calls flush after its last.
func (w *writer) add(r *record) {
	if len(w.queue) == 0 || !w.layout.Packed || len(w.queue[len(w.queue)-1]) >= packBytes {
		w.numbered++
		w.queue = append(w.queue, binary.BigEndian.AppendUint64(make([]byte, 0, 64), w.numbered))
	}
	last := &w.queue[len(w.queue)-1]
	*last = r.append(*last)
}

func (w *writer) flush() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

func (w *writer) take() (burst [][]byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := 0
	for size := 0; count < min(len(w.queue), burstMessages) && size < 8*packBytes; count++ {
		size += len(w.queue[count])
	}
	burst, w.queue = w.queue[:count], w.queue[count:]
	return burst
}

// run publishes what is queued until ctx ends, and passes each stored message to saved, if set.
func (w *writer) run(ctx context.Context, saved func(message []byte)) {
	for ctx.Err() == nil {
		began, burst := time.Now(), w.take()
		if len(burst) == 0 {
			select {
			case <-w.wake:
			case <-ctx.Done():
			}
			continue
		}
		for !w.publish(burst) {
			if lab.Sleep(ctx, probeInterval) != nil {
				return
			}
		}
		for i := 0; saved != nil && i < len(burst); i++ {
			saved(burst[i])
		}
		time.Sleep(w.layout.Pace - time.Since(began))
	}
}

// publish reports whether the whole burst was stored. Several messages go as a fast batch, which is
// asked for in the reply subject and acknowledged as one.
func (w *writer) publish(burst [][]byte) bool {
	const start, more, commit = 0, 1, 2
	w.attempts++
	inbox := fmt.Sprintf("ack.%s.%d.", w.stream, w.attempts)
	for i, message := range burst {
		reply, operation := inbox+"one", more
		switch i {
		case len(burst) - 1:
			operation = commit
		case 0:
			operation = start
		}
		if len(burst) > 1 {
			reply = fmt.Sprintf("%s%d.fail.%d.%d.$FI", inbox, burstMessages, i+1, operation)
		}
		if w.conn.PublishRequest("in."+w.stream, reply, message) != nil {
			return false
		}
	}
	return w.acknowledged(inbox, len(burst))
}

func (w *writer) acknowledged(inbox string, count int) bool {
	expired := time.After(burstPatience + time.Duration(count)*messagePatience)
	for {
		select {
		case <-expired:
			return false
		case reply := <-w.replies:
			var ack struct {
				Type  string // is set on a batch's progress reports
				Seq   uint64
				Count int
				Error *struct{}
			}
			if !strings.HasPrefix(reply.Subject, inbox) {
				continue
			}
			// A stream without a leader has no responders, and that reply is empty.
			err := json.Unmarshal(reply.Data, &ack)
			if ack.Type == "ack" {
				continue
			}
			if err != nil || ack.Error != nil || ack.Type != "" || max(1, ack.Count) != count {
				return false
			}
			w.stored.Store(ack.Seq)
			return true
		}
	}
}
