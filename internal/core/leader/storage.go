package leader

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A component is to blame for a full Body if it holds 1/blameShare of the most that any does.
const blameShare = 8

// passingBytes may be stored in the disks' reserve, so that a Body whose values only pass through goes on.
const passingBytes = 1 << 20

// storage keeps the Body's state and backlog within its limit.
type storage struct {
	// blocked gives the reason for each input or source, by name, that feeds a full backlog.
	blocked map[string]string
	// The Body is measured again once appliedBytes could have used up its headroom, or its limit changes.
	appliedBytes, headroom, stored int64
	limit                          limit
	admissionDue                   time.Duration
	// While the Body is squeezed, some disk has no room for what it stores, and level is the least that it has stored since.
	squeezed bool
	level    int64
	// paused gives the reason for each component, by name, that waits for room.
	paused   map[string]string
	overflow overflow
	// flooding lists the components that wait for room in the error stream.
	flooding []int
}

// limit is the most that a Body may store. If that is for want of room, on is whose disk lacks it.
// If it is a host's allowance, by names that host.
type limit struct {
	bytes int64
	on    *streamServer
	by    string
}

// reached begins the reason for a refusal, and passed that for a pause.
func (b limit) reached() string {
	return b.explain("the Body is at its limit of %d MiB of state and backlog")
}

func (b limit) passed() string { return b.explain("the Body is over its limit of %d MiB") }

func (b limit) explain(format string) string {
	if b.on != nil {
		return "the disk of " + b.on.name() + " has no room for more of this Body's state and backlog"
	}
	if b.by != "" {
		return fmt.Sprintf(format+" (`bodyline allow disk` on %s)", b.bytes>>20, b.by)
	}
	return fmt.Sprintf(format, b.bytes>>20)
}

// storageLimit is the least of the owner's limit and of what each host that keeps the log allows,
// or has room for. A disk that something else has filled is a fault, which a majority can do without.
// One that is nearly so keeps the Body from growing, but not from passing values through.
func (l *Leader) storageLimit() limit {
	v := l.saved.View
	least := limit{bytes: cmp.Or(v.Settings.LimitBytes, view.DefaultLimitBytes)}
	if member := v.LeastShare(); member != nil && member.DiskShare < least.bytes {
		least = limit{bytes: member.DiskShare, by: member.Name}
	}
	for _, link := range l.servers {
		member := v.Member(link.host.Member)
		if member == nil || member.ReplicaID == 0 {
			continue
		}
		c := &link.hello.Condition
		room := c.DiskRoom
		if room > 0 && room < l.level+passingBytes && l.majorityHasOver(room) {
			room = l.level + passingBytes
		}
		switch {
		case c.Spent && v.Holders.Votes(link.hello.ReplicaID) && !l.majorityCan(func(c *msg.Condition) bool { return !c.Spent }):
			return limit{on: link}
		case c.Full && v.Holders.Votes(link.hello.ReplicaID) && !l.majorityHasOver(0):
			least = limit{bytes: min(least.bytes, passingBytes), on: link}
		case room > 0 && room < least.bytes && (c.DiskShare == 0 || room < c.DiskShare):
			least = limit{bytes: room, on: link}
		case c.DiskShare > 0 && c.DiskShare < least.bytes:
			least = limit{bytes: c.DiskShare, by: member.Name}
		}
	}
	return least
}

// recordShares puts what each host allows in the log, so that it holds while the host is away.
func (l *Leader) recordShares() {
	for _, link := range l.servers {
		view, share := l.speculative.View, link.hello.Condition.DiskShare
		// A hello without addresses is from before the host has declared anything.
		if member := view.Member(link.host.Member); view.Mended() && member != nil && link.hello.Addrs != nil && member.DiskShare != share {
			l.decide(record.Command{Update: &record.Update{Name: member.Name, DiskShare: &share}}, nil)
		}
	}
}

