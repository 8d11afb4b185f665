package holders

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// AwaitsBlobs reports whether a joint state waits for the new holders' blobs, so that news of those calls for a review.
func (s *Steward) AwaitsBlobs() bool { return s.jointFrom.index != 0 }

// blobsHandedOver reports whether a majority of the new holders has every blob that was saved without
// them. Those that came into use in the joint state needed such a majority anyway.
// One that is missing holds up only a change that deletes a copy.
func (r review) blobsHandedOver(holders view.Holders) bool {
	if r.jointFrom.index == 0 {
		r.jointFrom.height, r.jointFrom.index = r.SavedHeight, r.SavedIndex
	}
	from := r.jointFrom
	done := !r.UsesBlobs || !r.fetchesBesideBlind(holders) && r.majority(view.Holders{Voters: holders.Voters}, func(h msg.Holdings) bool {
		return h.Height >= from.height && (h.LacksSince == 0 || h.LacksSince > from.index || h.Missing.Only && !r.deletesCopy(holders))
	})
	if done {
		r.jointFrom.index = 0
	}
	return done
}

// fetchesBesideBlind reports whether a new holder has said that it lacks segments, which a blind one among the others cannot give.
func (r review) fetchesBesideBlind(holders view.Holders) bool {
	return slices.ContainsFunc(holders.Voters, r.View.Blinded) && slices.ContainsFunc(r.Hosts, func(host Host) bool {
		return host.Holdings.LacksSegments && slices.Contains(holders.Voters, host.Holdings.ReplicaID)
	})
}

// deletesCopy reports whether a change ends the replica of a holder whose blobs may yet be read.
// The owner has given up those of one that is retiring and gone, which may have been stolen.
func (r review) deletesCopy(change view.Holders) bool {
	return slices.ContainsFunc(change.Outgoing, func(replicaID uint64) bool {
		member := r.View.MemberByReplica(replicaID)
		if member == nil || r.View.KeepsCopy(member) || slices.Contains(change.Voters, replicaID) {
			return false
		}
		since, away := r.absent[replicaID]
		return !member.Retiring || !away || r.hostOf(member) != nil || !r.outlasted(since, timing.SwapAfter)
	})
}

// couldHandOver reports whether a change of holders could end, since none can be taken back.
// Before a copy is deleted, one of the new holders must have every blob. A lone heir must have read them, and its state.
func (r review) couldHandOver(change view.Holders) bool {
	view := r.View
	return !r.UsesBlobs && !view.AwaitsHeir() || !r.deletesCopy(change) || slices.ContainsFunc(change.Voters, func(replicaID uint64) bool {
		member := view.MemberByReplica(replicaID)
		if member == nil || r.hostOf(member) == nil || !r.canSave(replicaID) {
			return false
		}
		h := r.hostOf(member).Holdings
		return (h.LacksSince == 0 || h.LacksSince > max(r.mark, r.ready[replicaID].met)) && (h.Height != 0 || !view.AwaitsHeir())
	})
}

// strandsSegments reports whether a change would first seat a blind holder beside one that may lack segments. The two
// could then be the majority that is left, and the blind one supplies none. No new ones are left out while there is a remote holder.
func (r review) strandsSegments(change view.Holders) bool {
	blind := slices.IndexFunc(change.Voters, r.View.Blinded)
	if blind < 0 || !r.UsesBlobs {
		return false
	}
	seated := func(replicaID uint64) bool { return slices.Contains(change.Outgoing, replicaID) }
	return slices.ContainsFunc(change.Voters, func(replicaID uint64) bool {
		member := r.View.MemberByReplica(replicaID)
		if member == nil || member.Blind || seated(replicaID) && seated(change.Voters[blind]) {
			return false
		}
		// Holdings say nothing of a snapshot that is still on its way.
		host, standing := r.hostOf(member), r.ready[replicaID]
		return host == nil || host.Holdings.LacksSegments || standing == nil || !standing.hasLog
	})
}

// provenAlone reports whether a lone holder has read its copy, and mended what blobs it can.
func (r review) provenAlone() bool {
	return r.majority(r.View.Holders, func(h msg.Holdings) bool {
		return h.Height != 0 && (h.LacksSince == 0 || h.LacksSince > max(r.mark, 1) || h.Missing.Only)
	})
}

// LosesLastStandby reports whether a lone holder has standbys in touch, and all of them are to go.
func (s *Steward) LosesLastStandby(view *view.View) (loses bool) {
	if len(view.Holders.Voters) != 1 || len(view.Holders.Outgoing) > 0 {
		return false
	}
	for _, id := range view.Holders.Learners {
		if member := view.MemberByReplica(id); member != nil && s.ready[id] != nil {
			if s.maySeat(member) && s.ready[id].arrived {
				return false
			}
			loses = loses || !s.Wants(member)
		}
	}
	return loses
}
