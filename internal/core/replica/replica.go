// Package replica keeps one member's copy of a Body's log and ledger: Raft, its disk, checkpoints,
// copies of the state for replicas that are far behind, and the evidence that the disk is sound.
//
// Raft is never ticked toward an election. Package body decides when to campaign and when to
// resign from what it knows of the other members, so an idle replica does nothing at all.
//
// The caller uses it from one goroutine, starts it only once it is Sound and its boot is synced, calls Advance
// after giving it work, and polls it by the time that Poll returned.
package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// Owner is the member that a Replica belongs to. All calls are on its loop, except Post.
type Owner interface {
	Now() time.Duration
	Go(work, then func())
	Post(f func())
	Strain() Strain
	// Reaches reports whether the member that has this replica takes Raft messages at present.
	Reaches(replicaID uint64) bool
	// Supplies reports whether it can be asked for segments, which it can even if it is out of Raft.
	Supplies(replicaID uint64) bool
	// Message returns a buffer that starts a message to another replica, and SendTo sends it.
	Message(size int) []byte
	SendTo(replicaID uint64, message []byte, bulk bool)
	// Applied is called with the verdict on each committed record, in order.
	Applied(term uint64, result record.Result, rejection *record.Rejection)
}

// Config is what a Replica needs.
type Config struct {
	Owner     Owner
	Storage   disk.Storage
	Boot      uint64
	Witnesses *Witnesses
	// WithholdsCopy, if set, is asked before each snapshot.
	WithholdsCopy func() bool
	Seals

	CheckpointBytes, KeptLogBytes, ChunkBytes int
	// AppendBytes of entries at most share a message.
	AppendBytes int
	// DiskScale and Newest are those of local.Tuning.
	DiskScale int
	Newest    version.Number
}

// witnessDelay is how long a peer's mark may go unsaved when there is nothing else to write.
const witnessDelay = time.Second

// Replica is one member's stored share of a Body.
type Replica struct {
	Config
	meta meta
	// copied is set if this boot found the files not to be the originals.
	copied bool
	// synced is this boot's count of the last write that completed, or 0 before the first.
	synced    uint64
	savedTerm uint64
	log       log
	writes    []write
	writeTime time.Duration
	pace      pace
	room      room
	// witnessDue is when unsaved witnesses are written on their own, or 0.
	witnessDue time.Duration

	// ledger is nil until the replica has state of its own.
	ledger *ledger.Ledger
	checkpointer
	consensus
	snapshots
	// vault is a blind replica's, sealing a leader's side of one, and fetch is set while the log is fetched from one.
	vault   vault
	sealing sealing
	fetch   *fetch
	skim    *skim
	segmentFetcher
	// appended has, by replica, the index and the leader's term of the last large append.
	appended map[uint64]Position
	// loaded is the index of the last entry that this boot found.
	loaded uint64
	// revocations are what findRevocations found among those entries.
	revocations Revocations
	// lastChange is the highest index at which this boot has logged a change of holders, or a snapshot.
	lastChange uint64
	// unloaded is the end of a log that may not be used, but could be salvaged.
	unloaded Position
	// handing is set from the start of HandBack, and handedBack from its end.
	handing, handedBack bool
	inspected           Inspected
	// agreedTo is how far from its beginning all holders have had the same state, as far as this boot has seen.
	agreedTo record.Inspect
	// inspecting counts the inspections that are under way.
	inspecting int

	err error
}

// Open loads a replica and records this boot. It takes no part in Raft until Start.
func Open(config Config) (*Replica, error) {
	r := &Replica{Config: config, log: log{disk: config.Storage.Log}}
	stored, extents, err := r.Storage.Log.Load()
	if err == nil {
		r.meta, err = readMeta(stored, r.Witnesses)
	}
	if err != nil {
		return nil, err
	}
	r.log.reset(Position{})
	if r.meta.replicaID == 0 {
		return r, nil
	}
	if r.meta.standing == Sound && r.meta.lineage.Behind != r.Storage.Lineage.Behind {
		r.meta.standing = Behind
	}
	r.copied = r.meta.lineage.Copied != r.Storage.Lineage.Copied
	if r.Standing() == Sound {
		if err := r.load(extents); err != nil {
			return nil, err
		}
	} else if n := len(extents); n > 0 {
		r.unloaded = Position{extents[n-1].Index, extents[n-1].Term}
	}
	r.meta.chain = r.meta.chain.then(r.Boot)
	r.write(disk.Batch{}, nil)
	return r, nil
}

