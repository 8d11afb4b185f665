package year

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/holders"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A replica that returns has caught up after catchUp, and a new one after copyTime. The remote holder's log takes fetchTime to fetch.
const (
	fetchTime = 3 * time.Second
	catchUp   = 2 * time.Second
	copyTime  = 20 * time.Second
)

type host struct {
	*view.Member
	// absences counts the reasons for which it is away.
	absences int
	// It came or left at since, came back from a long absence at staysSince, and has the log from fitAt on.
	since, staysSince, fitAt time.Duration
	// disk is the replica that its disk has, or 0. boot counts its disks.
	disk, boot uint64
	// rebooted is set until it is cleared, and answered has a bit for each member that has answered it.
	rebooted bool
	answered uint64
	// keeper has its farewell in memory.
	keeper   *host
	sleeping bool
}

func (h *host) up() bool { return h.absences == 0 }

func (h *host) ready() bool { return h.up() && !h.rebooted && h.disk != 0 && h.disk == h.ReplicaID }

type body struct {
	Options
	view  *view.View
	hosts []*host
	now   time.Duration
	// leader is nil unless the Body serves.
	leader   *host
	openedAt time.Duration
	// fetchedAt is when the fetch that is under way will end, or 0.
	fetchedAt time.Duration
	steward   holders.Steward
	facts     holders.Facts

	powerless           int
	down, waiting, dark time.Duration
}

// newBody returns a Body that its first member has founded, and that all have joined, some minutes before the time 0.
func newBody(names []string, options Options) *body {
	const founded = -2 * time.Minute
	b := &body{Options: options, now: founded, view: &view.View{Height: uint64(len(names)), Members: make([]view.Member, len(names))}}
	for i, name := range names {
		m := &b.view.Members[i]
		if m.ID, m.Name = view.MemberID(i+1), name; Stores(name) {
			m.Offers = []string{view.Storage}
		}
		if m.Remote = isA(name, "coop"); Listens(name) {
			m.Addrs = []string{name}
		}
		b.hosts = append(b.hosts, &host{Member: m, boot: 1, since: founded, staysSince: founded, fitAt: founded})
	}
	b.hosts[0].ReplicaID, b.hosts[0].disk, b.view.Holders.Voters = view.FirstReplicaID, view.FirstReplicaID, []uint64{view.FirstReplicaID}
	if options.OneSeat {
		b.view.Settings.Holders = view.OneSeat
	}
	b.runTo(0)
	return b
}

// connected reports whether the members that are up reach each other, if need be through one that can be dialled.
func (b *body) connected() bool {
	return slices.ContainsFunc(b.hosts, func(h *host) bool { return h.up() && len(h.Addrs) > 0 })
}

// majority reports whether so many holders pass a test, and are in touch.
func (b *body) majority(test func(*host) bool) bool {
	return b.connected() && b.view.Holders.Majority(func(replicaID uint64) bool {
		return slices.ContainsFunc(b.hosts, func(h *host) bool { return h.ReplicaID == replicaID && test(h) })
	})
}

func (b *body) happen(e event) {
	h := b.hosts[e.host]
	if e.ends {
		b.arrive(h, e.cause)
	} else {
		b.leave(h, e.cause)
	}
	b.step()
}

func (b *body) arrive(h *host, why cause) {
	if why == dark {
		b.powerless--
	}
	if h.absences--; h.up() {
		if b.now-h.since >= timing.SleeperAfter {
			h.staysSince = b.now
		}
		h.since, h.fitAt = b.now, max(h.fitAt, b.now+catchUp)
	}
}

func (b *body) leave(h *host, why cause) {
	switch {
	case why == dark:
		b.powerless++
	case why == halt && !b.Unannounced && h.ready():
		h.keeper = b.keeperFor(h)
	case why == sleep && Portable(h.Name):
		h.sleeping = true
		b.step()
		h.sleeping = false
	}
	if h.absences++; h.absences == 1 {
		h.since = b.now
	}
	if why == sleep || why == vanish || why == dark && (Portable(h.Name) || h.Remote) {
		return
	}
	h.rebooted, h.answered = true, 0
	for _, other := range b.hosts {
		if other.keeper == h {
			other.keeper = nil
		}
	}
	// Disks die one at a time, so a Body that keeps its promises never ends.
	alone := slices.Equal(b.view.Holders.Voters, []uint64{h.ReplicaID})
	if why == die && !alone && !slices.ContainsFunc(b.hosts, func(other *host) bool { return other.disk != other.ReplicaID }) {
		h.disk, h.boot, h.rebooted, h.keeper = 0, h.boot+1, false, nil
	}
}

// keeperFor follows package restart.
func (b *body) keeperFor(h *host) *host {
	voters := b.view.Holders
	running := slices.DeleteFunc(slices.Clone(b.hosts), func(other *host) bool { return other == h || !other.ready() || !voters.Votes(other.ReplicaID) })
	if len(running) == 2 {
		running = slices.DeleteFunc(running, func(other *host) bool { return other.Remote || b.view.Sleeps(other.Member) })
	}
	if len(voters.Voters) != 3 || !voters.Votes(h.ReplicaID) || len(running) != 1 {
		return nil
	}
	return running[0]
}

// callRolls clears each rebooted host whose keeper has answered, or enough others to meet every majority.
func (b *body) callRolls() {
	for _, h := range b.hosts {
		if !h.up() || !h.rebooted || !b.connected() {
			continue
		}
		for _, other := range b.hosts {
			if other != h && other.up() {
				h.answered |= 1 << other.ID
			}
		}
		unheard := b.view.Holders.Majority(func(replicaID uint64) bool {
			member := b.view.MemberByReplica(replicaID)
			return member != nil && h.answered&(1<<member.ID) == 0
		})
		if voters := b.view.Holders.Voters; len(voters) == 1 {
			unheard = voters[0] == h.ReplicaID && slices.ContainsFunc(b.hosts, func(standby *host) bool {
				return standby != h && standby.ReplicaID != 0 && b.view.AwaitsStandby(standby.Member) && h.answered&(1<<standby.ID) == 0
			})
		}
		if !unheard || h.keeper != nil && h.keeper.up() {
			h.rebooted, h.keeper = false, nil
		}
	}
}

func (b *body) runTo(end time.Duration) {
	for b.now < end {
		b.step()
		next := end
		if b.leader != nil {
			next = min(end, max(b.due(), b.now+time.Second))
		} else if b.fetchedAt != 0 {
			next = min(end, b.fetchedAt)
		}
		switch long := next - b.now; {
		case b.powerless > 0:
			b.dark += long
		case b.leader != nil:
		case b.fetchedAt == 0 && b.majority(func(h *host) bool { return h.up() && h.disk == h.ReplicaID }):
			b.down, b.waiting = b.down+long, b.waiting+long
		default:
			b.down += long
		}
		b.now = next
	}
}
