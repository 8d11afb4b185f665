package stream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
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
