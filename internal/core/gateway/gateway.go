// Package gateway carries the requests of a member's clients to whichever member leads.
//
// Every request is answered exactly once, on the loop, and never during the call that made it.
//
// The caller says when a leader stream opens and when it is lost; what was unanswered then goes again, in order.
package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/query"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/screen"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// maxOperationBytes keeps an operation within one message.
const maxOperationBytes = 32 << 20

// Owner is the member that a Gateway works for.
type Owner interface {
	WhyNoLeader() string
}

// Gateway repeats unanswered operations, in order, on each new leader stream.
type Gateway struct {
	// delivering is the memory that a round's chunks use. The last such round was at deliveredAt.
	delivering  prefetch.Habit
	deliveredAt time.Duration

	member *local.Facts
	peers  *peers.Set
	owner  Owner
	// leaderStream is nil while there is no leader.
	leaderStream *leaderstream.Stream
	// caller is the last that was named on it.
	caller *service.Caller

	lastID uint64
	queued []*operation
	sent   sent
	// gate holds the sends that wait for credit on the leader stream, and held is the weight of all that are unanswered.
	gate credit.Gate[*operation]
	held int
	// cadence spaces the waves on crowded hosts. Receipts have had this epoch since plannedAt.
	cadence   credit.Cadence
	epoch     uint64
	plannedAt time.Duration
	// lastBulk has each sender's last send of blobs on this leader stream, until that is answered.
	lastBulk map[uint64]*operation

	subscriptions map[uint64]*subscription
	// stirred holds the subscriptions with something to tell the leader.
	stirred []*subscription

	// screens are those that this member serves, and roster is what the present leader stream has told of all.
	screens []*Screen
	roster  screen.Roster

	// adrift is when the member last had a leader.
	adrift time.Duration
}

// New returns a Gateway that has no leader stream yet.
func New(self *local.Facts, set *peers.Set, owner Owner) *Gateway {
	return &Gateway{member: self, peers: set, owner: owner, lastBulk: map[uint64]*operation{}, subscriptions: map[uint64]*subscription{}, adrift: self.Now}
}

// StreamOpened gives the gateway a stream to the leader.
func (g *Gateway) StreamOpened(to *leaderstream.Stream) {
	g.dropAbandoned()
	g.leaderStream, g.caller = to, nil
}

// dropAbandoned fails what has waited for a leader while its client left. That may have sent something newer since.
func (g *Gateway) dropAbandoned() {
	var abandoned []*operation
	g.queued = slices.DeleteFunc(g.queued, func(op *operation) bool {
		gone := op.by != nil && op.by.Gone != nil && op.by.Gone()
		if gone {
			abandoned = append(abandoned, op)
		}
		return gone
	})
	for _, op := range abandoned {
		g.finish(op, msg.Reply{Err: service.Abandonment()})
	}
}

type operation struct {
	// A wave takes as many ids as it has batches, and any other operation one.
	id, ids, kind uint64
	payload       []byte
	by            *service.Caller
	// order is shared by the operations that must keep theirs, and is 0 for one that need not.
	order uint64
	// An operation that has bulk bytes for blobs gets its payload from pack, and holds them until release.
	bulk    int
	pack    func(*blob.Packer) []byte
	release func()
	// unsure is set once an attempt has gone unanswered.
	unsure bool
	done   func(msg.Reply)
	// Only a wave has the rest. It is from position at on of the one that answered was given for,
	// and credit is its senders' once it is answered.
	answered service.Answered
	at       int
	ticket   credit.Ticket[*operation]
	credit   credit.Grant
	// light is set if the whole wave was. It left at launchedAt, and its client should rest for so long after the answer.
	light            bool
	launchedAt, rest time.Duration
	// excused is set once it has given its credit back early.
	excused bool
}

