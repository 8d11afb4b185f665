// Package briefing is the leader's half of its talk with runners. It encodes the start that a runner is built from,
// and answers a runner's questions about timers, keys and values on other hosts.
//
// It keeps no state, and only reads the ledgers that it is given. A question comes from another member, so a malformed
// one is reported and never trusted. Timers and keys go in pages, so that no answer grows with their number.
package briefing

import (
	"math"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A member without a current replica gets small states with its start, so that it never waits for a key.
const (
	preloadBytes      = 64 << 10
	preloadTotalBytes = 1 << 20
)

// Span is a stretch of the Body's time.
type Span struct{ From, Until int64 }

// AppendStart encodes where a plan's components on one host stand. It must be called before any step has been
// accepted in this epoch, which began at the Body's time began. Before the leader's term, the Body was without a leader during down.
func AppendStart(dst []byte, saved *ledger.Ledger, plan *view.Plan, host view.Host, preload bool, began int64, down Span) []byte {
	dst = wire.AppendUints(dst, saved.Index)
	dst = wire.AppendUints(appendInheritance(dst, saved, plan, host), saved.Steps)
	dst = wire.AppendInt(wire.AppendInt(wire.AppendInt(dst, began), down.From), down.Until)
	dst = wire.AppendUints(dst, saved.Deployed.Epoch)
	budget := int64(preloadTotalBytes)
	reached := reachedBehind(saved)
	var timed []byte
	for c, node := range saved.Graph.Nodes {
		if on, _ := plan.HostOf(c); on != host {
			continue
		}
		account := saved.Accounts[c]
		dst = wire.AppendBool(wire.AppendUints(dst, account.Version), account.Begun || pairsForAWait(saved, c))
		dst = wire.AppendUints(account.Last.Append(wire.AppendInt(dst, account.Clock)), account.ClockEpoch)
		if reached != nil {
			dst = reached[c].append(dst)
		}
		dst = wire.AppendInt(dst, saved.Beginning(c))
		for edge := node.In; edge < node.In+node.Ins; edge++ {
			dst = appendBranches(wire.AppendUints(dst, saved.Cursors[edge]), saved.BranchesOf(edge))
		}
		for _, flow := range saved.Flows[node.Out : node.Out+node.Outs] {
			dst = wire.AppendBool(wire.AppendUints(dst, flow.Head), flow.Watched)
		}
		due, _ := stall.EarliestDue(&saved.Metadata, c)
		if dst = wire.AppendInt(wire.AppendBool(dst, account.Timers > 0), due); account.Timers > 0 {
			timed = wire.AppendBytes(wire.AppendUints(timed, uint64(c)), "")
		}

		var state []ledger.Pair
		whole := account.Bytes == 0
		if !whole && preload && !saved.NamesState(c) && account.Bytes <= min(preloadBytes, budget) {
			state, whole = saved.AllState(c), true
			budget -= account.Bytes
		}
		dst = appendPairs(wire.AppendBool(dst, whole), state)
	}
	dst, _ = appendTimers(dst, saved, new(wire.NewReader(timed)), firstPageBytes)
	return dst
}

// pairsForAWait reports whether c is the pairer of a block that has a timer or state. A pairer begins only to start its block's first wait.
func pairsForAWait(saved *ledger.Ledger, c int) bool {
	g := saved.Graph
	if len(g.Components[c].Variables()) == 0 {
		return false
	}
	for _, edge := range g.ReadersOf(g.Nodes[c].Out) {
		if block := &saved.Accounts[g.Edges[edge].Reader]; block.Timers == 0 && block.Bytes == 0 {
			return false
		}
	}
	return true
}

// appendBranches leaves out how far the last one goes, which is to the end.
func appendBranches(dst []byte, branches graph.Branches) []byte {
	last := len(branches) - 1
	dst = wire.AppendUints(dst, uint64(last))
	for _, former := range branches[:last] {
		dst = wire.AppendUints(dst, former.Through, uint64(former.Position))
	}
	return wire.AppendUints(dst, uint64(branches[last].Position))
}

// ReadBranches reads the branches of one edge from a start.
func ReadBranches(in *wire.Reader) (branches graph.Branches) {
	for range in.Count() {
		branches = append(branches, graph.Branch{Through: in.Uint(), Position: in.Small()})
	}
	return append(branches, graph.Branch{Through: math.MaxUint64, Position: in.Small()})
}

func appendPairs(dst []byte, pairs []ledger.Pair) []byte {
	dst = wire.AppendUints(dst, uint64(len(pairs)))
	for _, pair := range pairs {
		dst = wire.AppendBytes(wire.AppendBytes(dst, pair.Key), pair.Value)
	}
	return dst
}
