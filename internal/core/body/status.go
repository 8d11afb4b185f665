package body

import (
	"fmt"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/rollout"
	"github.com/hearthnet/bodyline/internal/core/screen"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Status is what one member knows at one moment.
type Status struct {
	View *view.View
	Self view.Host
	// Time is the Body's, and CopyTime that of the last record in this member's own copy, if it has one.
	Time, CopyTime time.Time
	// Majority is set if this member is in touch with a leader that can save. Otherwise Reason says why not.
	Majority bool
	Reason   string
	// Troubles lists what needs the owner's attention, apart from what the other fields say.
	Troubles record.Troubles
	// Screens is what the leader has last said of those.
	Screens screen.Roster
	// Leader is 0 if none is in reach.
	Leader view.MemberID
	// Up lists this member and those that it hears from.
	Up []view.MemberID
	// Unfit lists those of Up whose replica could not stand in for another just now: the replica is
	// untrusted, stalled, or still catching up.
	Unfit []view.MemberID
	// Rollout says how far an upgrade has come. Needs is the Body's version if that is too new for this member, and otherwise 0.
	Rollout rollout.Progress
	Needs   version.Number
	// Via names the member that passes messages on, for those of Up that are out of direct reach.
	Via map[view.MemberID]string
	// Reaches has what those of Up say of their own sessions.
	Reaches peers.Links
	// Disks says what is wrong with the disks of those of Up.
	Disks map[view.MemberID]msg.Disk
	// LogEnds says, by name, how far the copies in reach go, while they are no majority.
	LogEnds map[string]replica.Position
	// Disk says why this member's replica is not in use, or is empty. If Vouchable, Vouch restores it,
	// or ends the wait that Reason tells of.
	Disk      string
	Vouchable bool
	// Waits is set if rebooted holders are all that keeps the Body from a majority. To vouch then takes the owner's word that the SilentKeepers are off.
	Waits         bool
	SilentKeepers []string
	// Stationary is set if this host has no battery, and so cannot have been carried out of the home.
	Stationary bool
	// Noticed is the highest Condition.Noticed of the others in Up.
	Noticed uint64
	// Rebooted is set until other holders have shown that the replica is not an old image.
	Rebooted bool
	// Copied counts the bytes received so far of a copy of the state, whose size is about CopyTotal.
	Copied, CopyTotal int64
	// LacksBytes is the size of the blobs in use and the segments that this member should hold, and has yet to fetch.
	LacksBytes int64
	// Running is the plan whose components run here, or nil.
	Running *view.Plan
	// Idle is set if this member neither leads nor runs anything, so that it can stop unnoticed.
	Idle bool
	// Removed and Forked are final: the member was removed, or met another history of its Body.
	Removed, Forked bool
	// Strays has, by name, the members that have stopped because they ran alone from an old disk image. It may have this one.
	Strays map[string]msg.Stray
	// Dispute is what the remote holder claims against the home, which therefore does without it.
	Dispute string
	// Split says that the holders' states differ, and that only the owner can choose among them.
	Split bool
	// Address is zero if the Body has none.
	Address AddressStatus
}

// Status reports what this member knows now.
func (m *Member) Status() Status {
	v := m.View()
	s := Status{View: v, Self: m.local.Self, Removed: m.local.Removed, Forked: m.local.Forked, Disk: m.config.NoStorage, Stationary: !m.local.Condition.Battery}
	s.Time, s.Screens = m.Time(), m.gateway.Roster()
	if saved := m.local.Saved(); saved != nil {
		s.CopyTime = time.Unix(0, saved.Time)
	}
	s.Disks, s.Via = map[view.MemberID]msg.Disk{}, map[view.MemberID]string{}
	s.Rollout, s.Needs = rollout.Assess(v, m.peers.Newest), m.local.Needs
	s.Reaches, s.Strays, s.Address = m.peers.Links(v), m.strays(), m.addressStatus()
	for _, member := range v.Members {
		p := m.peers.ByKey(member.Key)
		if p != nil && p.Blind {
			s.Dispute = p.Dispute
		}
		if member.ID == m.local.Self.Member || p != nil && p.Present() {
			if s.Up = append(s.Up, member.ID); p != nil {
				s.Noticed = max(s.Noticed, p.Greeting.Noticed)
			}
			if via, tunnelled := m.router.Via(member.Key); tunnelled && v.MemberByKey(via) != nil {
				s.Via[member.ID] = v.MemberByKey(via).Name
			}
			if disk := m.diskOf(p); disk != "" {
				s.Disks[member.ID] = disk
			} else if m.leaderSays().TooSmall.Has(uint64(member.ID)) {
				s.Disks[member.ID] = msg.DiskTooSmall
			}
			if member.ReplicaID != 0 && !m.fit(p, member.ReplicaID) {
				s.Unfit = append(s.Unfit, member.ID)
			}
		}
	}
	if s.Leader, s.Reason = m.Service(); s.Leader == 0 {
		_, s.Split = m.arbiter.Stopped()
	}
	s.Majority, s.Troubles = s.Reason == "", m.troubles()
	// What is left of a replica that was handed back is of no concern, whatever has happened to it.
	if r, self := m.local.Replica, v.Member(s.Self.Member); r != nil && (self == nil || v.KeepsCopy(self) || !v.Retired(r.ReplicaID())) {
		s.Copied, s.CopyTotal = r.Copying()
		s.LacksBytes = m.custody.Lacking()
		s.Disk, s.Vouchable = m.diskTrouble(), r.Touched()
	}
	s.Running, s.LogEnds = m.worker.Running(), m.logEnds()
	s.Rebooted = m.local.Replica != nil && m.local.Replica.Rebooted()
	if s.Waits = s.Leader == 0 && m.waiting() != ""; s.Waits {
		s.SilentKeepers = m.check.SilentKeepers()
	}
	s.Vouchable = s.Vouchable || s.Waits || s.Leader == 0 && m.arbiter.Waiting()
	// Without a majority there is nobody to hand anything to.
	s.Idle = !v.Plan.Employs(m.local.Self) && m.leader == nil && s.Leader != 0 || !m.local.Active() || !m.peers.SoundMajority(v.Holders) || len(s.Up) == 1
	return s
}

// Led reports whether this member is in touch with a leader, and so hears all the news.
func (m *Member) Led() bool { return m.streamClient.leaderStream != nil }

// leaderSays returns the leader's presence, or this member's own if it knows of none.
func (m *Member) leaderSays() *msg.Presence {
	if leader := m.peers.Leading(); m.leader == nil && leader != nil {
		return &leader.Greeting.Presence
	}
	return &m.announced
}

// fit reports whether a peer, or this member if that is nil, holds the Body's data in a replica.
func (m *Member) fit(p *peers.Peer, replicaID uint64) bool {
	if m.leaderSays().Unfit.Has(replicaID) {
		return false
	}
	if p == nil {
		return m.announced.ReplicaID == replicaID && m.announced.Ready && !m.announced.Installing
	}
	return p.ReplicaID == replicaID && p.Greeting.Ready && !p.Greeting.Installing
}

// disk is what this member announces of its disk.
func (m *Member) disk() msg.Disk {
	switch r, full := m.local.Replica, m.local.Condition.Full; {
	case r == nil && full:
		return msg.DiskFull
	case r == nil && m.config.NoStorage != "":
		return msg.DiskBroken
	case m.arbiter.Dissent().Index != 0:
		return msg.DiskDiffers
	case r != nil && r.OverShare():
		return msg.DiskTooSmall
	case full || r != nil && r.LacksRoom():
		return msg.DiskNearlyFull
	case r != nil && m.local.Stalled():
		return msg.DiskStalled
	case r != nil && m.local.Clogged():
		return msg.DiskClogged
	}
	return ""
}

// diskOf is what a peer, or this member if that is nil, says of its disk.
func (m *Member) diskOf(p *peers.Peer) msg.Disk {
	if p == nil {
		return m.disk()
	}
	return p.Greeting.Disk
}

const isACopy = "its data was copied, or moved from other hardware, and a copy never votes in its original's place; " +
	"a majority of the other holders refills it, and without one, start the original instead, or found a new Body with `bodyline recover --keep-devices`"

func (m *Member) diskTrouble() string {
	switch standing := m.local.Replica.Standing(); {
	case m.local.Replica.Touched():
		return "its files were written over, or given a new owner, mode or link after a crash, so they may be old; they will be replaced, or if nothing was restored, `bodyline vouch` on this host puts them back in use"
	case standing == replica.Copied:
		return isACopy
	case standing == replica.Damaged:
		return "its copy of the Body is damaged; it will be replaced"
	case standing == replica.Overruled:
		return "its state was not that of the other holders; it has been set aside, and will be replaced"
	case standing == replica.Readable:
		return "its readable copy is being replaced by one that it cannot read"
	case standing == replica.Behind:
		return "its data is older than what it had saved before; it will be replaced"
	case m.arbiter.Dissent().Index != 0:
		return fmt.Sprintf("its state differs from the leader's (%s); it will be replaced once the others are known to be right", m.arbiter.Dissent().Reason)
	case m.local.Replica.Stalled(m.local.Env.Now()) >= timing.StallTime:
		return "its disk has stalled"
	}
	return ""
}

// whyNoLeader explains why this member has no leader stream.
func (m *Member) whyNoLeader() string {
	view := m.View()
	differ, _ := m.arbiter.Stopped()
	switch {
	case m.local.Removed:
		return "this member was removed from the Body"
	case m.local.Needs != 0:
		return version.TooNew{Needed: m.local.Needs, Newest: m.local.Tuning.Newest}.Error()
	case m.local.Stray.Strayed:
		return "this host's history comes from an old disk image, so it has stopped and keeps its data as it was"
	case m.local.Forked:
		return "this Body has two histories, so this host has stopped and keeps its data as it was"
	case differ != "":
		return differ
	case m.waiting() != "":
		return m.waiting() + "; if no disk in reach was restored or cloned, `bodyline vouch` on any of these hosts goes on without waiting"
	case m.leader != nil && m.local.Replica.LacksSegments():
		return "catching up: this host lacks values that waited while it was away, and is passing its log to one that has them"
	case m.leader != nil || m.peers.Leading() != nil:
		return "catching up: a new leader is waiting for a majority to save its first entry"
	}
	missing := m.missingHolders()
	if !m.peers.SoundMajority(view.Needed()) {
		return "no majority of holders is reachable: " + strings.Join(missing, ", ")
	}
	if m.local.Replica != nil && m.local.Replica.LacksSegments() && !m.local.MayPassOn() {
		missing = append(missing, "this host can lead once it has fetched the values that waited while it was away")
	}
	return strings.Join(append([]string{"no leader is in reach yet"}, missing...), "; ")
}

// waiting says whom the Body waits for, if that is all that keeps it from a majority.
func (m *Member) waiting() string {
	if !m.local.Active() || !m.peers.SoundMajority(m.View().Needed()) {
		return ""
	}
	return m.check.Waiting()
}

// missingHolders says what is wrong with each holder that cannot vote.
func (m *Member) missingHolders() (missing []string) {
	view := m.View()
	for _, holder := range view.Roster().All() {
		replicaID, member := holder.ReplicaID, view.MemberByReplica(holder.ReplicaID)
		if member == nil {
			missing = append(missing, holder.Name+" has lost its data")
			continue
		}
		var trouble string
		switch p := m.peers.ByKey(member.Key); {
		case (member.ID == m.local.Self.Member || p != nil) && (m.diskOf(p) == msg.DiskFull || m.diskOf(p) == msg.DiskBroken):
			trouble = "has a disk that is " + string(m.diskOf(p))
		case member.ID == m.local.Self.Member && (m.local.Replica == nil || m.local.Replica.ReplicaID() != replicaID):
			trouble = "has lost its data"
		case member.ID == m.local.Self.Member && m.diskTrouble() != "":
			trouble = "cannot vote: " + m.diskTrouble()
		case member.ID == m.local.Self.Member:
		case p != nil && p.Greeted && p.Greeting.Versions.Newest < view.Version:
			trouble = fmt.Sprintf("needs a release of Bodyline with version %d", view.Version)
		case m.check.Strays[member.Key].Strayed:
			trouble = "has stopped as an old disk image"
		case p == nil || !p.Present():
			trouble = "is out of reach"
		case p.ReplicaID != replicaID:
			trouble = "has no data that can be trusted"
		case p.Greeting.Started && !p.Greeting.Ready:
			trouble = "has a stalled disk"
		}
		if trouble != "" {
			missing = append(missing, fmt.Sprintf("%s %s", member.Name, trouble))
		}
	}
	return missing
}

// Service returns the Leader and Reason of Status, which costs far more.
func (m *Member) Service() (leader view.MemberID, reason string) {
	if to := m.streamClient.leaderStream; to != nil && m.streamClient.welcomed {
		if member := m.View().MemberByKey(to.Peer.Key); member != nil {
			return member.ID, m.streamClient.health
		}
	}
	return 0, m.whyNoLeader()
}
