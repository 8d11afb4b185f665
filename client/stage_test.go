package client

import (
	"bufio"
	"encoding/json"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// stage lets a test play the hosts, frame by frame, on fake time.
type stage struct {
	*testing.T
	client *Client
	// offers holds hosts for the client's next dials. Without one, a dial fails.
	offers chan net.Conn
}

func play(t *testing.T, script func(*stage)) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{T: t, offers: make(chan net.Conn, 8)}
		s.client = Over(func() net.Conn {
			select {
			case conn := <-s.offers:
				return conn
			default:
				near, far := net.Pipe()
				far.Close()
				return near
			}
		})
		defer s.client.Close()
		script(s)
	})
}

var members = []api.Contact{{Name: "other", Key: ident.Key{1}, Addrs: []string{"there"}}}

// actor is one connection's host.
type actor struct {
	// hold is what its hellos ask for.
	hold atomic.Int64
	*stage
	conn net.Conn
	// frames has one for each batch of a wave, and none for the types that were named.
	frames       chan protocol.Frame
	named, waves atomic.Int32
	hush         chan struct{}
}

func (s *stage) host(name string, majority bool) *actor {
	near, far := net.Pipe()
	a := &actor{stage: s, conn: far, frames: make(chan protocol.Frame, 1024), hush: make(chan struct{})}
	s.Cleanup(func() { far.Close() })
	s.offers <- near
	gone := make(chan struct{})
	go func() {
		defer close(gone)
		for r := bufio.NewReader(far); ; {
			frame, err := protocol.ReadFrame(r)
			if err != nil {
				return
			}
			a.hear(frame)
		}
	}()
	go func() {
		for {
			a.say(func(out *protocol.Buffer) {
				hold := time.Duration(a.hold.Load())
				out.JSON(protocol.KindHello, 0, protocol.Hello{Host: name, Majority: majority, Members: members, Gap: min(2*time.Millisecond, hold), Hold: hold})
			})
			select {
			case <-time.After(timing.ClientBeat):
			case <-a.hush:
				return
			case <-gone:
				return
			}
		}
	}()
	return a
}

func (a *actor) hear(frame protocol.Frame) {
	switch frame.Kind {
	case protocol.KindType:
		a.named.Add(1)
	case protocol.KindSend, protocol.KindResend:
		a.waves.Add(1)
		for record := range wire.Each(frame.Payload) {
			a.frames <- protocol.Frame{Kind: frame.Kind, ID: frame.ID, Payload: record}
			frame.ID++
		}
	default:
		a.frames <- frame
	}
}

func (a *actor) say(add func(*protocol.Buffer)) {
	var out protocol.Buffer
	add(&out)
	_ = out.Flush(a.conn) // The client may have moved on.
}

func (a *actor) expect(kinds ...protocol.Kind) protocol.Frame {
	a.Helper()
	select {
	case frame := <-a.frames:
		if !slices.Contains(kinds, frame.Kind) {
			a.Fatalf("got a frame of kind %d (%q), want %d", frame.Kind, frame.Payload, kinds)
		}
		return frame
	case <-time.After(5 * time.Second):
		a.Fatalf("no frame of kind %d came", kinds)
		panic("unreachable")
	}
}

func (a *actor) expectNothing() {
	a.Helper()
	synctest.Wait()
	if len(a.frames) > 0 {
		a.Fatalf("got an unexpected frame: %+v", <-a.frames)
	}
}

func expectJSON[T any](a *actor, kind protocol.Kind) (uint64, T) {
	a.Helper()
	frame := a.expect(kind)
	var message T
	if err := json.Unmarshal(frame.Payload, &message); err != nil {
		a.Fatal(err)
	}
	return frame.ID, message
}

func (a *actor) answer(reply protocol.Reply) protocol.Call {
	a.Helper()
	id, call := expectJSON[protocol.Call](a, protocol.KindCall)
	a.say(func(out *protocol.Buffer) { out.JSON(protocol.KindReply, id, reply) })
	return call
}

// expectBatch checks everything about the next batch but its values, and returns its id.
func (a *actor) expectBatch(sender, first uint64, count int, retry bool) uint64 {
	a.Helper()
	frame := a.expect(protocol.KindSend, protocol.KindResend)
	b, ok := record.ReadSend(frame.Payload)
	if !ok || b.Sender != sender || b.First != first || b.Count != count || frame.Kind == protocol.KindResend != retry {
		a.Fatalf("got batch %+v of kind %d, want sender %d, first %d, count %d, retry %v", b, frame.Kind, sender, first, count, retry)
	}
	return frame.ID
}

func (a *actor) receipt(id uint64, receipt service.Receipt) {
	a.say(func(out *protocol.Buffer) { out.Receipt(id, 1, receipt) })
	synctest.Wait()
}

func (a *actor) refuse(id uint64, code service.Code, unsure bool) {
	a.receipt(id, service.Receipt{Err: &service.Error{Code: code, Reason: "it is " + string(code), Unsure: unsure}})
}

// chunk delivers the ints from first to last, under their own numbers.
func (a *actor) chunk(id, first, last uint64) {
	chunk := record.Chunk{First: first, Count: int(last - first + 1), Epoch: 3}
	for n := first; n <= last; n++ {
		chunk.Values = wire.AppendBytes(chunk.Values, value.IntType.Append(nil, value.Int(int64(n))))
	}
	a.say(func(out *protocol.Buffer) { out.Chunk(id, "writer", chunk) })
}
