package leader

import (
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/rollout"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// reviewVersions records which release each member in touch runs, and raises the Body's version if it may rise.
func (l *Leader) reviewVersions() {
	l.versionsDue = false
	for _, member := range l.speculative.View.Members {
		if newest := l.peers.Newest(member.Key); newest != 0 && (newest != member.Newest || member.Forgone != 0) {
			l.decide(record.Command{Update: &record.Update{Name: member.Name, Newest: newest}}, nil)
		}
	}
	if v := l.speculative.View; l.member.Tuning.Newest > v.Version {
		l.raise(rollout.Assess(v, l.peers.Newest).Allowed, nil)
	}
}

// CeilingChanged says that the leader's own host may now allow another version.
func (l *Leader) CeilingChanged() { l.versionsDue = true }

func (l *Leader) raise(to version.Number, legacy *record.Legacy) {
	if to > l.speculative.View.Version {
		l.member.Env.Log("raising the Body's version", "version", to)
		l.decide(record.Command{Raise: to, Legacy: legacy}, nil)
	}
}
