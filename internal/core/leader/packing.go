package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// An entry of over packedHere, or over a window, is compressed off the loop. In a flood that was a
// quarter of the leader's time.
const packedHere = 64 << 10

// closedEntry waits to be proposed, until it is compressed and those before it have been.
type closedEntry struct {
	entry []byte
	// packed is nil while that is under way.
	packed []byte
	// apart is set once it has been compressed off the loop.
	apart bool
}

// close ends the entry that has been gathered, and proposes it soon.
func (l *Leader) close() {
	c := &closedEntry{entry: l.cutEntry()}
	if c.entry == nil {
		return
	}
	l.closed = append(l.closed, c)
	if len(c.entry) <= min(packedHere, l.member.Tuning.WindowBytes) {
		c.packed = ledger.PackEntry(c.entry)
		wire.GiveBack(c.entry)
		l.proposePacked()
		return
	}
	// Only a round of this Leader proposes it, since the term may be over by then.
	var packed []byte
	l.member.Env.Go(func() { packed = ledger.PackEntry(c.entry) }, func() {
		c.packed, c.apart = packed, true
	})
}

// proposePacked hands Raft the closed entries that are ready.
func (l *Leader) proposePacked() {
	for len(l.closed) > 0 && l.closed[0].packed != nil {
		c := l.closed[0]
		if l.closed = slices.Delete(l.closed, 0, 1); !l.broken && !l.member.Replica.Propose(c.packed) {
			l.fail("Raft dropped a proposal")
		}
		if c.apart {
			l.saved.Proposed(c.entry, c.packed)
		} else {
			wire.GiveBack(c.packed)
		}
	}
}

// proposeClosed hands Raft all the closed entries at once, without waiting for work that is under way.
func (l *Leader) proposeClosed() {
	for _, c := range l.closed {
		if c.packed == nil {
			c.packed = ledger.PackEntry(c.entry)
		}
	}
	l.proposePacked()
}
