package stream

import (
	"testing"
	"testing/synctest"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/large-value-starts-again.md.
func TestThreeClientsEachKeepABrokenUpload(t *testing.T) {
	if known.Bug(t, "a must start again") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		var u uploads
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
