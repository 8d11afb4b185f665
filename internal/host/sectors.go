package host

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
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

// explainedPause is the pause between restarts from which a read error is no longer taken for a brief one.
const explainedPause = 800 * time.Millisecond

// pauseAfter waits until the next Member is due. If reads keep failing, one without a store runs meanwhile. It says
// what is wrong, and hears which holders are back.
func (b *Body) pauseAfter(cause error, retry *backoff) {
	if !errors.Is(cause, syscall.EIO) || retry.pause < explainedPause {
		retry.wait(b.ctx)
		return
	}
	unreadable := &mount{gone: make(chan struct{}), reason: fmt.Sprintf("its disk keeps failing (%v), and it keeps trying; "+
		"check the drive and bring back any other holders, or if there are none, restore a backup on another drive", cause)}
	go func() {
		retry.wait(b.ctx)
		close(unreadable.gone)
	}()
	_ = b.live(unreadable) // The next Member meets whatever else has ended this one.
	<-unreadable.gone
}
