package replica

import (
	"errors"
	"time"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A blind replica cannot tell whether an entry ends a credential, and one that waits after a reboot may not fetch that log into
// its own. So it asks for the same pieces, and only reads them.

const skimBytes, skimPatience = 128 << 10, 2 * askPatience

// skim is a replica's progress with that.
type skim struct {
	from uint64
	ring *seal.Ring
	// Up to at, the blind log has no revocations but those found, those in this replica's log, and those of a view of this height.
	at     Position
	found  []judge.Revocation
	height uint64
	// piece has come, and is not yet read.
	piece []byte
	askAt time.Duration
}

var errSkimLost = errors.New("the remote holder's log is not the one that was being read")

// Skim reads a step further in a blind replica's log, which ends at end. Call it until it is done. It then returns the revocations
// that may be in neither the view nor this replica's log. It is for a replica that has not started.
func (r *Replica) Skim(v *view.View, from uint64, end Position) (_ []judge.Revocation, done bool) {
	if r.node != nil || r.Ledger() == nil || r.Standing() != Sound || from == 0 {
		return nil, false
	}
	if r.skim == nil || r.skim.from != from {
		r.skim = &skim{from: from, ring: seal.NewRing(v.Body, r.Opener), at: r.settled()}
		r.requireCountersign(r.skim.ring)
	}
	s, now := r.skim, r.Owner.Now()
	if s.piece != nil && s.read() != nil {
		r.skim = nil
		return nil, false
	}
	if !s.at.Before(end) {
		return s.found, s.height <= v.Height
	}
	if now >= s.askAt {
		s.askAt = now + skimPatience
		a := ask{end: s.at, shared: s.at, bytes: skimBytes}
		r.Owner.SendTo(from, a.append(append(r.Owner.Message(64), kindAskPiece)), false)
	}
	return nil, false
}

// take keeps a message if it is a piece that was asked for. s may be nil.
func (s *skim) take(from uint64, message []byte) bool {
	if s == nil || s.from != from || len(message) == 0 || message[0] != kindLogPiece && message[0] != kindBasePiece {
		return false
	}
	s.piece = message
	return true
}

func (s *skim) read() error {
	in := wire.NewReader(s.piece)
	s.piece = nil
	kind, _, _ := in.Uint(), readPosition(&in), in.Uint()
	for range in.Count() {
		if err := s.ring.Add(in.Bytes()); err != nil {
			return err
		}
	}
	if kind == kindBasePiece {
		return s.readBase(&in)
	}
	m := readMessage(s.from, &in)
	if len(m.Entries) == 0 || in.Err() != nil {
		return errSkimLost
	}
	if s.at != (Position{m.GetIndex(), m.GetLogTerm()}) { // An ask was repeated.
		return nil
	}
	for _, entry := range m.Entries {
		if err := openEntry(s.ring, entry); err != nil {
			return err
		}
		commands, err := chainRecords(entry.GetType(), entry.Data)
		if err != nil {
			return err
		}
		for _, command := range commands {
			if revokes(command) {
				s.found = append(s.found, judge.Revocation{End: command.End, Retire: command.Retire})
			}
		}
		s.at, s.askAt = Position{entry.GetIndex(), entry.GetTerm()}, 0
	}
	return nil
}

// readBase skips to a base, of which only the first key matters. That has its view.
func (s *skim) readBase(in *wire.Reader) error {
	base, part := readManifest(in), in.Uint()
	if part != 0 || base.Index <= s.at.Index {
		return nil
	}
	pairs, err := s.ring.Open(base.label(0, base.parts == 1), in.Bytes())
	if err != nil {
		return err
	}
	first := wire.NewReader(pairs)
	height, ok := ledger.StoredHeight(first.Bytes(), first.Bytes())
	if !ok {
		return errSkimLost
	}
	s.at, s.height, s.found, s.askAt = base.Position, height, nil, 0
	return nil
}
