package report

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// linkMargin counts the holders, up to most, that can be lost before the rest cannot find a majority among
// themselves. If that is none, it says whose loss would part them.
func linkMargin(s body.Status, most int) (survives int, advice string) {
	var up, holders []*view.Member
	for _, id := range s.Up {
		m := s.View.Member(id)
		if up = append(up, m); s.View.Holders.Votes(m.ReplicaID) && !slices.Contains(s.Unfit, id) {
			holders = append(holders, m)
		}
	}
	for ; survives < most; survives++ {
		if lost := parting(s, up, holders, survives+1); lost != nil && survives == 0 {
			return 0, hubAdvice(holders, lost[0])
		} else if lost != nil {
			break
		}
	}
	return survives, ""
}

// parting returns n of the candidates without which no majority meets, or nil.
func parting(s body.Status, up, candidates []*view.Member, n int) []*view.Member {
	for i, m := range candidates {
		left := slices.DeleteFunc(slices.Clone(up), func(other *view.Member) bool { return other == m })
		if n == 1 && !majorityMeets(s, left) {
			return []*view.Member{m}
		} else if n > 1 {
			if more := parting(s, left, candidates[i+1:], n-1); more != nil {
				return append(more, m)
			}
		}
	}
	return nil
}

// majorityMeets reports whether one of these members holds, and reaches a majority directly or through another of them.
func majorityMeets(s body.Status, up []*view.Member) bool {
	return slices.ContainsFunc(up, func(leader *view.Member) bool {
		return s.View.Holders.Votes(leader.ReplicaID) && s.View.Holders.Majority(func(replicaID uint64) bool {
			holder := s.View.MemberByReplica(replicaID)
			return slices.Contains(up, holder) && !slices.Contains(s.Unfit, holder.ID) && s.Reaches.Meet(leader, holder, up)
		})
	})
}

func hubAdvice(holders []*view.Member, hub *view.Member) string {
	var others []string
	dialable := false
	for _, m := range holders {
		if m != hub {
			others, dialable = append(others, m.Name), dialable || len(m.Addrs) > 0
		}
	}
	if !dialable {
		return "only one holder can be dialled; let another listen, or offer storage on a member that does in its place"
	}
	return fmt.Sprintf("%s meet only through %s; see `bodyline status` on each, mend the network between them, or give one an address that the others reach with --advertise",
		english.WordSeries(others, "and"), hub.Name)
}
