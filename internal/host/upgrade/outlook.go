package upgrade

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Outlook is how a Body looks from this host.
type Outlook struct {
	Up       []view.MemberID   `json:"up"`
	Troubles []api.TroubleKind `json:"troubles,omitempty"`
}

// sight is all that an upgrade needs to know of one Body.
type sight struct {
	body.Status
	troubles []api.TroubleKind
	// program may be nil.
	program *body.Program
}

func tag(id ident.Body) string {
	sum := sha256.Sum256(append([]byte("bodyline upgrade\n"), id[:]...))
	return hex.EncodeToString(sum[:8])
}

// takesPart is false for a member that was removed, has forked or is too old, whose restart cannot matter.
func (s sight) takesPart() bool { return !s.Removed && !s.Forked && s.Needs == 0 }

func (s sight) fit(id view.MemberID) bool {
	return slices.Contains(s.Up, id) && !slices.Contains(s.Unfit, id)
}

func (s sight) rejoined() bool { return s.Majority && s.fit(s.Self.Member) }

// hindrance says why the Body cannot spare this host now. An obstacle passes by itself, and a pause is for the
// operator to accept. No reason names the Body, since the caller may own only another.
//
// A holder goes if the others that are fit make a majority. Where they never could, as with one holder or two,
// it goes if all are fit, and the Body pauses for the restart.
func (s sight) hindrance(goingBack bool) (obstacle, pause string) {
	holders, self := s.View.Needed(), s.View.Member(s.Self.Member)
	if !s.takesPart() || self == nil || !holders.Votes(self.ReplicaID) || goingBack && !s.Majority {
		return "", ""
	}
	fit, catchingUp, leaving := map[uint64]bool{}, false, false
	for _, m := range s.View.Members {
		if holders.Votes(m.ReplicaID) && m.ID != self.ID {
			fit[m.ReplicaID] = s.fit(m.ID) && !s.View.Restarts(&m)
			leaving = leaving || s.fit(m.ID) && s.View.Restarts(&m)
			catchingUp = catchingUp || slices.Contains(s.Unfit, m.ID)
		}
	}
	othersFit := func(replicaID uint64) bool { return fit[replicaID] }
	others := func(replicaID uint64) bool { return replicaID != self.ReplicaID }
	switch {
	case !s.Majority: // The host may be a keeper, whose memory another needs.
		return "", "one of its Bodies has no majority"
	case holders.Majority(othersFit) && !s.meetWithoutSelf(fit):
		return "", "the other holders of one of its Bodies reach each other only through it"
	case holders.Majority(othersFit):
		return "", ""
	case leaving:
		return "another holder of one of its Bodies is restarting", ""
	case catchingUp || len(holders.Outgoing) > 0:
		return "a holder of one of its Bodies is catching up", ""
	case !holders.Majority(others):
		return "", ""
	}
	return "", "one of its Bodies would have no majority without it"
}

// meetWithoutSelf reports whether one of the fit holders would still reach a majority of them.
func (s sight) meetWithoutSelf(fit map[uint64]bool) bool {
	var rest []*view.Member
	for _, id := range s.Up {
		if id != s.Self.Member {
			rest = append(rest, s.View.Member(id))
		}
	}
	return slices.ContainsFunc(rest, func(leader *view.Member) bool {
		return fit[leader.ReplicaID] && s.View.Needed().Majority(func(replicaID uint64) bool {
			return fit[replicaID] && s.Reaches.Meet(leader, s.View.MemberByReplica(replicaID), rest)
		})
	})
}

// deserted reports whether a member has left since before, which may explain any trouble.
func (s sight) deserted(before Outlook) bool {
	return s.Removed || slices.ContainsFunc(before.Up, func(id view.MemberID) bool { return !slices.Contains(s.Up, id) })
}

// trouble says what lasting condition has come about since before. Events are for a tally to judge,
// and a remote holder falls behind whenever the home is busier than its uplink. A value may begin to wait for a member that was away all along.
func (s sight) trouble(before Outlook) string {
	if s.deserted(before) {
		return ""
	}
	if !s.Majority {
		return "one of its Bodies has lost its majority"
	}
	someAway := len(s.Up) < len(s.View.Members)
	for _, kind := range s.troubles {
		excused := isEvent(kind) || kind == record.Behind || kind == record.Waiting && someAway
		if !excused && !slices.Contains(before.Troubles, kind) {
			return "one of its Bodies has the trouble `" + string(kind) + "`"
		}
	}
	return ""
}
