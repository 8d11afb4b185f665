package nonblock

import (
	"bytes"
	"io"
	"net"
	"testing"
)

func TestACorkNeverWaitsAndLosesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn, _ := Wrap(near.(*net.TCPConn))
	cork := &Cork{Conn: conn}
	var sent []byte
	for done := true; done; { // until the socket is full, as nobody reads
		piece := bytes.Repeat([]byte{byte(len(sent) % 251)}, 50_000)
		sent = append(sent, piece...)
		if done, err = cork.Gather(func() error { _, err := cork.Write(piece); return err }); err != nil {
			t.Fatal(err)
		}
	}
	go func() {
		defer cork.Close()
		_, _ = cork.Write([]byte("end"))
	}()
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	if got, _ := io.ReadAll(far); !bytes.Equal(got, append(sent, "end"...)) {
		t.Errorf("%d bytes came of %d, or not in order", len(got), len(sent)+3)
	}
}
