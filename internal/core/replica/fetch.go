package replica

import (
	"cmp"
	"errors"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A blind replica's log may be the longest, and it cannot lead. So a holder at home fetches that log, and then stands as usual.
//
// Raft is shown each piece as if a leader had sent it. That is safe because the blind log ends later than this one, and so has
// every entry here that is or may yet be committed. The piece comes in a new term: a leader that is still alive counts on
// what this replica has acknowledged, and its next heartbeat would commit the entry that has taken that one's place.

// An ask is repeated after askPatience, and after twice as long each time up to longestAskPatience, since a link may be thin.
// Pieces grow while they come in a quarter of that time, and shrink when one is late.
const askPatience, longestAskPatience = time.Second, 16 * time.Second

// fetch is a replica's progress with that.
type fetch struct {
	ask
	ring *seal.Ring
	// piece has come, and is not yet taken.
	piece           []byte
	askAt, patience time.Duration
	// copy is the base that is filling the spare area, and storing is set during each write to that.
	copy    *incoming
	storing bool
	// theirTerm is the blind replica's, as of its last piece.
	theirTerm uint64
}

// Fetch brings the log a step nearer to a blind replica's, which ends later, at end. It returns when to call it again at the latest,
// and why the last piece was of no use, if so. The caller has no leader, and calls EndFetch once it has.
func (r *Replica) Fetch(body ident.Body, from uint64, end Position) (next time.Duration, failure error) {
	defer r.guard()
	if r.Dissent().Index != 0 || r.installing {
		return never, nil
	}
	if r.fetch == nil || r.fetch.from != from {
		r.EndFetch()
		r.fetch = &fetch{ask: ask{from: from, bytes: max(r.ChunkBytes/chunkUnits, 1)}, ring: seal.NewRing(body, r.Opener)}
	}
	f, now := r.fetch, r.Owner.Now()
	if f.copy != nil && f.copy != r.incoming {
		f.copy, f.upload, f.parts = nil, 0, 0
	} else if f.copy != nil {
		f.copy.term = r.meta.term
	}
	switch {
	case f.storing || !r.atRest():
		return never, nil
	case f.copy != nil && f.copy.ledger != nil:
		f.copy.from, f.copy.term = from, r.fetchTerm()
		r.offerSnapshot(f.copy, f.copy.ledger, func(bool, ...byte) {})
		return now, nil
	case f.piece != nil:
		if f.patience == askPatience && f.askAt-now > askPatience*3/4 {
			f.bytes = min(4*f.bytes, largestPiece)
		}
		failure, f.piece = r.takePiece(f), nil
	}
	if !f.storing && now >= f.askAt && r.End().Before(end) {
		if f.end = r.End(); f.shared.Index < r.settled().Index {
			f.shared = r.settled()
		}
		if f.patience != 0 {
			f.bytes = max(f.bytes/2, 1)
		}
		f.patience = min(max(2*f.patience, askPatience), longestAskPatience)
		f.askAt = now + f.patience
		r.Owner.SendTo(from, f.append(append(r.Owner.Message(64), kindAskPiece)), false)
	}
	if f.askAt <= now {
		return never, failure
	}
	return f.askAt, failure
}

// EndFetch gives up what Fetch has under way.
func (r *Replica) EndFetch() {
	if f := r.fetch; f != nil && f.copy == r.incoming && !r.installing {
		r.incoming = nil
	}
	r.fetch = nil
}

func (r *Replica) fetchTerm() uint64 { return max(r.meta.term, r.fetch.theirTerm) + 1 }

func (r *Replica) takePiece(f *fetch) error {
	in := wire.NewReader(f.piece)
	kind, end := in.Uint(), readPosition(&in)
	f.theirTerm = in.Uint()
	r.requireCountersign(f.ring)
	for range in.Count() {
		if err := f.ring.Add(in.Bytes()); err != nil {
			return err
		}
	}
	switch {
	case !r.End().Before(end):
		return nil
	case kind == kindBasePiece:
		return r.takeParts(f, &in)
	}
	m := readMessage(f.from, &in)
	if len(m.Entries) == 0 || in.Err() != nil {
		f.shared = Position{}
		return in.Err()
	}
	for _, entry := range m.Entries {
		if err := openEntry(f.ring, entry); err != nil {
			return err
		}
	}
	last := m.Entries[len(m.Entries)-1]
	reached := Position{last.GetIndex(), last.GetTerm()}
	if reached == f.shared { // An ask was repeated.
		return nil
	}
	m.Type, m.To, m.Term = pb.MsgApp.Enum(), new(r.meta.replicaID), new(r.fetchTerm())
	r.step(m)
	r.Advance()
	f.shared, f.askAt, f.patience = reached, 0, 0
	if term, _ := r.log.Term(m.GetIndex()); term != m.GetLogTerm() {
		f.shared = Position{}
	}
	return nil
}

// takeParts stores some of a base, as a snapshot's chunks are.
func (r *Replica) takeParts(f *fetch, in *wire.Reader) error {
	base, part := readManifest(in), in.Uint()
	fresh := base.upload != f.upload
	if fresh && part != 0 || !fresh && part != f.parts || base.Index <= r.meta.commit {
		return nil
	}
	state, area := r.Storage.State, spareArea(r.meta.area)
	var changes []disk.Change
	if fresh {
		changes = append(changes, clearArea(area))
	}
	size := 0
	for ; in.More() && in.Err() == nil; part++ {
		pairs, err := f.ring.Open(base.label(part, part+1 == base.parts), in.Bytes())
		if err != nil {
			return err
		}
		changes, size = appendPage(changes, area, pairs), size+len(pairs)
	}
	if fresh { // Nobody knows whose state the leader had copied.
		f.copy = &incoming{term: r.meta.term, total: int64(base.bytes), logged: r.log.last(), sources: ^Kin(0)}
		r.incoming = f.copy
	}
	current, whole := f.copy, part == base.parts
	if r.outgrows(current, size) {
		return errNoRoom
	}
	current.bytes += int64(size)
	f.upload, f.parts, f.storing = base.upload, part, true
	r.pagedAt, r.spareEmpty = r.log.last(), false
	var copied *ledger.Ledger
	r.enqueue(func() (err error) {
		if err = state.Write(changes); err == nil && whole {
			copied, err = ledger.OpenUpTo(cmp.Or(r.Newest, version.Newest), state, area)
		}
		return err
	}, func() { current.ledger, f.storing, f.askAt, f.patience = copied, false, 0, 0 })
	return nil
}

var errNoRoom = errors.New("this disk has no room for the remote holder's copy")
