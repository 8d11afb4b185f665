package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A member that is being removed gets no work, but stays until it has closed the tenures of its effects.

func (l *Leader) closers(employed []*streamServer) (hosts []view.Host) {
	for _, link := range l.servers {
		if member := l.speculative.View.Member(link.host.Member); member != nil && member.Retiring && !slices.Contains(employed, link) && l.speculative.HasClaims(link.host) {
			hosts = append(hosts, link.host)
		}
	}
	return hosts
}

func (l *Leader) awaitsCloser(id view.MemberID) bool {
	return slices.ContainsFunc(l.speculative.View.Plan.Closers, func(host view.Host) bool {
		return host.Member == id && l.speculative.HasClaims(host)
	})
}

// watchClosers looks again soon while there are any, and replans for one that is lost.
func (l *Leader) watchClosers() {
	for _, host := range l.speculative.View.Plan.Closers {
		if !l.speculative.HasClaims(host) {
			continue
		}
		l.steward.Due = min(l.steward.Due, l.member.Now+timing.KeepInterval)
		if !slices.ContainsFunc(l.servers, func(link *streamServer) bool { return link.host == host }) {
			l.Replan(l.speculative.View.NameOf(host.Member)+wasLost, 0)
		}
	}
}
