package judge

import (
	"encoding/binary"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

var errOtherState = record.Reject(record.Invalid, "the leader had another state")

// SumFor is the Sum that a command carries. Only format 2 could leave the layouts different, so only its end covers them.
func (b *Metadata) SumFor(c *record.Command) uint64 {
	sum := b.sum()
	if c.Rules != 0 {
		sum += b.shelf.LayoutSum()
	}
	return sum | 1
}

// sum covers what verdicts depend on. Logs hold it, so it must stay as it is when the state gains fields.
// It leaves out the counts of steps and of failures, which sound replicas of format 1 began at different places.
func (b *Metadata) sum() (sum uint64) {
	text := wire.AppendUints(append(wire.Borrow(), b.View.Head[:]...), b.LastID)
	for i := range b.Accounts {
		a := &b.Accounts[i]
		text = wire.AppendUints(text, a.ID, a.Version, uint64(a.Bytes), uint64(a.Timers))
	}
	for i := range b.Flows {
		f := &b.Flows[i]
		text = wire.AppendUints(text, f.ID, f.Head, f.Reader, f.Acked, f.Claimed, f.Dropped)
	}
	text = wire.AppendUints(text, b.Cursors...)
	for i := range b.Doubts {
		text = wire.AppendUints(wire.AppendBytes(text, b.Doubts[i].Component), b.Doubts[i].Seq)
	}
	sum = SumOf(text)
	for _, s := range b.Senders { // adding is the same in any order
		text = wire.AppendUints(wire.AppendBytes(text[:0], s.Input), s.ID, s.Cursor)
		sum += SumOf(text)
	}
	wire.GiveBack(text)
	return sum
}

func SumOf(text []byte) uint64 {
	hash := ident.Sum(text)
	return binary.LittleEndian.Uint64(hash[:])
}
