package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// A host with many Bodies connects with the first that it opens, and may take startTime to open the last.
const startTime, startReview = 30 * time.Second, time.Second

// starting lists the members without a leader stream whose hosts have only just connected.
func (l *Leader) starting(into []view.MemberID) []view.MemberID {
	for _, member := range l.speculative.View.Members {
		if age, connected := l.member.Env.Connected(member.Key); connected && age < startTime && !l.serves(member.ID) {
			into = append(into, member.ID)
		}
	}
	return into
}

func (l *Leader) serves(id view.MemberID) bool {
	return slices.ContainsFunc(l.servers, func(link *streamServer) bool { return link.host.Member == id })
}
