package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// diskRisk says what a dead disk would cost a Body that its owner holds to one seat, or that is down to one beside a remote holder. It is otherwise empty.
func diskRisk(s body.Status) string {
	v := s.View
	holders := v.Roster().Holders
	why := ", as you chose"
	switch {
	case len(holders) != 1 || !v.KeepsOneSeat() && (v.BlindHolder() == nil || v.Outlined):
		return ""
	case !v.KeepsOneSeat():
		why = " until three members can hold"
	}
	return fmt.Sprintf("%s holds alone%s; if its disk dies or is restored from an image, %s", holders[0].Name, why, otherCopy(s))
}

const recoverOn = "`bodyline recover` on %s founds a new Body, "

// copyWithoutLeader speaks only of this member's own copy. None but a leader knows what another lacks, and this one's view may be a night old.
func copyWithoutLeader(s body.Status) string {
	self := s.View.Member(s.Self.Member)
	if self == nil || s.CopyTime.IsZero() || s.View.Holders.Votes(self.ReplicaID) {
		return fmt.Sprintf(recoverOn+"without all that it has missed; `bodyline status` there says where its copy ends", "a standby")
	}
	return fmt.Sprintf(recoverOn+"without all that it has missed; its last record is from %s", self.Name, s.CopyTime.UTC().Format("2006-01-02 15:04:05 MST"))
}

// otherCopy describes a recovery from the newest copy that a standby has.
func otherCopy(s body.Status) string {
	v := s.View
	if !s.Majority && len(v.Holders.Learners) > 0 {
		return copyWithoutLeader(s)
	}
	var newest *view.Member
	for _, replicaID := range v.Holders.Learners {
		m := v.MemberByReplica(replicaID)
		switch {
		case m == nil:
		case slices.Contains(s.Up, m.ID) && !slices.Contains(s.Unfit, m.ID) && m.Remote:
			return fmt.Sprintf("`bodyline recover` of the copy on %s founds a new Body, without what the uplink had yet to carry", m.Name)
		case slices.Contains(s.Up, m.ID) && !slices.Contains(s.Unfit, m.ID):
			return fmt.Sprintf(recoverOn+"without the last moments; its copy is current while it is awake", m.Name)
		case newest == nil || v.Plan.AwaySince[replicaID] > v.Plan.AwaySince[newest.ReplicaID]:
			newest = m
		}
	}
	if newest == nil {
		return "all since the last backup is lost, since no other member keeps a copy"
	}
	since, dated := v.Plan.AwaySince[newest.ReplicaID]
	if !dated {
		return fmt.Sprintf(recoverOn+"without all that it has missed; its copy is behind", newest.Name)
	}
	age := max(0, s.Time.Sub(time.Unix(0, since))).Truncate(time.Second)
	return fmt.Sprintf(recoverOn+"without all since it was last awake; its copy is at least %v old", newest.Name, age)
}
