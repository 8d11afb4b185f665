package stream

import (
	"bufio"
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/access"
)

func TestBrokenUploadsAreKeptForTheirOwnClientWithinBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u uploads
		client, payload := clientID{name: "a"}, make([]byte, shape.MaxValueBytes)
		for first := range uint64(10) {
			by := &source{client: client}
			u.add(by, &protocol.Large{Frame: protocol.Frame{Payload: payload}, Place: protocol.Place{First: first, Bytes: len(payload)}})
			u.end(by)
		}
		if kept := u.of(client); len(kept) != 2 || kept[1].First != 9 {
			t.Errorf("%d are kept, and should be the newest two", len(kept))
		}
		if len(u.of(clientID{name: "a", credential: access.Credential{Token: ident.Hash{1}}})) > 0 {
			t.Error("the name alone finds them")
		}
		time.Sleep(timing.BlobPatience + time.Second)
		if len(u.of(client)) > 0 {
			t.Error("they are kept for good")
		}
	})
}

// See journal/bugs/large-value-starts-again.md.
func TestThreeClientsEachKeepABrokenUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := &NewIntakes(96 << 20).uploads // as on a machine with 1 GiB
		names, payload := []string{"a", "b", "c"}, make([]byte, shape.MaxValueBytes)
		for _, name := range names {
			by := &source{client: clientID{name: name}}
			u.add(by, &protocol.Large{Frame: protocol.Frame{Payload: payload}, Place: protocol.Place{First: 1, Bytes: shape.MaxValueBytes}})
			u.end(by)
		}
		for _, name := range names {
			if len(u.of(clientID{name: name})) == 0 {
				t.Errorf("%s must start again", name)
			}
		}
	})
}

// The clients connect in turn, and each connection carries a little over a third of a value.
func TestMoreBrokenUploadsThanASmallHostCanKeepAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, lasts = 4, 6 << 20
		frame := largestSend()
		var u uploads
		finished := map[int]bool{}
		for turn := 0; len(finished) < clients; turn++ {
			n := turn % clients
			if turn == 3*clients*clients {
				t.Fatalf("after %d connections each, %d of %d clients have finished", turn/clients, len(finished), clients)
			} else if finished[n] {
				continue
			}
			by := &source{client: clientID{name: fmt.Sprint(n)}, cut: func() {}}
			large, err := protocol.BeginLarge(bufio.NewReader(bytes.NewReader(frame)), len(frame)-4)
			if stumps := u.stumps(by.client); err == nil && len(stumps) > 0 {
				err = large.Resume(stumps[0], u.takeOver(by, large.Place))
			}
			if err != nil {
				t.Fatal(err)
			}
			u.add(by, large)
			if large.Finish(bytes.NewReader(frame[len(frame)-lasts:])) == nil {
				finished[n] = true
				u.drop(func(up upload) bool { return up.by == by })
			}
			u.end(by)
		}
	})
}

func largestSend() []byte {
	var out protocol.Buffer
	var frame bytes.Buffer
	out.Send(1, record.Send{Sender: 1, First: 1, Count: 1, Values: wire.AppendBytes(nil, make([]byte, shape.MaxValueBytes))}, false)
	_ = out.Flush(&frame)
	return frame.Bytes()
}