func (r *Replica) load(extents []disk.Extent) (err error) {
	if r.Blind() {
		if err := r.loadVault(); err != nil {
			return err
		}
		if r.meta.blindness == blindAndEmpty { // Any entries are those of the replica before, and go with its base.
			extents = nil
			r.inheritCopy()
		}
	} else if r.meta.hasState {
		if r.ledger, err = ledger.OpenUpTo(cmp.Or(r.Newest, version.Newest), r.Storage.State, r.meta.area); err != nil {
			return err
		}
		r.checkpoint, r.ledger.ReplicaID = Position{r.ledger.Index, r.ledger.Term}, r.meta.replicaID
		r.doubtSources(r.ledger)
	}
	if err := r.log.load(extents, r.checkpoint); err != nil {
		return err
	}
	r.loaded = r.log.last()
	// A commit index is written only with entries, so a checkpoint can be ahead of it.
	r.meta.commit = max(r.meta.commit, r.checkpoint.Index)
	if r.meta.commit > r.log.last() {
		return fmt.Errorf("%w: the log lacks committed entries", disk.ErrDamaged)
	}
	// A reboot must ask the holders that this disk knows of. Earlier ones may have left for good.
	for r.Ledger() != nil && r.ledger.Index < r.meta.commit && r.unwritten() < r.mostUnwritten() {
		if err := replay(r.Storage.Log, r.ledger, r.meta.commit); err != nil {
			return err
		}
		r.ledger.Tidy()
	}
	if r.Ledger() != nil {
		r.revocations = r.findRevocations()
	}
	return nil
}

// ReplicaID is the Raft id that this disk holds, or 0.
func (r *Replica) ReplicaID() uint64 { return r.meta.replicaID }

// Standing says whether the replica may take part.
func (r *Replica) Standing() Standing {
	if r.meta.standing == Sound && r.copied {
		return Copied
	}
	return r.meta.standing
}

// Rebooted reports whether the replica is Sound as far as it can tell, but may be an image of
// itself. That lasts through restarts, until Clear.
func (r *Replica) Rebooted() bool {
	return r.meta.replicaID != 0 && r.Standing() == Sound && (r.meta.reboot != r.Storage.Reboot || r.meta.keeper != 0)
}

// Torn reports whether a Rebooted replica's last write is unreadable. That is what a power cut leaves, and what damage does.
func (r *Replica) Torn() bool { return disk.TornBetween(r.meta.reboot, r.Storage.Reboot) }

// Clear says that the disk lacks nothing that it had before its machine rebooted.
func (r *Replica) Clear() {
	r.meta.reboot, r.meta.keeper, r.voteGuard = r.Storage.Reboot, 0, Position{}
	r.write(disk.Batch{}, nil)
}

// Excuse is like Clear, but a replica that is Torn stays so, and Rebooted, until Clear.
func (r *Replica) Excuse() {
	r.meta.reboot, r.meta.keeper, r.voteGuard = r.excusedReboot(), 0, Position{}
	r.write(disk.Batch{}, nil)
}

// Excused reports whether a Rebooted replica need wait for nobody, and is only Torn.
func (r *Replica) Excused() bool { return r.meta.keeper == 0 && r.meta.reboot == r.excusedReboot() }

func (r *Replica) excusedReboot() uint64 {
	return disk.ClearedButForTears(r.meta.reboot, r.Storage.Reboot)
}

// Synced is the count that may be announced: that of the last completed write of this boot.
func (r *Replica) Synced() uint64 { return r.synced }

// Chain is the replica's history up to Synced. It is complete once Synced is not 0.
func (r *Replica) Chain() Chain {
	chain := Chain{Before: r.meta.chain.Before, Boots: append([]Mark(nil), r.meta.chain.Boots...)}
	if n := len(chain.Boots); n > 0 {
		chain.Boots[n-1].Count = r.synced
	}
	return chain
}

// Covers reports whether all that a peer remembers of this replica fits this disk.
func (r *Replica) Covers(seen []Witness) bool {
	return !slices.ContainsFunc(seen, func(witness Witness) bool {
		return witness.ReplicaID == r.meta.replicaID && !r.meta.chain.Covers(witness.Mark)
	})
}

// SaveWitnesses has what is remembered of peers written now, and returns the count that Synced
// reaches once that is done.
func (r *Replica) SaveWitnesses() uint64 {
	if r.meta.replicaID == 0 {
		return 0
	}
	if r.Witnesses.changed {
		r.write(disk.Batch{}, nil)
	}
	return r.meta.chain.Last().Count
}

// Ledger is the saved state, or nil while the replica has none that it can trust.
func (r *Replica) Ledger() *ledger.Ledger {
	if r.Dissent().Index != 0 {
		return nil
	}
	return r.ledger
}

// Dissent is that of the ledger, which then takes no more entries or checkpoints. The log goes on.
// A restart judges the same entry again, so it mends a difference that was only in memory.
func (r *Replica) Dissent() ledger.Dissent {
	if r.ledger == nil {
		return ledger.Dissent{}
	}
	return r.ledger.Dissent
}

// Replayed reports whether the ledger has applied all that an earlier boot may have.
func (r *Replica) Replayed() bool { return r.ledger.Index >= min(r.loaded, r.log.last()) }

