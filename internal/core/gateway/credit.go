package gateway

import (
	"github.com/hearthnet/bodyline/internal/core/probe"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// heldWindows of the widest may wait in a gateway. Senders that keep to their credit stay far below that.
const heldWindows = 4

func (g *Gateway) widest() int { return g.member.Condition.Memory.Of(g.member.Tuning.UnsavedBytes) }

// canHold keeps room for light sends when bulk has filled the rest.
func (g *Gateway) canHold(op *operation) bool {
	room := heldWindows * g.widest()
	return g.held < room || credit.Light(op.ticket.Weight) && g.held < 2*room
}

// launchQueued puts on the leader stream what it has credit for. Only sends need any.
func (g *Gateway) launchQueued() {
	if len(g.queued) > 0 && len(g.sent) == 0 {
		g.gate.SetPath(g.leaderStream.Path())
	}
	g.launchWaiting()
	var held orders
	kept := 0
	for i := 0; i < len(g.queued); i++ {
		// Senders take turns, and wait for their own blobs, one by one.
		if wave := g.queued[i]; wave.ids > 1 && (len(held)+len(g.lastBulk) > 0 || !g.gate.Fits(wave.ticket.Weight)) {
			g.queued = slices.Replace(g.queued, i, i+1, wave.cut()...)
		}
		op := g.queued[i]
		if op.ticket.Owed = op.kind == msg.UpResend; !held.mayGo(op) {
			g.queued[kept], kept = op, kept+1
		} else if !op.isSend() || g.gate.Enter(&op.ticket, g.member.Now) {
			g.launch(op)
		}
	}
	g.queued = slices.Delete(g.queued, kept, len(g.queued))
	g.member.WakeAt(g.gate.Deadline())
}

func (g *Gateway) launchWaiting() {
	for now := g.member.Now; ; {
		switch {
		case g.gate.Deadline() <= now:
			for _, op := range g.gate.Expire() {
				g.finish(op, msg.Reply{Err: service.Overload("the Body saves values more slowly than they come", timing.QueueTime)})
			}
		case g.gate.Ready():
			g.launch(g.gate.Next(now))
		default:
			return
		}
	}
}

// excuse takes no credit for a send that waits for blobs, or behind one. Its wait says nothing of
// the leader stream, and must not hold up other senders.
func (g *Gateway) excuse(op *operation) {
	if op.isSend() && op.bulk > 0 {
		g.lastBulk[op.order] = op
	}
	if op.excused = op.isSend() && g.lastBulk[op.order] != nil; op.excused {
		g.gate.Release(&op.ticket)
	}
}

// settle gives back the credit of an operation that the leader has answered.
func (g *Gateway) settle(op *operation, r msg.Reply) {
	switch {
	case g.lastBulk[op.order] == op:
		delete(g.lastBulk, op.order)
	case !op.isSend() || op.excused:
	case r.Err != nil:
		g.gate.Release(&op.ticket)
	default:
		path, now := g.leaderStream.Path(), g.member.Env.Now()
		g.gate.SetPath(path)
		op.credit = g.gate.Answered(&op.ticket, now, g.widest())
		g.pace(op, r.Receipt, path, now)
	}
}

// pace charges the Body for a send that went all the way. One that crossed a plan has waited for that, and says nothing of the queues.
func (g *Gateway) pace(op *operation, receipt *service.Receipt, path credit.Path, now time.Duration) {
	replanned := receipt != nil && receipt.Epoch != g.epoch
	if replanned {
		g.epoch, g.plannedAt = receipt.Epoch, now
	}
	if op.launchedAt >= g.plannedAt || !path.Crowded {
		g.cadence.Timed(now-op.launchedAt, time.Duration(op.credit.Quickest)*time.Millisecond, path, now)
	}
	weight := op.ticket.Weight
	if op.at == 0 {
		weight += credit.Overhead(op.light)
	}
	op.rest = g.cadence.Charge(weight, op.light, op.launchedAt, now)
	if replanned { // Outputs may have had nothing since a loss, and only the next wave can end that.
		g.cadence.Admit()
	}
	probe.Note("queue", g.cadence.Queue())
	for range op.ticket.Weight >> 13 {
		probe.Note("wave", now-op.launchedAt)
		probe.Note("rest", op.rest)
	}
	probe.Note("kb", time.Duration(op.ticket.Weight)*time.Microsecond)
}

// turnAway refuses a new wave if its Body has to rest, before any host has worked on it.
func (g *Gateway) turnAway(op *operation) bool {
	wait := g.cadence.Wait(op.light, g.gate.Idle(), g.member.Now)
	if wait == 0 || op.kind == msg.UpResend || g.member.Stopped {
		return false
	}
	receipt := service.Receipt{Err: service.Overload("the Body has had its share of hosts that have more work than time", wait), Rest: wait + timing.FreshTime}
	g.member.Env.Post(func() { op.answered(0, int(op.ids), receipt) })
	return true
}

// followWindow is the credit of a new subscription. The first get a whole window each, and later
// ones ever less, so that thousands take only a few times what those do.
func (g *Gateway) followWindow() int {
	const whole, leastShare = 8, 64
	window := g.member.Condition.Memory.Of(g.member.Tuning.WindowBytes)
	return max(window*whole/max(len(g.subscriptions), whole), g.member.Tuning.WindowBytes/leastShare)
}
