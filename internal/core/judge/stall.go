package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
)

func (b *Metadata) stallOf(component string) int {
	return slices.IndexFunc(b.Stalls, func(stall record.Trouble) bool { return stall.Component == component })
}

// noteObstacle keeps the time of the first failure on a value, whichever hosts try it afterwards.
func (b *Metadata) noteObstacle(outbox int, component string, obstacle *record.Obstacle) {
	if obstacle == nil || obstacle.Seq <= b.Flows[outbox].Acked {
		return
	}
	stall := record.Trouble{Kind: record.Stuck, Component: component, Count: 1, Seq: obstacle.Seq, Cause: record.Clip(obstacle.Cause), Since: b.Time}
	switch i := b.stallOf(component); {
	case i < 0:
		b.Stalls = append(b.Stalls, stall)
	case b.Stalls[i].Seq != stall.Seq:
		b.Stalls[i] = stall
	case b.Stalls[i].Cause != stall.Cause:
		b.Stalls[i].Cause = stall.Cause
	default:
		return
	}
	b.troubleEdits++
}

// clearStalls forgets those whose value is no longer waiting.
func (b *Metadata) clearStalls() {
	before := len(b.Stalls)
	b.Stalls = slices.DeleteFunc(b.Stalls, func(stall record.Trouble) bool {
		outbox := b.Graph.Outbox(stall.Component)
		return outbox == graph.None || stall.Seq <= b.Flows[outbox].Acked
	})
	b.troubleEdits += uint64(before - len(b.Stalls))
}

// giveUp passes over the value that an effect is stuck on, if the verdict says to. An attempt that
// is under way may still succeed, so a successor must wait out its lease.
func (b *Metadata) giveUp(outbox int, settle *record.Settle) *record.Rejection {
	i := b.stallOf(settle.Component)
	if settle.Verdict != record.Drop && settle.Verdict != record.Done {
		return nil
	}
	flow := &b.Flows[outbox]
	waiting := max(settle.First, flow.Acked+1)
	if i >= 0 && b.Stalls[i].Seq == waiting {
		waiting++
	}
	if b.View.HasFormat3Rules() && waiting <= min(settle.Last, flow.Head) {
		return record.Reject(record.Invalid, "value %d of %s is neither in doubt nor stuck, and waits for its turn; end the range before it", waiting, settle.Component)
	}
	if i < 0 {
		return nil
	}
	seq := b.Stalls[i].Seq
	switch {
	case seq < settle.First || seq > settle.Last:
	case seq != flow.Acked+1:
		return record.Reject(record.Invalid, "%s has yet to confirm the values before %d; try again", settle.Component, seq)
	default:
		flow.Leased = flow.Leased || flow.Claimed >= seq
		flow.Acked, flow.Claimed = seq, max(flow.Claimed, seq)
	}
	return nil
}
