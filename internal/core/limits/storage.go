// Package limits decides when a Body must take less: which inputs are refused or slowed, and which components are paused.
//
// Storage bounds the state, the backlog and the error stream. Paths holds each input to the pace of the components that it
// feeds, and Pace holds all inputs to that of the holders. Each takes facts and gives decisions. The package has no clock,
// stream or replica, appends nothing, and changes no ledger that it is shown. It keeps these invariants:
//
//   - A limit only refuses, slows or pauses. It never drops a value, and it always gives the reason.
//   - A full Body can empty itself: no pauses wait only for each other, and runners always have some Room.
//   - A slow component slows only the inputs that feed it.
//   - A holder that is away or stuck sets no pace, and neither does a component that is paused or has no host.
//
// The caller asks the cheap questions for every send, and gathers facts only when a review is due.
package limits

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A component is to blame for a full Body if it holds 1/blameShare of the most that any does.
const blameShare = 8

// One that holds less than trifleBytes is also compared with the MQTT broker, whose queues may be what fills the Body.
const trifleBytes = 256 << 10

// Storage keeps the Body's state and backlog within its limit, for one term. Its zero value is ready to use.
type Storage struct {
	// Disks has each member in touch, in the order in which they came. The caller keeps it up to date.
	Disks []Disk
	// Broker is for the caller to set, once the MQTT broker runs.
	Broker Broker
	// Blocked gives the reason for each component, by name, that feeds a full backlog. Inputs and sources among them are refused.
	Blocked map[string]string
	// Blamed has those of them that feed a large backlog, and are not just blocked because the Body is far past its limit.
	Blamed map[string]bool
	Pauses

	// The Body is measured again once appliedBytes could have used up its headroom, or its limit changes.
	appliedBytes, headroom int64
	limit                  limit
	// stored leaves out the error stream, which has failures.
	stored, failures int64
	// exempt is the part of what is stored that the owner's limit leaves out.
	exempt int64
	// programs is the size of the deployed program and the kept ones, as of the last NotePrograms.
	programs int64
	deployed *graph.Graph
	// While the Body is squeezed, some disk has no room for what it stores.
	// level is the least that it has stored since, besides what is exempt.
	squeezed bool
	level    int64
	overflow overflow
}

// review is a Storage together with the ledgers that one decision reads.
type review struct {
	*Storage
	saved       *ledger.Ledger
	speculative *ledger.Speculative
}

// Verdict is what the caller must do after Decide.
type Verdict struct {
	// Marks is to be put in the log, unless it is nil, so that later leaders measure growth from the same point.
	Marks *record.Overflow
	// Recheck, unless it is 0, asks for another measurement after so long, since readers make room without adding much to the log.
	Recheck time.Duration
	// Retell says that runners must hear of the Pauses even if the same components are held.
	Retell bool
}

// Applied counts the bytes of a record that has been saved.
func (s *Storage) Applied(bytes int) { s.appliedBytes += int64(bytes) }

// NotePrograms follows a deploy, since programs count toward a host's share. It is cheap if there has been none.
func (s *Storage) NotePrograms(saved *ledger.Ledger) {
	if s.deployed == saved.Graph {
		return
	}
	s.programs, s.deployed = 0, saved.Graph
	for _, kept := range saved.Versions() {
		s.programs += int64(kept.Bytes)
	}
}

// Outdated reports whether the Body must be measured again.
func (s *Storage) Outdated(saved *view.View) bool {
	return s.leastLimit(saved) != s.limit || s.appliedBytes >= s.headroom
}

// Measure notes how much the Body stores, and how much it may.
func (s *Storage) Measure(saved *ledger.Ledger) {
	// The error stream has a bound of its own, so that one component's failures refuse nobody else's input.
	s.failures = saved.Backlog(graph.ErrorStream)
	s.stored, s.appliedBytes = saved.StoredBytes()-s.failures, 0
	s.exempt = 0
	hasHistory := false
	for c := range saved.Accounts {
		s.exempt += exemptBytes(saved, c)
		hasHistory = hasHistory || saved.Graph.Components[c].History
	}
	s.noteLevel(s.stored)
	s.limit = s.leastLimit(saved.View)
	s.headroom = min(max(s.limit.bytes-s.stored, s.limit.own()/64, 1), 64<<20)
	if hasHistory { // The owner must be warned before the Body is full.
		s.headroom = min(s.headroom, s.limit.own()/8+1)
	}
}

