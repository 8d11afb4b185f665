package mosquitto

import (
	"net"
	"slices"
)

// An eager connection reads so far ahead.
const chunkBytes, maxChunks = 256 << 10, 1 << 16

// eager takes bytes as fast as they come, since Mosquitto drops messages for a client that is slower than itself.
type eager struct {
	net.Conn
	chunks chan []byte
	// err is set before chunks is closed.
	err  error
	rest []byte
}

func readEagerly(conn net.Conn) *eager {
	e := &eager{Conn: conn, chunks: make(chan []byte, maxChunks)}
	go func() {
		defer close(e.chunks)
		for buffer := make([]byte, chunkBytes); e.err == nil; {
			var n int
			n, e.err = conn.Read(buffer)
			e.chunks <- slices.Clone(buffer[:n])
		}
	}()
	return e
}

func (e *eager) Read(p []byte) (int, error) {
	for len(e.rest) == 0 {
		var open bool
		if e.rest, open = <-e.chunks; !open {
			return 0, e.err
		}
	}
	n := copy(p, e.rest)
	e.rest = e.rest[n:]
	return n, nil
}
