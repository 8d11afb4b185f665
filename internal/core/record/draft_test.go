package record

import (
	"bytes"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/blob"
)

func TestADraftedFailureIsPackedLikeAnyOther(t *testing.T) {
	var drafts, written []byte
	for _, f := range []Failure{
		{Component: "a", Cause: "\"bad\"\x01", Packed: &Packed{Type: "string", Data: bytes.Repeat([]byte{0, 1, 255}, 1<<19)}},
		{Component: "b", Cause: "small", Value: []byte("1")},
	} {
		drafts, written = f.AppendDraft(drafts), f.Append(written)
	}
	pack := func(failures []byte) []byte {
		return packFailures(&blob.Packer{PieceBytes: blob.PieceBytes}, failures, nil)
	}
	if got, want := pack(drafts), pack(written); !bytes.Equal(got, want) {
		t.Errorf("got %.200q, want %.200q", got, want)
	}
}
