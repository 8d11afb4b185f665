package gateway

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/query"
)

// pack makes the payload of an operation that has something large in it, off the loop. The member
// offers the blobs to its peers until the operation is answered.
func (g *Gateway) pack(op *operation) {
	packer := &blob.Packer{PieceBytes: g.member.Tuning.PieceBytes}
	var payload []byte
	pack := op.pack
	g.member.Env.Go(func() { payload = pack(packer) }, func() {
		if slices.Contains(g.queued, op) {
			op.payload, op.pack, op.release = payload, nil, g.member.Blobs.Hold(packer.Blobs)
		}
	})
}

// orders holds those in which an operation is still being packed.
type orders []uint64

// mayGo is asked of each queued operation in turn.
func (held *orders) mayGo(op *operation) bool {
	behind := op.order != 0 && slices.Contains(*held, op.order)
	if op.pack != nil && !behind {
		*held = append(*held, op.order)
	}
	return op.pack == nil && !behind
}

// complete fetches the large parts of an answer. One that nobody has is left out.
func (g *Gateway) complete(answer *query.Answer, done func()) {
	stored := []*[]byte{&answer.Program}
	for i := range answer.Doubts {
		stored = append(stored, &answer.Doubts[i].Named)
	}
	g.member.Unpack.Resolve(stored, false, func() {
		for i := range answer.Doubts {
			if doubt := &answer.Doubts[i]; doubt.Named != nil {
				doubt.Value, doubt.Named = doubt.Named, nil
			}
		}
		done()
	})
}
