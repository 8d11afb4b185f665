package restart

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Keeper returns the replica that a clean stop should name as its keeper, or 0. Any choice is safe. But even a restart
// of the process then waits for the keeper, so one is named only if it alone would make a majority with this replica.
func (c *Check) Keeper(bodyTime int64) uint64 {
	r, view := c.member.Replica, c.member.View()
	if r == nil || !c.member.Active() || !r.Started() || r.Rebooted() {
		return 0
	}
	keeper := soleCompanion(view, r.ReplicaID(), bodyTime)
	if member := view.MemberByReplica(keeper); keeper != 0 && member != nil {
		// One that has only just gone may be shutting down together with this host.
		if p := c.peers.ByKey(member.Key); p != nil && (p.Greeted || p.LostAt != 0 && c.member.Now-p.LostAt < timing.SwapAfter) {
			return keeper
		}
	}
	return 0
}

// soleCompanion returns the other holder at work, if a reboot would wait for a third that has been away for a while.
func soleCompanion(view *ledger.View, own uint64, bodyTime int64) uint64 {
	voters, away := view.Holders.Voters, view.Plan.Away
	if view.Settings.LaxRollCall || view.Settings.TrustReboots || len(voters) != 3 || len(view.Holders.Outgoing) > 0 || len(away) != 1 ||
		time.Duration(bodyTime-view.Plan.AwaySince[away[0]]) < timing.SwapAfter {
		return 0
	}
	others := slices.DeleteFunc(slices.Clone(voters), func(replicaID uint64) bool { return replicaID == own || replicaID == away[0] })
	if len(others) != 1 {
		return 0
	}
	return others[0]
}

// keeperAnswers reports whether the keeper has saved this boot's mark. It refuses all but the first start after the
// stop, and no start can act before it has answered, so this disk lacks nothing.
func (c *Check) keeperAnswers() bool {
	p := c.peers.WithReplica(c.member.Replica.Keeper())
	return p != nil && p.Present() && p.Greeting.Kept
}
