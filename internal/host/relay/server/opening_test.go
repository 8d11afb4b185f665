package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/hearthnet/bodyline/internal/host/relay"
)

// recorder keeps what a TLS client says first.
type recorder struct {
	mute
	said *bytes.Buffer
}

func (r recorder) Write(p []byte) (int, error) { return r.said.Write(p) }

func helloFor(name string, protocols ...string) []byte {
	r := recorder{mute{reader: strings.NewReader("")}, new(bytes.Buffer)}
	_ = tls.Client(r, &tls.Config{ServerName: name, NextProtos: protocols}).Handshake()
	return r.said.Bytes()
}

func TestAHelloIsReadHoweverItIsCut(t *testing.T) {
	hello := helloFor("ABC.relay.example", "h2")
	o, err := readOpening(iotest.OneByteReader(bytes.NewReader(hello)))
	if err != nil || o.label != "abc" || o.isLine || !bytes.Equal(o.raw, hello) {
		t.Fatalf("got %q, a line: %v, with %d of %d bytes: %v", o.label, o.isLine, len(o.raw), len(hello), err)
	}
}

// Whatever a call has sent must reach its host, so raw is exactly what was read.
func FuzzOpening(f *testing.F) {
	f.Add(helloFor("abc.invalid"))
	f.Add(append(helloFor("relay.example", relay.Protocol), "more"...))
	f.Add(append([]byte{byte(relay.Answer)}, "a ticket and the bytes of a call"...))
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Add(append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, make([]byte, 2*maxOpeningBytes)...))
	f.Fuzz(func(t *testing.T, sent []byte) {
		r := bytes.NewReader(sent)
		o, err := readOpening(r)
		rest, _ := io.ReadAll(r)
		switch read := sent[:len(sent)-len(rest)]; {
		case len(read) > maxOpeningBytes:
			t.Fatalf("read %d bytes", len(read))
		case err != nil:
		case o.answers != nil && !bytes.Equal(read[1:], o.answers[:]), o.answers == nil && !bytes.Equal(read, o.raw):
			t.Fatalf("read %q, and kept %+v", read, o)
		}
	})
}
