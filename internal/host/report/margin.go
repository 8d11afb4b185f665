package report

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// headcount sorts one set of holders by what can be expected of them.
type headcount struct {
	// spare is how many sound holders there are beyond a majority, and voting the same for all that can vote.
	spare, voting            int
	away, full, small, unfit []string
	// broken are those of the unfit whose stores do not open.
	broken []string
}

func count(s body.Status, holders []view.Holder) headcount {
	t := headcount{spare: -(len(holders)/2 + 1)}
	t.voting = t.spare
	for _, h := range holders {
		switch member, disk := s.View.MemberByReplica(h.ReplicaID), s.Disks[h.Member]; {
		case member == nil:
			t.unfit = append(t.unfit, h.Name)
		case !slices.Contains(s.Up, member.ID):
			t.away = append(t.away, h.Name)
		case disk == msg.DiskFull:
			t.full = append(t.full, h.Name)
		case disk == msg.DiskNearlyFull:
			t.full, t.voting = append(t.full, h.Name), t.voting+1
		case disk == msg.DiskTooSmall:
			t.small, t.voting = append(t.small, h.Name), t.voting+1
		case slices.Contains(s.Unfit, member.ID):
			if t.unfit = append(t.unfit, h.Name); disk == msg.DiskBroken {
				t.broken = append(t.broken, h.Name)
			}
		default:
			t.spare, t.voting = t.spare+1, t.voting+1
		}
	}
	return t
}

// margin counts the holders that can yet be lost, and says how to get one if there is none.
func margin(s body.Status) (survives int, advice string) {
	roster := s.View.Roster()
	t := count(s, roster.Holders)
	if outgoing := count(s, roster.Outgoing); len(roster.Outgoing) > 0 && outgoing.spare < t.spare {
		t = outgoing
	}
	switch {
	case s.Removed:
		return 0, ""
	case s.Needs != 0:
		return 0, installAdvice(s.Needs, "this host")
	case s.Forked && s.Strays[s.View.NameOf(s.Self.Member)].Strayed:
		return 0, salvageStray(s.View, s.View.NameOf(s.Self.Member))
	case len(roster.Holders) == 1 && s.Strays[roster.Holders[0].Name].Strayed:
		return 0, salvageStray(s.View, roster.Holders[0].Name)
	case s.Forked:
		return 0, "choose the history to keep; stop a holder that has it, run `bodyline recover` there, and join the others from new folders"
	case s.Split:
		return 0, "choose the state to keep; stop a holder that has it, run `bodyline recover` there, and join the others from new folders"
	case t.spare > 0:
		return linkMargin(s, t.spare)
	case len(t.full) > 0 && (t.voting+len(t.full) >= 0 || len(t.away) == 0):
		return 0, "free some space on the disk of " + english.WordSeries(t.full, "and") + ", or some inodes if `df -i` shows few"
	case len(t.small) > 0 && t.voting >= 0:
		return 0, MakeRoom(t.small)
	case s.Vouchable && s.Disk == "" && len(t.away) > 0:
		return 0, fmt.Sprintf("bring back %s, or run `bodyline vouch` if no disk was restored or cloned", english.WordSeries(t.away, "or"))
	case s.Vouchable && s.Disk == "" && len(roster.Holders) == 1 && len(s.View.Holders.Learners) > 0:
		return 0, "get the standby running, or run `bodyline vouch` if no disk was restored or cloned"
	case s.Vouchable && s.Disk == "" && len(t.unfit) > 0 && (s.Waits || !s.View.HasFormat3Rules()):
		return 0, fmt.Sprintf("see `bodyline status` on %s, or run `bodyline vouch` here to go on without the data there", english.WordSeries(t.unfit, "and"))
	case s.Vouchable && s.Disk == "" && len(t.broken) > 0:
		return 0, fmt.Sprintf("mend the disk of %s, or run `bodyline vouch` if no disk was restored or cloned", english.WordSeries(t.broken, "or"))
	case t.voting < 0 && len(t.unfit) > 0 && len(t.away) == 0 && !s.Majority:
		return 0, fmt.Sprintf("see `bodyline status` on %s; if the data there is old or lost, no majority is left to refill it, "+
			"and `bodyline recover` founds a new Body from a sound holder", english.WordSeries(t.unfit, "and"))
	case len(t.unfit) > 0 && (len(t.away) == 0 || s.Majority):
		return 0, fmt.Sprintf("wait until the state is whole and working on %s; `bodyline status` there says more", english.WordSeries(t.unfit, "and"))
	case t.voting < 0 && len(t.away) > 0:
		return 0, fmt.Sprintf("bring back %s; if one has a new address, say so with `bodyline locate`; "+
			"if the Body replaced them while this host was away, join it again; if they are gone for good, `bodyline recover` founds a new Body from a survivor", someOf(t.away, -t.voting))
	case len(t.away) > 0 && MissesValue(s):
		return 0, fmt.Sprintf("bring back %s, which may have a large value that is missing; "+
			"for a holder that is gone for good, add a member and run `bodyline remove`", english.WordSeries(t.away, "or"))
	case len(t.away) > 0:
		return 0, fmt.Sprintf("bring back %s, or add a member", english.WordSeries(t.away, "or"))
	}
	return 0, moreHolders(s)
}