// room is about how much runners may emit before some would be paused. It is never none, since
// the others are what empties a full Body.
func (l *Leader) room() int64 {
	return min(max(l.limit.bytes+l.limit.bytes/8-l.stored-l.appliedBytes, credit.Initial), 1<<30)
}

// majorityHasOver reports whether a majority of holders has room for more than so many bytes.
func (l *Leader) majorityHasOver(bytes int64) bool {
	return l.majorityCan(func(c *msg.Condition) bool { return !c.Full && (c.DiskRoom == 0 || c.DiskRoom > bytes) })
}

func (l *Leader) majorityCan(can func(*msg.Condition) bool) bool {
	return l.saved.View.Holders.Majority(func(replicaID uint64) bool {
		return slices.ContainsFunc(l.servers, func(link *streamServer) bool { return link.hello.ReplicaID == replicaID && can(&link.hello.Condition) })
	})
}

// tooLarge reports whether a send would take the Body far past what its disks have room for.
func (l *Leader) tooLarge(send record.Send) bool {
	if l.limit.on == nil {
		return false
	}
	var size int64
	for _, id := range blob.AppendIDs(nil, send.Values) {
		size += int64(id.Size)
	}
	return size > max(l.limit.bytes-l.stored, passingBytes)
}

func (l *Leader) noteLevel(stored int64) {
	if !l.squeezed || stored < l.level {
		l.level = stored
	}
	l.squeezed = slices.ContainsFunc(l.servers, func(link *streamServer) bool {
		room := link.hello.Condition.DiskRoom
		return link.hello.ReplicaID != 0 && room > 0 && room <= stored
	})
}

func (l *Leader) pollStorage() {
	if l.storageLimit() == l.limit && l.appliedBytes < l.headroom && (l.admissionDue == timing.Never || !l.member.Due(l.admissionDue)) {
		return
	}
	l.expire(graph.ErrorStream)
	l.saved.Tidy()
	// The error stream has a bound of its own, so that one component's failures refuse nobody else's input.
	failures := l.saved.Backlog(graph.ErrorStream)
	stored := l.saved.StoredBytes() - failures
	l.noteLevel(stored)
	l.limit = l.storageLimit()
	limit := l.limit.bytes
	l.blocked, l.appliedBytes, l.admissionDue = nil, 0, timing.Never
	l.stored, l.headroom = stored, min(max(limit-stored, limit/64, 1), 64<<20)
	if stored >= limit {
		l.block(limit, stored)
	}
	if l.reviewErrors(failures); len(l.flooding) > 0 || stored >= limit {
		l.admissionDue = l.member.Now + timing.QueueTime
		l.member.WakeAt(l.admissionDue)
	}
	reasons := l.floodReasons()
	maps.Copy(reasons, l.overfull(limit, stored))
	l.hold(reasons)
}

// block refuses the inputs that feed the components holding most of a full Body. Other branches
// go on, unless they take it a quarter past its limit.
func (l *Leader) block(limit, stored int64) {
	graph := l.saved.Graph
	l.expireAll()
	held, largest := make([]int64, len(graph.Nodes)), make([]int, len(graph.Nodes))
	for c := range held {
		held[c], largest[c] = l.saved.Holding(c), c
	}
	// An input's reason names the largest that it feeds.
	slices.SortStableFunc(largest, func(a, b int) int { return cmp.Compare(held[b], held[a]) })
	l.blocked = map[string]string{}
	for _, c := range largest {
		bytes := held[c]
		if bytes < held[largest[0]]/blameShare && stored < limit+limit/4 {
			continue
		}
		reason := fmt.Sprintf("%s, %d MiB of it at %s", l.limit.reached(), bytes>>20, graph.Components[c].Name)
		graph.Upstream(c, func(up int) bool {
			name := graph.Components[up].Name
			first := l.blocked[name] == ""
			l.blocked[name] = cmp.Or(l.blocked[name], reason)
			return first
		})
	}
}
