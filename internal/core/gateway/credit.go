package gateway

import (
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/msg"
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

// launchQueued puts on the line what it has credit for. Only sends need any.
func (g *Gateway) launchQueued() {
	g.launchWaiting()
	for _, op := range g.queued {
		if !op.isSend() || g.gate.Enter(&op.ticket, g.member.Now) {
			g.launch(op)
		}
	}
	clear(g.queued)
	g.queued = g.queued[:0]
	g.member.WakeAt(g.gate.Deadline())
}

func (g *Gateway) launchWaiting() {
	for now := g.member.Now; ; {
		switch {
		case g.gate.Deadline() <= now:
			for _, op := range g.gate.Expire() {
				g.finish(op, msg.Reply{Err: msg.Overload("the Body saves values more slowly than they come", timing.QueueTime)})
			}
		case g.gate.Ready():
			g.launch(g.gate.Next(now))
		default:
			return
		}
	}
}

// settle gives back the credit of an operation that the leader has answered.
func (g *Gateway) settle(op *operation, r msg.Reply) {
	switch {
	case !op.isSend():
	case r.Err != nil || op.bulk != nil:
		g.gate.Release(&op.ticket)
	default:
		op.credit = g.gate.Answered(&op.ticket, g.member.Env.Now(), g.widest())
	}
}