// Submit saves a command.
func (g *Gateway) Submit(by *service.Caller, command record.Command, done func(record.Result, *service.Error)) {
	if command.Continues() {
		command.Nonce = g.member.Draw()
	}
	op := &operation{kind: msg.UpSubmit, by: by, order: msg.Order(&command)}
	if bulk := command.Bulk(); bulk > g.member.Tuning.LargeBytes() {
		program := g.member.ProgramToPack()
		op.bulk, op.pack = bulk, func(p *blob.Packer) []byte {
			command.Pack(p, program)
			return wire.MustJSON(command)
		}
	} else {
		op.payload = wire.MustJSON(command)
	}
	g.enqueue(op, func(r msg.Reply) { done(r.Result, r.Err) })
}

// Barrier gives a log index that is past everything saved before the call.
func (g *Gateway) Barrier(done func(index uint64, err *service.Error)) {
	g.enqueue(&operation{kind: msg.UpSubmit, payload: wire.MustJSON(record.Command{Barrier: &struct{}{}})}, func(r msg.Reply) { done(r.Index, r.Err) })
}

// Acknowledge saves how far some readers have come, with a commit that is needed anyway if one comes
// soon. It gives the positions of those that had no effect.
func (g *Gateway) Acknowledge(by *service.Caller, acks record.Acks, done func(refused []int, err *service.Error)) {
	g.enqueue(&operation{kind: msg.UpAcks, by: by, payload: acks}, func(r msg.Reply) { done(r.Result.Refused, r.Err) })
}

// Ask answers from the leader's saved state or, failing that, this member's own.
func (g *Gateway) Ask(by *service.Caller, question query.Question, done func(query.Answer, *service.Error)) {
	if question.Preview != nil {
		question.Preview = graph.Outline(question.Preview)
	}
	g.enqueue(&operation{kind: msg.UpAsk, by: by, payload: wire.MustJSON(question)}, func(r msg.Reply) {
		own := r.Err != nil && r.Err.Code == service.Unavailable && g.member.Saved() != nil && !g.member.Stopped && !question.Current
		if own {
			r = g.member.Answer(question)
		}
		answer := cmp.Or(r.Answer, &query.Answer{})
		answer.Index, answer.Own = r.Index, own
		g.complete(answer, func() { done(*answer, r.Err) })
	})
}

func (g *Gateway) enqueue(op *operation, done func(msg.Reply)) {
	switch {
	case g.member.Stopped:
		g.member.Env.Post(func() { done(msg.Reply{Err: &service.Error{Code: service.Unavailable, Reason: "the host stopped"}}) })
	case len(op.payload)+op.bulk > maxOperationBytes:
		reason := fmt.Sprintf("a request has at most %d MiB", maxOperationBytes>>20)
		g.member.Env.Post(func() { done(msg.Reply{Err: &service.Error{Code: service.Rejected, Reason: reason}}) })
	case op.isSend() && !g.canHold(op):
		g.member.Env.Post(func() {
			done(msg.Reply{Err: service.Overload("too much waits on this host for the leader", timing.QueueTime)})
		})
	default:
		op.id, op.ids = g.lastID+1, max(op.ids, 1)
		g.lastID, g.held = g.lastID+op.ids, g.held+op.ticket.Weight
		if op.done, g.queued = done, append(g.queued, op); op.pack != nil {
			g.pack(op)
		}
	}
}

// HasWork reports whether Poll would put something on the leader stream.
func (g *Gateway) HasWork() bool {
	var held orders
	return g.leaderStream != nil && (slices.ContainsFunc(g.queued, held.mayGo) || g.gate.Ready() || len(g.stirred) > 0)
}

// Poll puts queued operations on the leader stream. Without one, it fails them once patience runs out.
func (g *Gateway) Poll() {
	if g.leaderStream == nil {
		if len(g.queued)+len(g.subscriptions) > 0 && g.member.Due(g.Deadline()) {
			g.GiveUp(g.owner.WhyNoLeader())
		}
		return
	}
	g.launchQueued()
	for _, s := range g.stirred {
		s.tell(g.leaderStream)
	}
	clear(g.stirred)
	g.stirred = g.stirred[:0]
}