// Decide follows Measure, and sets Blocked and the Pauses.
func (s *Storage) Decide(saved *ledger.Ledger, speculative *ledger.Speculative, now time.Duration) Verdict {
	r := review{s, saved, speculative}
	s.Blocked, s.Blamed = nil, nil
	if s.Full() {
		r.block(s.limit.own(), s.stored-s.limit.exempt)
	}
	r.reviewErrors(s.failures)
	reasons := r.floodReasons()
	forRoom, lasting := r.overfull(s.limit.own(), s.stored-s.limit.exempt)
	maps.Copy(reasons, forRoom)
	verdict := Verdict{Marks: r.marksToLog(now), Retell: r.hold(reasons, lasting)}
	if len(s.flooding) > 0 || s.Full() {
		verdict.Recheck = cmp.Or(s.overflow.recheck, timing.QueueTime)
	}
	return verdict
}

// LimitNow works the Limit out afresh, without measuring the Body.
func (s *Storage) LimitNow(saved *view.View) int64 { return s.leastLimit(saved).bytes }

// Reason says what sets the Limit, in the words of a refusal.
func (s *Storage) Reason() string { return s.limit.reached() }

// Full reports whether the Body had reached its Limit at the last measurement.
func (s *Storage) Full() bool { return s.stored >= s.limit.bytes }

// HalfFull reports whether the Body may have reached half of its Limit by now.
func (s *Storage) HalfFull() bool { return s.stored+s.appliedBytes >= s.limit.bytes/2 }

// CappedBy names the holder whose room histories will soon have filled, if there is one.
func (s *Storage) CappedBy() string { return s.limit.cappedBy }

// Room is about how much runners may emit before some would be paused. It is never none, since
// the others are what empties a full Body.
func (s *Storage) Room() int64 {
	return min(max(s.limit.bytes+s.limit.own()/8-s.stored-s.appliedBytes, credit.Initial), 1<<30)
}

// TooLarge reports whether a send would take the Body far past what its disks have room for.
func (s *Storage) TooLarge(send record.Send) bool {
	if !s.limit.lacksRoom() {
		return false
	}
	var size int64
	for _, id := range blob.AppendIDs(nil, send.Values) {
		size += int64(id.Size)
	}
	return size > max(s.limit.bytes-s.stored, passingBytes)
}

func (s *Storage) noteLevel(stored int64) {
	if own := stored - s.exempt; !s.squeezed || own < s.level {
		s.level = own
	}
	s.squeezed = slices.ContainsFunc(s.Disks, func(d Disk) bool {
		return d.ReplicaID != 0 && d.Room > 0 && d.Room <= stored
	})
}

// block refuses the inputs that feed the components holding most of a full Body. Other branches
// go on, unless they take it a quarter past its limit. If what is exempt from the owner's limit is past a host's
// by itself, they keep room to pass values through.
func (r review) block(limit, stored int64) {
	graph := r.saved.Graph
	held, largest := make([]int64, len(graph.Nodes)), make([]int, len(graph.Nodes))
	for c := range held {
		largest[c], held[c] = c, r.counted(c, r.saved.Holding(c))
	}
	// An input's reason names the largest that it feeds.
	slices.SortStableFunc(largest, func(a, b int) int { return cmp.Compare(held[b], held[a]) })
	r.Blocked, r.Blamed = map[string]string{}, map[string]bool{}
	for _, c := range largest {
		bytes := held[c]
		large := bytes >= max(held[largest[0]]/blameShare, min(r.saved.BrokerBytes()/blameShare, trifleBytes))
		// What is paused passes nothing on, so its values would pile up until every input is refused.
		large = large || r.Paused[graph.Components[c].Name] != "" && bytes > limit/loopShare && stored >= limit+limit/8
		if !large && stored < max(limit+limit/4, r.exempt-r.limit.exempt+min(limit, passingBytes)) {
			continue
		}
		reason := fmt.Sprintf("%s, %d MiB of it at %s", r.limit.reached(), bytes>>20, graph.Components[c].Name)
		feeders(graph, c, func(up int) bool {
			name := graph.Components[up].Name
			first := r.Blocked[name] == ""
			if first {
				r.Blocked[name], r.Blamed[name] = reason, large
			}
			return first
		})
	}
}
