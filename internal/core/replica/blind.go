package replica

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A blind replica appends and votes, and has no ledger. Its entries are sealed, and follow a base, which is a sealed checkpoint.
// Its Raft is told that it is the learner of a voter that does not exist, so it can never stand, and it applies nothing.
//
// An append names the height of the leader's view, and each entry names its key. The replica takes it only once it has synced
// an outline of that height and the envelopes of those keys, which the leader sends ahead as a cover.

// blindness says whether a replica is blind, and whether its area then has a base.
type blindness uint8

const (
	sighted blindness = iota
	blindAndEmpty
	blindWithBase
)

// coverArea of the state store has the envelopes and the outline.
const coverArea = 2

var outlineKey = []byte{coverArea, 'v'}

func envelopeKey(id seal.KeyID) []byte {
	return binary.BigEndian.AppendUint64([]byte{coverArea, 'e'}, uint64(id))
}

// vault is what a blind replica has in memory of its state store.
type vault struct {
	// outline is that of the leader's view when it had applied the log up to outlineAt.
	outline   *view.View
	outlineAt uint64
	// envelopes gives each key's place in the order of all keys: the term that drew it, and its number in that term.
	envelopes map[seal.KeyID]Position
	base      manifest
	arriving  *arrival
	// inherited is set while the replica has no base, and its disk has the copy of an earlier one.
	inherited bool
	// From coveringAt until a cover is synced, messages are kept in deferred.
	covering   bool
	coveringAt time.Duration
	deferred   []deferred
	// asks wait until the log is at rest.
	asks []ask
	// copies are being read, and need the log from their bases on.
	copies []*SealedCopy
}

type deferred struct {
	from uint64
	data []byte
}

// Blind reports whether the replica keeps only what is sealed.
func (r *Replica) Blind() bool { return r.meta.blindness != sighted }

// TakeBlind is Take for a replica that is to be Blind. What an earlier one could read goes when the first base has come.
func (r *Replica) TakeBlind(replicaID uint64) { r.take(replicaID, blindAndEmpty) }

// keptLogSince is the first version in which an empty blind replica may have the entries of an earlier one on its disk.
const keptLogSince version.Number = 7

// inheritCopy notes whether the disk has a sealed copy that can stay for SalvageSealed when the replica starts over, and its keys.
// It reports whether the log may stay too. Raft never sees that again. No log has an entry 1, so a base comes before any other entry, and that resets it.
func (r *Replica) inheritCopy() (keepsLog bool) {
	if !r.Blind() || r.meta.standing == Damaged {
		return false
	}
	v, err := readVault(r.Storage.State, &meta{blindness: blindWithBase, area: r.meta.area}, nil)
	if err != nil {
		return false
	}
	r.vault.inherited, r.vault.envelopes = true, v.envelopes
	return v.outline.Version >= keptLogSince
}

// SavedView is the view of the replica's own data: its ledger's, or a blind one's outline. It may be nil.
func (r *Replica) SavedView() *view.View {
	if saved := r.Ledger(); saved != nil {
		return saved.View
	}
	return r.vault.outline
}

func (r *Replica) blindConf() *pb.ConfState {
	return &pb.ConfState{Voters: []uint64{math.MaxUint32}, Learners: []uint64{r.meta.replicaID}, AutoLeave: new(false)}
}

func (r *Replica) loadVault() (err error) {
	r.vault, err = readVault(r.Storage.State, &r.meta, nil)
	r.checkpoint, r.lastChange = r.vault.base.Position, r.meta.lastChange
	return err
}

// readVault shows each envelope to visit, unless that is nil.
func readVault(state disk.Reader, m *meta, visit func(seal.Envelope)) (v vault, err error) {
	intact := true
	v.envelopes = map[seal.KeyID]Position{}
	err = state.Scan([]byte{coverArea}, []byte{coverArea + 1}, func(key, value []byte) bool {
		in := wire.NewReader(value)
		if slices.Equal(key, outlineKey) {
			v.outlineAt, v.outline = in.Uint(), &view.View{}
			intact = json.Unmarshal(in.Rest(), v.outline) == nil
			return intact
		}
		order, envelope := readPosition(&in), seal.Envelope(in.Rest())
		id, named := envelope.ID()
		if v.envelopes[id], intact = order, named; visit != nil {
			visit(slices.Clone(envelope))
		}
		return intact
	})
	if err == nil && intact && m.blindness == blindWithBase {
		var stored []byte
		stored, err = state.Get(manifestKey(m.area))
		in := wire.NewReader(stored)
		v.base = readManifest(&in)
		_, keyed := v.envelopes[v.base.key]
		intact = in.Err() == nil && keyed && v.outline != nil
	}
	if err == nil && !intact {
		err = fmt.Errorf("%w: the sealed copy lacks its base, view or keys", disk.ErrDamaged)
	}
	return v, err
}

func readPosition(in *wire.Reader) Position { return Position{in.Uint(), in.Uint()} }

func (p Position) append(dst []byte) []byte { return wire.AppendUints(dst, p.Index, p.Term) }

