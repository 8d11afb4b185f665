package record

import (
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Acks is how far one connection's readers have come, in any number of outputs. Each is judged by itself.
type Acks []byte

// Add confirms an output's values up to seq.
func (a Acks) Add(output string, reader, seq uint64) Acks {
	return wire.AppendUints(wire.AppendBytes(a, output), reader, seq)
}

// Each calls visit with each position and acknowledgement, and reports whether all are well formed.
func (a Acks) Each(visit func(at int, ack Ack)) bool {
	r := wire.NewReader(a)
	for at := 0; r.More(); at++ {
		if ack := (Ack{Component: wire.View(r.Bytes()), Reader: r.Uint(), Seq: r.Uint()}); r.Err() == nil {
			visit(at, ack)
		}
	}
	return r.Err() == nil
}

// Record encodes them for the log.
func (a Acks) Record() []byte { return append([]byte{KindAcks}, a...) }
