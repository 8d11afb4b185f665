package host

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

const (
	// sectorPatience is how long a place must have been unreadable before it counts as damage.
	sectorPatience = 10 * time.Second
	// neededPatience takes its place while a Body would stop without this host. It has an end, since
	// a member that fails at each start never hears that the others are back.
	neededPatience = 10 * time.Minute
)

// givesUpStore reports whether a place that has been unreadable for so long is worth having every Body refill this host.
func (h *Host) givesUpStore(unreadable time.Duration) bool {
	linked := map[ident.Key]bool{}
	for _, link := range h.transport.Links() {
		linked[link.Key] = link.Up
	}
	return unreadable >= sectorPatience && !slices.ContainsFunc(h.unsortedBodies(), func(b *Body) bool {
		view := b.View()
		self := view.MemberByKey(h.Key())
		return self != nil && !view.Holders.Majority(func(replicaID uint64) bool {
			// A loss that leaves no majority never reaches a plan.
			holder := view.MemberByReplica(replicaID)
			present := holder != nil && linked[holder.Key] && !slices.Contains(view.Plan.Away, replicaID)
			return replicaID != self.ReplicaID && (present || unreadable >= neededPatience)
		})
	})
}