// receiveBlindly is Receive for a blind replica.
func (r *Replica) receiveBlindly(from uint64, data []byte) {
	if r.vault.covering {
		r.vault.deferred = append(r.vault.deferred, deferred{from, data})
		return
	}
	switch in := wire.NewReader(data); in.Uint() {
	case kindRaft:
		m := readMessage(from, &in)
		if kind := m.GetType(); in.Err() == nil && (kind == pb.MsgVote || kind == pb.MsgHeartbeat) && r.accepts(m) {
			r.step(m)
		}
	case kindCover:
		r.receiveCover(&in)
	case kindSealed:
		r.receiveSealed(from, &in)
	case kindBasePart:
		r.receiveBasePart(from, &in)
	case kindRewrapped:
		r.receiveRewrapped(from, &in)
	case kindAskPiece:
		r.receiveAsk(from, &in)
	case kindAskCommitted:
		r.tellCommitted(from, in.Uint())
	}
}

func (r *Replica) receiveCover(in *wire.Reader) {
	v := &r.vault
	order, envelope, at, text := readPosition(in), seal.Envelope(in.Bytes()), in.Uint(), in.Bytes()
	outline := &view.View{}
	if in.Err() != nil || json.Unmarshal(text, outline) != nil || !outline.Outlined {
		return
	}
	id, named := envelope.ID()
	_, known := v.envelopes[id]
	newKey, newView := named && !known, v.outline == nil || outline.Height > v.outline.Height
	var changes []disk.Change
	if newKey {
		changes = append(changes, disk.Change{Key: envelopeKey(id), Value: append(order.append(nil), envelope...)})
	}
	if newView {
		changes = append(changes, disk.Change{Key: outlineKey, Value: append(wire.AppendUints(nil, at), text...)})
	} else if outline.Height == v.outline.Height {
		v.outlineAt = max(v.outlineAt, at)
	}
	if changes == nil {
		return
	}
	v.covering, v.coveringAt = true, r.Owner.Now()
	state := r.Storage.State
	r.enqueue(func() error { return state.Write(changes) }, func() {
		if newKey {
			v.envelopes[id] = order
		}
		if newView {
			v.outline, v.outlineAt = outline, at
		}
		waiting := v.deferred
		v.covering, v.deferred = false, nil
		for _, m := range waiting {
			if r.Owner.Reaches(m.from) {
				r.Receive(m.from, m.data)
			}
		}
	})
}

// dropDeferred is for a replica whose next message may be from another boot. If it is the same, it sends all that again.
func (r *Replica) dropDeferred(replicaID uint64) {
	v, before := &r.vault, len(r.vault.deferred)
	v.deferred = slices.DeleteFunc(v.deferred, func(m deferred) bool { return m.from == replicaID })
	if len(v.deferred) < before {
		r.MissedPage(replicaID)
	}
}

// keysInOrder lists the keys whose envelopes are here, in the same order every time.
func (v *vault) keysInOrder() []seal.KeyID { return slices.Sorted(maps.Keys(v.envelopes)) }

// hasView reports whether an outline of at least this height is synced.
func (v *vault) hasView(height uint64) bool { return v.outline != nil && v.outline.Height >= height }

// hasKey reports whether the envelope for something sealed is synced.
func (v *vault) hasKey(sealed []byte) bool {
	id, named := seal.KeyOf(sealed)
	_, known := v.envelopes[id]
	return named && known
}

func (r *Replica) receiveSealed(from uint64, in *wire.Reader) {
	height, m := in.Uint(), readMessage(from, in)
	if in.Err() != nil || m.GetType() != pb.MsgApp || !r.accepts(m) {
		return
	}
	uncovered := func(entry *pb.Entry) bool { return len(entry.Data) == 0 || !r.vault.hasKey(entry.Data[1:]) }
	switch {
	case m.GetTerm() < r.meta.term: // Its key may have been deleted.
	case !r.vault.hasView(height) || slices.ContainsFunc(m.Entries, uncovered):
		r.MissedPage(from) // which has the leader send the cover again
	default:
		r.step(m)
	}
}

// skipApplies tells Raft that the committed entries have been dealt with.
func (r *Replica) skipApplies() {
	for len(r.applies) > 0 {
		request := r.applies[0]
		r.applies = slices.Delete(r.applies, 0, 1)
		r.respond(request.Responses)
	}
}

// appendStock follows a blind replica's answer to an append with what the leader needs in order to tell when a base is due.
func (r *Replica) appendStock(dst []byte) []byte {
	base := &r.vault.base
	dst = wire.AppendUints(dst, base.Index, base.audience, uint64(r.log.bytesAfter(base.Index)))
	if v := &r.vault; v.inherited && v.outline != nil && v.outline.Version >= keptLogSince {
		return wire.AppendBool(dst, true)
	}
	return dst
}

func (r *Replica) pollVault() {
	r.log.release(r.meta.commit, r.meta.commit)
	if r.node != nil && r.log.base < r.vault.base.Index { // Raft reads each entry once more, as if to apply it.
		upTo := min(r.vault.base.Index, r.node.BasicStatus().Applied)
		for _, c := range r.vault.copies {
			upTo = min(upTo, c.base.Index)
		}
		r.log.trim(upTo)
	}
	for len(r.vault.asks) > 0 && (r.atRest() || r.node == nil && len(r.writes) == 0) {
		next := r.vault.asks[0]
		r.vault.asks = r.vault.asks[1:]
		r.answerAsk(next)
	}
}
