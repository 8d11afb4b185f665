package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A member that is being removed gets no work, but stays until it has closed the tenures of its effects.
// So does a boot that has ended on a living host, whose next boot closes them.

func (l *Leader) closers(employed []*streamServer) (hosts []ledger.Host) {
	for _, link := range l.servers {
		if member := l.speculative.View.Member(link.host.Member); member != nil && member.Retiring && !slices.Contains(employed, link) && l.speculative.HasClaims(link.host) {
			hosts = append(hosts, link.host)
		}
	}
	last := &l.speculative.View.Plan
	for _, host := range slices.Concat(last.Hosts, last.Closers) {
		if !l.serves(host) && l.isFinishing(host) && l.speculative.HasClaims(host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (l *Leader) serves(host ledger.Host) bool {
	return slices.ContainsFunc(l.servers, func(link *streamServer) bool { return link.host == host })
}

func (l *Leader) isFinishing(host ledger.Host) bool {
	member := l.speculative.View.Member(host.Member)
	return member != nil && l.peers.Finishes(member.Key, host.Boot)
}

func (l *Leader) awaitsCloser(id ledger.MemberID) bool {
	return slices.ContainsFunc(l.speculative.View.Plan.Closers, func(host ledger.Host) bool {
		return host.Member == id && l.speculative.HasClaims(host)
	})
}

// watchClosers looks again soon while there are any, and replans for one that is lost.
func (l *Leader) watchClosers() {
	for _, host := range l.speculative.View.Plan.Closers {
		if !l.speculative.HasClaims(host) {
			continue
		}
		l.reconfigDue = min(l.reconfigDue, l.member.Now+timing.KeepInterval)
		if !l.serves(host) && !l.isFinishing(host) {
			l.Replan(l.speculative.View.NameOf(host.Member)+wasLost, 0)
		}
	}
}
