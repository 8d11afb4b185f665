package limits

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// passingBytes may be stored in the disks' reserve, so that a Body whose values only pass through goes on.
const passingBytes = 1 << 20

// Disk is what a member in touch has said of its disk.
type Disk struct {
	// Host and Stream name the leader stream that it said this on.
	Host   view.Host
	Stream uint64
	// ReplicaID is that of the sound replica on the disk, or 0.
	ReplicaID uint64
	// Share is what the host allows the Body to store, and Room what it has room for. Zero means no bound.
	Share, Room int64
	// Full says that the disk is too full for new work, and Spent that no value at all may be added.
	Full, Spent bool
}

// limit is the most that a Body may store.
type limit struct {
	bytes int64
	// exempt is what histories and the newest kept values add to the owner's limit, or to that of a disk which a majority
	// can do without. Toward any other limit they count.
	exempt int64
	// share is the host's allowance that sets it, if one does.
	share int64
	// cappedBy names a holder whose room they will soon have filled.
	cappedBy string
	// by names the member that sets it, unless the owner does.
	by string
	// If that member lacks room, host and stream are those of its Disk.
	host   view.Host
	stream uint64
}

// own is the limit for all that counts toward it.
func (b limit) own() int64 { return b.bytes - b.exempt }

func (b limit) lacksRoom() bool { return b.host != view.Host{} }

// reached begins the reason for a refusal, and passed that for a pause.
func (b limit) reached() string {
	return b.explain("the Body is at its limit of %d MiB of state and backlog")
}

func (b limit) passed() string { return b.explain("the Body is over its limit of %d MiB") }

func (b limit) explain(format string) string {
	if b.lacksRoom() {
		return "the disk of " + b.by + " has no room for more of this Body's state and backlog"
	}
	if b.by != "" {
		return fmt.Sprintf(format+" (`bodyline allow disk` on %s)", b.share>>20, b.by)
	}
	return fmt.Sprintf(format, b.own()>>20)
}

// leastLimit is the leastBound, with a warning if histories are filling a host's. They never drop anything for its sake.
// See journal/bugs/history-drops-for-room.md.
func (s *Storage) leastLimit(v *view.View) limit {
	least := s.leastBound(v)
	spare := least.bytes / 4
	if s.limit.cappedBy != "" { // so that it does not come and go with each value
		spare += least.bytes / 8
	}
	if s.exempt > s.stored/blameShare && s.stored >= least.bytes-spare {
		least.cappedBy = least.by
	}
	return least
}

// leastBound is the least of the owner's limit and of what each host that keeps the log allows,
// or has room for. A disk that something else has filled is a fault, which a majority can do without.
// One that is nearly so keeps the Body from growing, but not from passing values through, or keeping its histories.
func (s *Storage) leastBound(v *view.View) limit {
	least := limit{bytes: min(cmp.Or(v.Settings.LimitBytes, view.DefaultLimitBytes), math.MaxInt64/2) + s.exempt, exempt: s.exempt}
	if member := v.LeastShare(); member != nil && s.limitWithin(member.DiskShare) < least.bytes {
		least = limit{bytes: s.limitWithin(member.DiskShare), share: member.DiskShare, by: member.Name}
	}
	for i := range v.Members {
		if m := &v.Members[i]; m.Blind && m.ReplicaID != 0 && m.DiskShare > 0 && !v.DoesWithout(m) {
			if bytes := view.SealedLimitWithin(s.besidePrograms(m.DiskShare)); bytes < least.bytes {
				least = limit{bytes: bytes, share: m.DiskShare, by: m.Name}
			}
		}
	}
	for _, d := range s.Disks {
		member := v.Member(d.Host.Member)
		if member == nil || member.ReplicaID == 0 || v.DoesWithout(member) {
			continue
		}
		room, exempt := d.Room, int64(0)
		if needed := s.level + s.exempt + passingBytes; room > 0 && room < needed && s.majorityHasOver(v, room) {
			room, exempt = needed, s.exempt
		}
		switch {
		case d.Spent && v.Holders.Votes(d.ReplicaID) && !s.majorityCan(v, func(d Disk) bool { return !d.Spent }):
			return limit{by: member.Name, host: d.Host, stream: d.Stream}
		case d.Full && v.Holders.Votes(d.ReplicaID) && !s.majorityHasOver(v, 0):
			least = limit{bytes: min(least.bytes, passingBytes), by: member.Name, host: d.Host, stream: d.Stream}
		case room > 0 && room < least.bytes && (d.Share == 0 || room < s.limitWithin(d.Share)):
			least = limit{bytes: room, exempt: exempt, by: member.Name, host: d.Host, stream: d.Stream}
		case d.Share > 0 && s.limitWithin(d.Share) < least.bytes:
			least = limit{bytes: s.limitWithin(d.Share), share: d.Share, by: member.Name}
		}
	}
	return least
}

// majorityHasOver reports whether a majority of holders has room for more than so many bytes.
func (s *Storage) majorityHasOver(v *view.View, bytes int64) bool {
	return s.majorityCan(v, func(d Disk) bool { return !d.Full && (d.Room == 0 || d.Room > bytes) })
}

func (s *Storage) majorityCan(v *view.View, can func(Disk) bool) bool {
	return v.Holders.Majority(func(replicaID uint64) bool {
		return slices.ContainsFunc(s.Disks, func(d Disk) bool { return d.ReplicaID == replicaID && can(d) })
	})
}
