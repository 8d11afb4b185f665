package holders

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Sleepers returns the records that flag members as sleepers, or clear them. It follows Review, and the caller reviews again if there are any.
//
// A member is flagged when it says that it is going to sleep, when this leader has missed it for a while, or when it
// has a battery and has never proved itself. Staying in touch for days is that proof, and clears any flag.
// What a member says of itself is recorded apart, since it cannot be asked once it is away.
func (s *Steward) Sleepers(f *Facts) (updates []record.Update) {
	r, missed := review{s, f}, map[view.MemberID]time.Duration{}
	for i := range f.View.Members {
		member := &f.View.Members[i]
		sleeps, host := member.Sleeper, f.hostOf(member)
		switch {
		case member.Remote: // It is the uplink that comes and goes.
		case host == nil && !sleeps:
			since, known := s.missed[member.ID]
			if !known && s.missed == nil { // A new leader goes by the plan.
				since, known = s.Absent(member.ReplicaID)
			}
			if !known {
				since = f.Now
			}
			missed[member.ID], sleeps = since, r.outlasted(since, timing.SleeperAfter)
		case host == nil:
		case host.Hello.Condition.Sleeping:
			sleeps = true
		case sleeps:
			sleeps = !r.passed(host.StaysSince + timing.WakefulAfter)
		default:
			sleeps = host.Hello.Condition.Battery && !member.Wakeful
		}
		update := record.Update{Name: member.Name}
		if sleeps != member.Sleeper {
			update.Sleeper = &sleeps
		}
		if host != nil && !member.Remote {
			said := &host.Hello.Condition
			if dozes := said.Sleeping || said.Battery && !member.Wakeful; dozes != member.Dozes {
				update.Dozes = &dozes
			}
		}
		if update.Sleeper != nil || update.Dozes != nil {
			updates = append(updates, update)
		}
	}
	s.missed = missed
	return updates
}
