package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// The leader's limit on a Body goes by the holders that are in touch. So one that catches up guards its own disk,
// and stays behind rather than fill it.

const (
	// A replica on a full disk takes so many bytes of what the others have saved without it, and a copy of smallCopyBytes in any case.
	catchUpBytes   = 4 << 20
	smallCopyBytes = 1 << 20
	// refusalDelay paces the offers of a copy that does not fit, each of which costs the leader a checkpoint.
	refusalDelay = 2 * time.Second
	// Others may have filled the disk only for a while. So a copy that did not fit is tried again if there is
	// room for it ampleRoom times over, and in any case after a delay, which doubles with each failure.
	ampleRoom             = 8
	firstRetry, lastRetry = time.Minute, time.Hour
)

// room is what a replica knows of its disk's.
type room struct {
	// free is 0 if it is not known. While it is short, level is the least that the replica has stored.
	free, level int64
	shunned     bool
	// A copy of tooLarge bytes did not fit in hadFree.
	tooLarge, hadFree int64
	retryAt, patience time.Duration
	refuse            func()
	refuseAt          time.Duration
	// share is what the host allows the Body, or 0, and overShare is set if the last offer was past that.
	share     int64
	overShare bool
}

// SetShare says how much the host allows the Body to store, or 0 if it has no bound.
func (r *Replica) SetShare(bytes int64) { r.room.share = bytes }

// SealedRoom is what a Body may store so that this replica, if blind, has room for its next base. It is 0 if there is no bound.
// It counts what the replica holds already, and so stays the same from one base to the next.
func (r *Replica) SealedRoom() (limit int64) {
	if r.room.free > 0 {
		held, _ := r.stored()
		if a := r.vault.arriving; a != nil {
			held += int64(a.bytes)
		}
		limit = credit.Coarse(max(view.SealedLimitWithin((r.room.free-credit.Headroom)/r.scaled(1)+held), 1))
	}
	if allowed := view.SealedLimitWithin(r.room.share); allowed > 0 && (limit == 0 || allowed < limit) {
		return allowed
	}
	return limit
}

// SetFree says how many bytes the disk has free, or 0 if that is unknown.
func (r *Replica) SetFree(bytes int64) {
	if !r.room.short() && (r.ledger != nil || r.Blind()) && bytes > 0 && bytes < credit.Headroom {
		r.room.level, _ = r.stored()
	}
	r.room.free = bytes
}

// stored returns the size of the state, and of the log that has yet to be applied to it. To a blind replica both are one.
func (r *Replica) stored() (state, waiting int64) {
	if r.ledger == nil {
		return int64(r.vault.base.bytes) + r.log.bytesAfter(r.vault.base.Index), 0
	}
	return r.ledger.StoredBytes(), r.log.bytesAfter(r.ledger.Index)
}

func (r *Replica) scaled(bytes int64) int64 { return bytes * int64(max(r.DiskScale, 1)) }

func (m *room) short() bool { return m.free > 0 && m.free < credit.Headroom }

// LacksRoom reports whether the replica stays behind for want of it.
func (r *Replica) LacksRoom() bool {
	return r.room.shunned && r.room.short() || r.room.tooLarge != 0
}

// OverShare reports whether it stays behind because its host does not allow the Body so much.
func (r *Replica) OverShare() bool { return r.room.overShare }

// shuns reports whether an append would only add to a full disk what is saved already. Raft sends it again.
func (r *Replica) shuns(m *pb.Message) bool {
	if len(m.Entries) == 0 || r.ledger == nil && !r.Blind() {
		return false
	}
	if r.room.shunned, r.room.overShare = false, false; r.room.short() && m.GetCommit() >= m.GetIndex()+uint64(len(m.Entries)) {
		stored, waiting := r.stored()
		r.room.level = min(r.room.level, stored)
		r.room.shunned = r.scaled(stored+waiting-r.room.level) > catchUpBytes
	}
	return r.room.shunned
}

// declines reports whether a copy of this size is past the share or as hopeless as the last, and then has it refused in a while.
func (r *Replica) declines(total int64, refuse func()) bool {
	m := &r.room
	// A Body that keeps to its limit can be over it by a quarter, its error stream and a value.
	m.overShare = m.share > 0 && total-total/3 > m.share+shape.MaxValueBytes
	if !m.overShare && (m.tooLarge == 0 || total < m.tooLarge-m.tooLarge/8 || m.free > m.hadFree+m.hadFree/4 ||
		credit.Fits(ampleRoom*r.scaled(total), m.free) || r.Owner.Now() >= m.retryAt) {
		m.tooLarge, m.hadFree = 0, m.free
		return false
	}
	m.refuse, m.refuseAt = refuse, r.Owner.Now()+refusalDelay
	return true
}

// outgrows reports whether a copy has to stop before a chunk of some size, and then deletes what has come of it.
// It leaves the room that is promised to the disk's other replicas.
func (r *Replica) outgrows(in *incoming, chunkBytes int) bool {
	// The store would refuse a write that cannot fit, which ends the member. Stored keys are longer than sent ones.
	forOthers := r.promise(r.promised) - r.scaled(r.promised)
	if credit.Fits(forOthers, r.room.free) || r.scaled(in.bytes) < smallCopyBytes && r.fits(2*chunkBytes) {
		return false
	}
	r.incoming, r.room.tooLarge = nil, max(in.total, 1)
	r.room.patience = min(max(2*r.room.patience, firstRetry), lastRetry)
	r.room.retryAt = r.Owner.Now() + r.room.patience
	state, area := r.Storage.State, spareArea(r.meta.area)
	r.enqueue(func() error { return state.Write([]disk.Change{clearArea(area)}) }, nil)
	return true
}

func (r *Replica) pollRoom(now time.Duration) (next time.Duration) {
	switch m := &r.room; {
	case m.refuse == nil:
	case now < m.refuseAt:
		return m.refuseAt
	default:
		m.refuse()
		m.refuse = nil
	}
	return never
}
