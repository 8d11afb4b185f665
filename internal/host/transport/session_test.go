package transport

import (
	"bufio"
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/liveness"
	"github.com/hearthnet/bodyline/internal/host/loop"
)

// stillWire is a Wire on which nothing happens.
type stillWire struct {
	Wire
	unread bool
}

func (w *stillWire) Unread() bool               { return w.unread }
func (w *stillWire) Read(p []byte) (int, error) { return len(p), nil }
func (w *stillWire) Close() error               { return nil }

// tally is a Handler that checks the order of its calls.
type tally struct {
	t        *testing.T
	up       *Channel
	messages int
}

func (h *tally) Up(c *Channel)                        { h.move(nil, c) }
func (h *tally) Down(c *Channel)                      { h.move(c, nil) }
func (h *tally) Receive(c *Channel, _ []byte, _ bool) { h.move(c, c); h.messages++ }

func (h *tally) move(from, to *Channel) {
	if h.up != from {
		h.t.Fatal("the handler was called out of order")
	}
	h.up = to
}

func stillSession(t *testing.T) (*session, *stillWire, *tally) {
	wire, handler := new(stillWire), &tally{t: t}
	idle := loop.New()
	t.Cleanup(idle.Close)
	s := newSession(&Transport{config: Config{Loop: idle}}, ident.Key{}, 0, &socket{Wire: wire}, nil, liveness.Link{})
	s.link.Open(s.began, false)
	s.writing = true // so that nothing is written
	t.Cleanup(func() { s.end(errClosed) })
	s.list(&Endpoint{body: ident.Body{1}, handler: handler}, true)
	return s, wire, handler
}

func TestAReceiverThatFallsBehindLosesItsChannel(t *testing.T) {
	s, _, handler := stillSession(t)
	frames, _ := appendPiece(appendOpen(nil, 7, ident.Body{1}), framePiece, 1, 7, []byte("first"))
	_ = s.receive(bufio.NewReader(bytes.NewReader(frames)))
	first := handler.up
	first.heldBytes += maxBacklogBytes
	frames, _ = appendPiece(nil, framePiece, 1, 7, []byte("too much"))
	_ = s.receive(bufio.NewReader(bytes.NewReader(frames)))
	if handler.messages != 1 || handler.up == first || handler.up == nil || handler.up.heldBytes != 0 {
		t.Fatalf("%d messages, channel replaced: %v", handler.messages, handler.up != first)
	}
}

func FuzzReceive(f *testing.F) {
	open := appendOpen(appendBeat(nil, liveness.Beat{Pledge: time.Second, Asks: true}), 7, ident.Body{1})
	whole, _ := appendPiece(bytes.Clone(open), framePiece, 1, 7, []byte("hello"))
	f.Add(appendClose(whole, 7))
	f.Add(appendOpinion(appendControl(bytes.Clone(open), 1, 1, 7, []byte("vote")), ident.Key{2}, liveness.Suspect))
	f.Add(appendIntroduction(nil, ident.Key{1}, netip.MustParseAddrPort("192.0.2.1:7447")))
	f.Add(append(open, frameBulkPiece, 1, 7, 2, 1, 'a', frameBulkPiece, 1, 7, 0, 2, 'b', 'c'))
	f.Fuzz(func(t *testing.T, frames []byte) {
		s, _, handler := stillSession(t)
		s.end(s.receive(bufio.NewReader(bytes.NewReader(frames))))
		if handler.up != nil {
			t.Fatalf("the channel is still up after the end")
		}
	})
}
