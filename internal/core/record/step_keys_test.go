package record

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/blob"
)

func TestFoldedKeysComeBackAsTheyWere(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	text := func(most int) (text []byte) {
		for range random.IntN(most) {
			text = append(text, "aaaaaaab"[random.IntN(8)])
		}
		return text
	}
	for range 100 {
		var writes []byte
		for range 200 {
			writes = AppendWrite(writes, text(20), text(3))
		}
		step := Step{Emissions: []Emission{{Count: 1}}, Parts: []Part{{}, {Component: 1, StateWrites: writes, TimerWrites: writes, Owed: true}}}
		whole := len(step.Append(nil))
		step.Pack(&blob.Packer{PieceBytes: 8}, nil)
		var read Step
		if record := step.Append(nil); !read.Read(record) || len(record) >= whole {
			t.Fatalf("a record of %d bytes became one of %d, or cannot be read", whole, len(record))
		}
		if got := read.Parts[1]; !bytes.Equal(got.StateWrites, writes) || !bytes.Equal(got.TimerWrites, writes) || !got.Owed {
			t.Fatalf("%q became %+v", writes, got)
		}
	}
	for _, malformed := range []string{"\x01\x00\x00\x00", "\x00\x01\x00\x00", "\x00\x00\x05"} {
		if whole, _ := checkWrites(unfoldKeys([]byte(malformed))); whole {
			t.Errorf("%q is taken", malformed)
		}
	}
}
