package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// password is a Prover that accepts one proof, and keeps the news.
type password struct{ heard []byte }

func (*password) Proof(ident.Body, ident.Key) []byte         { return []byte("friend") }
func (*password) News(ident.Body, ident.Key) ([]byte, error) { return []byte("news"), nil }

func (*password) Explain(ident.Body, []byte) []byte { return nil }

func (*password) Led(context.Context, ident.Body) bool { return false }

func (*password) Notify(context.Context, ident.Body, ident.Key, []byte) error { return nil }

func (p *password) Judge(_ context.Context, body ident.Body, caller ident.Key, proof []byte, _ Ask) ([]byte, func([]byte) error, error) {
	if !bytes.Equal(proof, p.Proof(body, caller)) {
		return nil, nil, errors.New("wrong")
	}
	return nil, func(news []byte) error {
		p.heard = news
		return nil
	}, nil
}

type duplex struct {
	io.Reader
	io.Writer
}

// A caller without a good proof is told nothing, and little of what it sends is read.
func FuzzAnswer(f *testing.F) {
	for _, proof := range []string{"friend", "foe", strings.Repeat("x", maxProofBytes+1)} {
		var sent bytes.Buffer
		caller := &Transport{config: Config{Prover: &password{}}}
		if err := caller.plead(f.Context(), duplex{strings.NewReader("yy"), &sent}, ident.Body{1}, ident.Key{}, []byte(proof)); err != nil {
			f.Fatal(err)
		}
		f.Add(sent.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var prover password
		var told bytes.Buffer
		in := bytes.NewReader(data)
		err := answer(t.Context(), &prover, duplex{in, &told}, ident.Key{})
		if len(data) >= 42 && slices.Equal(data[:4], []byte{0, 0, 0, 38}) && string(data[36:42]) == "friend" {
			if told.Len() == 0 || (err == nil) != (prover.heard != nil) {
				t.Fatalf("a friend was told %q and gave news %q: %v", told.Bytes(), prover.heard, err)
			}
		} else if read := len(data) - in.Len(); err == nil || told.Len() > 0 || prover.heard != nil || read > 36+maxProofBytes {
			t.Fatalf("a stranger was told %q after %d bytes: %v", told.Bytes(), read, err)
		}
	})
}
