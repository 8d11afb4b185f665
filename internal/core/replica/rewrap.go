package replica

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A new reader cannot open the base that a blind replica has, and the next may be long in coming, or find no room.
// So the leader also wraps the earlier keys for the present audience. The two take turns: the leader sends the envelopes that it
// has renewed, at first none, and the blind replica stores those and answers with the next few.

const (
	// rewrapVersion is the first at which that is done.
	rewrapVersion = 7
	// rewrapsAtOnce bounds a turn, since each takes some operations on keys for every reader.
	rewrapsAtOnce = 8
)

// beginRewrap starts over after each cover, while the blind replica's base is for other readers.
func (r *Replica) beginRewrap() {
	s := &r.sealing
	if !s.rewrapping && (s.stock.base != 0 || s.stock.inherited) && s.stock.audience != s.audience && r.ledger.View.Version >= rewrapVersion {
		s.rewrapping = true
		r.Owner.SendTo(s.to, r.rewrapMessage(0), false)
	}
}

// rewrapMessage asks for the envelopes from an ID on.
func (r *Replica) rewrapMessage(next uint64) []byte {
	return wire.AppendUints(r.Owner.Message(64), kindRewrapped, r.leading, r.sealing.audience, next)
}

func (r *Replica) receiveRewrapped(from uint64, in *wire.Reader) {
	term, audience, next := in.Uint(), in.Uint(), seal.KeyID(in.Uint())
	v, state := &r.vault, r.Storage.State
	var changes []disk.Change
	for in.More() && in.Err() == nil {
		envelope := seal.Envelope(in.Bytes())
		if id, named := envelope.ID(); named && v.envelopes[id] != (Position{}) {
			changes = append(changes, disk.Change{Key: envelopeKey(id), Value: append(v.envelopes[id].append(nil), envelope...)})
		}
	}
	if in.Err() != nil || term < r.meta.term {
		return
	}
	ids := slices.DeleteFunc(v.keysInOrder(), func(id seal.KeyID) bool { return id < next })
	ids = ids[:min(len(ids), rewrapsAtOnce)]
	answer := wire.AppendUints(nil, kindEnvelopes, term, audience)
	r.enqueue(func() error {
		for _, id := range ids {
			envelope, err := readEnvelope(state, id)
			if err != nil {
				return err
			}
			answer = wire.AppendBytes(answer, envelope)
		}
		if len(changes) == 0 {
			return nil
		}
		return state.Write(changes)
	}, func() {
		if len(ids) > 0 {
			r.Owner.SendTo(from, append(r.Owner.Message(len(answer)), answer...), false)
		}
	})
}

// receiveEnvelopes leaves as it is any that this member cannot open.
func (r *Replica) receiveEnvelopes(from uint64, in *wire.Reader) {
	s := &r.sealing
	if term, audience := in.Uint(), in.Uint(); term != r.leading || audience != s.audience || from != s.to || !s.rewrapping {
		return
	}
	var renewed []byte
	var last seal.KeyID
	for i := 0; i < rewrapsAtOnce && in.More(); i++ {
		envelope := seal.Envelope(in.Bytes())
		last, _ = envelope.ID()
		if envelope, err := seal.Rewrap(r.ledger.View.Body, envelope, r.Opener, s.readers); err == nil {
			renewed = wire.AppendBytes(renewed, []byte(envelope))
		}
	}
	r.Owner.SendTo(from, append(r.rewrapMessage(uint64(last)+1), renewed...), false)
}