// Salvageable is how far a recovery from this disk would go.
func (r *Replica) Salvageable() Position { return cmp.Or(r.unloaded, r.Last()) }

// Checkpointed is the index of the last checkpoint that is on disk.
func (r *Replica) Checkpointed() uint64 { return r.checkpoint.Index }

// Condemn takes the replica out of Raft for good, and calls then once that is on disk.
func (r *Replica) Condemn(standing Standing, then func()) {
	if standing == Strayed && r.ledger != nil {
		r.meta.lastSent = r.ledger.LastSent()
	}
	r.halt()
	r.meta.standing = standing
	if errors.Is(r.err, ErrContradicted) || errors.Is(r.err, ErrForked) {
		r.err = nil // the disk itself works
	}
	r.write(disk.Batch{}, then)
}

// LastSent is the Body's time at which a replica that has Strayed last took a value, or 0.
func (r *Replica) LastSent() int64 { return r.meta.lastSent }

// Touched reports whether a replica counts as Copied only because its files have changed in place.
// No other copy may be vouched for: its original could still make a majority with holders that never heard of that.
func (r *Replica) Touched() bool {
	return r.Standing() == Copied && r.Storage.Lineage.SameFiles(r.meta.lineage)
}

// Vouch accepts Touched files as this replica's own, from the next start on.
func (r *Replica) Vouch(then func()) {
	r.meta.lineage.Copied, r.meta.reboot = r.Storage.Lineage.Copied, r.excusedReboot()
	r.write(disk.Batch{}, then)
}

// Take starts over, empty, with a new replica id. The old state stays until a snapshot has replaced it.
func (r *Replica) Take(replicaID uint64) { r.take(replicaID, sighted) }

func (r *Replica) take(replicaID uint64, blindness blindness) {
	r.halt()
	keepsLog := blindness == blindAndEmpty && r.inheritCopy()
	count := r.meta.chain.Last().Count
	r.meta = meta{replicaID: replicaID, area: r.meta.area, lineage: r.Storage.Lineage, reboot: r.Storage.Reboot, chain: Chain{Boots: []Mark{{Boot: r.Boot, Count: count}}}}
	r.meta.blindness = blindness
	r.synced, r.savedTerm, r.checkpoint, r.unloaded, r.copied = 0, 0, Position{}, Position{}, false
	r.handing, r.handedBack = false, false
	r.log.reset(Position{})
	r.write(disk.Batch{Reset: !keepsLog}, nil)
}

// halt stops all work that is under way, and makes its callbacks do nothing.
func (r *Replica) halt() {
	r.closeSnapshots()
	r.endSealing()
	r.vault, r.fetch = vault{envelopes: map[seal.KeyID]Position{}}, nil
	for i := range r.writes {
		r.writes[i] = write{began: r.writes[i].began}
	}
	r.ledger, r.consensus, r.inspected = nil, consensus{}, Inspected{}
	r.abandonCheckpoints()
}

// Close releases what the replica holds open.
func (r *Replica) Close() {
	r.halt()
	r.fail(errors.New("the replica is closed"))
}

// Err is the first failure. The replica is unusable after it.
func (r *Replica) Err() error {
	if r.err == nil && r.ledger != nil {
		return r.ledger.Err()
	}
	return r.err
}

func (r *Replica) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// Raft reports by panicking that this log cannot be reconciled with a peer's.
var (
	ErrContradicted = errors.New("the log contradicts what a peer knows of it")
	ErrForked       = errors.New("a peer has committed another entry at the same position")
)

// guard is deferred around calls into Raft.
func (r *Replica) guard() {
	switch cause := recover(); {
	case cause == nil:
	case r.log.err != nil:
		r.fail(r.log.err)
	default:
		text, ok := cause.(raftPanic)
		if !ok {
			panic(cause)
		}
		if strings.Contains(string(text), "conflict with committed entry") {
			r.fail(ErrForked)
		}
		r.fail(fmt.Errorf("%w: %s", ErrContradicted, text))
	}
}

// Poll does what is due, and returns when it should be called again at the latest.
func (r *Replica) Poll(now time.Duration) (next time.Duration) {
	r.pollOffer()
	next = min(r.pollConsensus(now), r.pollSealing(now), r.pollCheckpoint(now), r.pollRoom(now), r.pollSegments(now))
	switch {
	case !r.Witnesses.changed || r.meta.replicaID == 0:
		r.witnessDue = 0
	case r.witnessDue != 0 && now >= r.witnessDue:
		r.write(disk.Batch{}, nil)
	case r.witnessDue == 0:
		r.witnessDue = now + witnessDelay
	}
	if r.witnessDue != 0 {
		next = min(next, r.witnessDue)
	}
	return next
}

// never is a time that does not come.
const never = time.Duration(1<<63 - 1)
