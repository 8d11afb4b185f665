package holders

import (
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Facts is what the leader knows at the moment of a review. Nothing here keeps or changes it, so its slices may be reused.
type Facts struct {
	// Now is the leader's steady clock, which read OpenedAt when it began to serve. Time is the Body's time.
	Now, OpenedAt time.Duration
	Time          int64
	// View includes the records that are not saved yet.
	View *view.View
	// Own is the id of the leader's replica.
	Own uint64
	// The saved log ends at SavedIndex, and the saved history at SavedHeight.
	SavedIndex, SavedHeight uint64
	// The Body stores Stored bytes, and may store Limit.
	Stored, Limit int64
	// UsesBlobs is also set while values wait, since a holder may lack their segments as it may a blob.
	UsesBlobs bool
	// Trip is the round trip to the farthest holder of the View, and SavedTrip to the farthest of the saved view.
	Trip, SavedTrip time.Duration
	// Ready lists the replicas of the View that can vote and write just now.
	Ready []uint64
	// Starting lists the members whose hosts are connected, and are still opening their disks.
	Starting []view.MemberID
	// Progress has each replica that Raft knows, in order of id.
	Progress []Progress
	// Hosts has each member with a leader stream, in the order in which they opened those.
	Hosts []Host
}

// Progress is how much of the log a replica has.
type Progress struct {
	ID, Match uint64
	// Flowing says that entries are being streamed to it, and Installing that it is still taking in a snapshot.
	Flowing, Installing bool
}

// Host is what a member in touch has said of itself.
type Host struct {
	view.Host
	// Greeted is set once its Hello has come.
	Greeted  bool
	Hello    msg.Hello
	Holdings msg.Holdings
	// From SettledAt on, it has been back for long enough to take over from a holder that works.
	SettledAt time.Duration
	// Flaps marks one that keeps dropping out.
	Flaps bool
	// StaysSince is when it last came back from a long absence, as far as the leader can know.
	StaysSince time.Duration
}

// hostOf returns a member's host once its hello has come, or nil.
func (f *Facts) hostOf(member *view.Member) *Host {
	for i := range f.Hosts {
		if host := &f.Hosts[i]; host.Member == member.ID && host.Greeted {
			return host
		}
	}
	return nil
}

func (f *Facts) leaving(member *view.Member) bool {
	host := f.hostOf(member)
	return host != nil && host.Hello.Condition.Leaving
}

func (f *Facts) full(member *view.Member) bool {
	host := f.hostOf(member)
	return host != nil && host.Hello.Condition.Full
}

// majority counts answers by replica, so that one from a disk which has been replaced counts for nothing.
func (f *Facts) majority(of view.Holders, agrees func(msg.Holdings) bool) bool {
	return of.Majority(func(replicaID uint64) bool {
		return slices.ContainsFunc(f.Hosts, func(host Host) bool { return host.Holdings.ReplicaID == replicaID && agrees(host.Holdings) })
	})
}

// hasDisk reports whether the member could take a new replica id.
func (host *Host) hasDisk() bool {
	return host.Hello.Stores && host.Hello.Condition.Withdrawn[view.Storage] == ""
}

// allows reports whether the member's host lets the Body store so much.
func (host *Host) allows(bytes int64) bool {
	c := &host.Hello.Condition
	return (c.DiskShare == 0 || view.LimitWithin(c.DiskShare) >= bytes) && (c.DiskRoom == 0 || c.DiskRoom >= bytes)
}

// outgrows reports whether the Body is known to be too large for a blind member's copy. Its share is known while it is away too.
func (f *Facts) outgrows(member *view.Member) bool {
	host, share := f.hostOf(member), member.DiskShare
	if host != nil {
		share = cmp.Or(host.Hello.Condition.DiskShare, share)
	}
	return share > 0 && view.SealedLimitWithin(share) < f.Stored || host != nil && (host.Hello.Condition.Full || !host.allows(f.Stored))
}