// MissesValue reports whether no host in reach has a sound copy of some large value.
func MissesValue(s body.Status) bool {
	return slices.ContainsFunc(s.Troubles, func(t record.Trouble) bool { return t.Kind == record.Missing })
}

// MakeRoom advises on the members whose disks are too small to hold the Body.
func MakeRoom(names []string) string {
	return "make room for the Body on " + english.WordSeries(names, "or") + ", with `bodyline allow disk` or by freeing space, or add a member"
}

// someOf says that n of the names are needed.
func someOf(names []string, n int) string {
	switch {
	case n >= len(names):
		return english.WordSeries(names, "and")
	case n == 1:
		return english.WordSeries(names, "or")
	}
	return fmt.Sprintf("%d of %s", n, english.WordSeries(names, "and"))
}

// moreHolders says why a Body whose holders are all well has fewer than three.
func moreHolders(s body.Status) string {
	if s.View.KeepsOneSeat() {
		return "add " + english.Plural(3-s.View.StayOn(), "member that stays on", "members that stay on") + ", or run `bodyline set holders three`"
	}
	var declining, away, small, ailing, barred []string
	for _, m := range s.View.Members {
		switch {
		case m.Retiring:
		case m.Declines:
			declining = append(declining, m.Name)
		case s.View.Barred(&m):
			barred = append(barred, m.Name)
		case !slices.Contains(s.Up, m.ID):
			away = append(away, m.Name)
		case s.Disks[m.ID] == msg.DiskTooSmall:
			small = append(small, m.Name)
		case s.Disks[m.ID] != "":
			ailing = append(ailing, m.Name)
		}
	}
	missing := 3 - s.View.Eligible()
	add := "add " + english.Plural(missing, "more member", "")
	switch short := missing + len(away) + len(small) + len(ailing) + len(barred); {
	case missing > 0 && len(declining) >= missing:
		return fmt.Sprintf("%s declined to hold; %s, or run %s with --hold, and offer storage there if it has other Bodies", english.WordSeries(declining, "and"), add, someOf(declining, missing))
	case missing > 0:
		return add
	case short > 0 && len(barred) > 0:
		return "keep or remove " + english.WordSeries(barred, "and")
	case short > 0 && len(away) > 0:
		return "bring back " + someOf(away, short)
	case short > 0 && len(small) > 0:
		return MakeRoom(small)
	case short > 0:
		return "mend the disk of " + someOf(ailing, short)
	}
	return "wait for more members to catch up and become holders"
}

// settled reports whether the plan covers every member that is up, and no change of holders is due.
// With idleAside, it may be wrong about the members that it gives no work.
func settled(s body.Status, idleAside bool) bool {
	v := s.View
	if !s.Majority || v.Plan.Leader != s.Leader || v.Plan.Program != v.Program || len(v.Needed().Outgoing) > 0 {
		return false
	}
	var able, storers, standIns, wakeful, sleepers, remotes int
	for _, m := range v.Members {
		up, votes := slices.Contains(s.Up, m.ID), v.Holders.Votes(m.ReplicaID)
		planned := slices.ContainsFunc(v.Plan.Hosts, func(h view.Host) bool {
			return h.Member == m.ID && (m.ID != s.Self.Member || h == s.Self)
		})
		sound, stores := up && m.MayHold() && s.Disks[m.ID] == "" && (votes || !v.Barred(&m)), v.KeepsCopy(&m)
		copies := stores || v.KeepsRemoteCopy(&m)
		aside := m.Remote || idleAside && !slices.ContainsFunc(v.Plan.Hosts, func(h view.Host) bool { return h.Member == m.ID && v.Plan.Employs(h) })
		if up != planned && !aside || m.Retiring || sound && copies && m.ReplicaID == 0 || votes && slices.Contains(s.Unfit, m.ID) || m.ReplicaID != 0 && !votes && !copies {
			return false
		}
		if sound {
			able++
		}
		switch sleeps := v.Sleeps(&m); {
		case sound && stores && !sleeps:
			storers++
		case votes && (!stores || sleeps):
			standIns++
		}
		if sound && !v.Sleeps(&m) && !v.Barred(&m) {
			wakeful++
		} else if votes && v.Sleeps(&m) {
			sleepers++
		}
		if votes && m.Remote {
			remotes++
		}
	}
	// Holders come in ones, threes and fives, and members that offer storage go first, but sleepers last.
	voters := v.Holders.Voters
	if v.KeepsOneSeat() {
		return len(voters) == 1 && v.MemberByReplica(voters[0]) != nil && (sleepers == 0 || wakeful == 0)
	}
	if len(voters) == 1 && v.Storers() == 0 { // A sleeper keeps a sole seat from members without storage.
		sleepers = 0
	}
	lost := slices.ContainsFunc(voters, func(replicaID uint64) bool { return v.MemberByReplica(replicaID) == nil })
	return !lost && len(voters) >= max(min((storers-1)|1, 5), min((able-1)|1, 3)) && standIns <= max(0, len(voters)-storers) &&
		sleepers <= max(0, len(voters)-wakeful) && (remotes == 0 || wakeful <= len(voters)) && (len(voters) == 1 || v.Eligible() >= 3)
}