func (g *Gateway) launch(op *operation) {
	at, found := g.sent.find(op.id)
	invariant.Check(op.done != nil && !found, "only an unanswered operation is sent, once on each leader stream")
	g.sent, op.launchedAt = slices.Insert(g.sent, at, op), g.member.Now
	if op.by != g.caller {
		g.caller = op.by
		g.leaderStream.PutJSON(msg.UpCaller, 0, op.by)
	}
	g.leaderStream.PutLasting(op.kind, op.id, op.payload)
	g.excuse(op)
}

func (op *operation) isSend() bool { return op.kind == msg.UpSend || op.kind == msg.UpResend }

// Deadline is how long work is held for want of a leader.
func (g *Gateway) Deadline() time.Duration {
	switch {
	case g.member.Removed || g.member.Forked:
		return 0
	case g.peers.SoundMajority(g.member.View().Holders):
		return max(g.adrift, g.peers.LastGreeted()) + timing.ElectionPatience
	}
	return max(g.adrift+timing.Minority(g.peers.LongestTrip(g.member.View().Holders)), g.member.Started+timing.StartPatience)
}

// Answer takes one reply to count consecutive operations, and reports whether it was due.
func (g *Gateway) Answer(id, count uint64, r msg.Reply) bool {
	for count > 0 {
		at, found := g.sent.find(id)
		if !found {
			return false
		}
		op := g.sent[at]
		if op.id < id || op.ids > count {
			g.sent = slices.Replace(g.sent, at, at+1, g.cutSent(op)...)
			continue
		}
		id, count = id+op.ids, count-op.ids
		g.sent.remove(at)
		g.settle(op, r)
		g.finish(op, r)
	}
	return true
}

func (g *Gateway) finish(op *operation, r msg.Reply) {
	if g.held -= op.ticket.Weight; op.release != nil {
		op.release()
	}
	if r.Err != nil {
		r.Err.Unsure = op.unsure
	}
	done := op.done
	invariant.Check(done != nil, "an operation is answered once")
	invariant.Check(g.held >= 0, "no more room is given back than was taken")
	op.done = nil
	done(r)
}

// StreamLost puts everything unanswered back in the queue.
func (g *Gateway) StreamLost(welcomed bool) {
	g.leaderStream = nil
	g.suspendScreens()
	if welcomed {
		g.adrift = g.member.Env.Now()
	}
	unanswered := g.sent
	g.sent = nil
	clear(g.lastBulk)
	for _, op := range unanswered {
		op.unsure = op.kind != msg.UpAsk
		if op.kind == msg.UpSend {
			op.kind = msg.UpResend
		}
	}
	g.queued = slices.Concat([]*operation(unanswered), g.gate.Reset(), g.queued)
	slices.SortFunc(g.queued, func(a, b *operation) int { return cmp.Compare(a.id, b.id) })
	for _, id := range slices.Sorted(maps.Keys(g.subscriptions)) {
		g.subscriptions[id].open, g.subscriptions[id].starvedAt = false, 0
		g.subscriptions[id].stir()
	}
}

// GiveUp fails everything that waits for a leader stream.
func (g *Gateway) GiveUp(reason string) {
	queued, ids := g.queued, slices.Sorted(maps.Keys(g.subscriptions))
	g.queued, g.stirred = nil, nil
	for _, op := range queued {
		g.finish(op, msg.Reply{Err: &service.Error{Code: service.Unavailable, Reason: reason}})
	}
	for _, id := range ids {
		g.End(id, &service.Error{Code: service.Unavailable, Reason: reason})
	}
	if len(g.queued)+len(g.subscriptions) > 0 {
		g.member.WakeAt(g.member.Now + timing.MinorityPatience) // the callbacks have asked again
	}
}
