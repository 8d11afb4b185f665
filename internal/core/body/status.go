package body

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

const (
	// doubtBytes bounds the values in one report.
	doubtBytes = 4 << 20
	// historyBytes keeps a history of large plans within one message.
	historyBytes = 8 << 20
)

// Status reports what this member knows now.
func (m *Member) Status() Status {
	view := m.View()
	s := Status{View: view, Self: m.self, Removed: m.removed, Forked: m.forked, Disk: m.config.NoStorage}
	for _, member := range view.Members {
		p := m.peer(member.Key)
		if member.ID == m.self.Member || p != nil && p.present() {
			s.Up = append(s.Up, member.ID)
			if member.Seat != 0 && !m.fit(p, member.Seat) {
				s.Unfit = append(s.Unfit, member.ID)
			}
		}
		if line := m.uplink.line; line != nil && line.peer.key == member.Key && m.uplink.welcomed {
			s.Leader = member.ID
		}
	}
	if s.Reason = m.uplink.health; s.Leader == 0 {
		s.Reason = m.whyNoLeader()
	}
	s.Majority, s.Paused = s.Reason == "", m.uplink.paused
	if r := m.replica; r != nil {
		s.Copied, s.CopyTotal = r.Copying()
		s.Disk, s.Vouchable = m.diskTrouble(), r.Standing() == replica.Copied
	}
	// Without a majority there is nobody to hand anything to.
	s.Idle = !view.Plan.Employs(m.self) && m.leader == nil && s.Leader != 0 || !m.active() || !m.seated(view.Holders) || len(s.Up) == 1
	return s
}

// fit reports whether a peer, or this member if that is nil, holds the Body's data in a seat.
func (m *Member) fit(p *peer, seat uint64) bool {
	if p == nil {
		return m.announced.Seat == seat && m.announced.Ready && !m.announced.Filling
	}
	return p.seat == seat && p.greeting.Ready && !p.greeting.Filling
}

func (m *Member) diskTrouble() string {
	switch standing := m.replica.Standing(); {
	case standing == replica.Copied:
		return "its data was copied or moved, so it may be old; it will be replaced, or if it was only moved you can vouch for it"
	case standing == replica.Behind:
		return "its data is older than what it had saved before; it will be replaced"
	case m.replica.Stalled(m.env.Now()) >= stallTime:
		return "its disk has stalled"
	}
	return ""
}

// whyNoLeader explains why this member has no line.
func (m *Member) whyNoLeader() string {
	view := m.View()
	switch {
	case m.removed:
		return "this member was removed from the Body"
	case m.forked:
		return "this Body has two histories, so this host has stopped and keeps its data as it was"
	case m.leader != nil || m.leadingPeer() != nil:
		return "catching up: a new leader is waiting for a majority to save its first entry"
	}
	missing := m.missingHolders()
	switch {
	case !m.seated(view.Needed()):
		return "no majority of holders is reachable: " + strings.Join(missing, ", ")
	case m.replica != nil && m.replica.Seat() != 0 && m.replica.Standing() == replica.Sound && !m.replica.Started():
		return "waiting for other members to confirm that this host's data is current"
	}
	return strings.Join(append([]string{"no leader is in reach yet"}, missing...), "; ")
}

// missingHolders says what is wrong with each holder that cannot vote.
func (m *Member) missingHolders() (missing []string) {
	view := m.View()
	seats := slices.Concat(view.Holders.Voters, view.Needed().Outgoing)
	slices.Sort(seats)
	for _, seat := range slices.Compact(seats) {
		member := view.MemberBySeat(seat)
		if member == nil {
			missing = append(missing, "a holder's disk was retired")
			continue
		}
		var trouble string
		switch p := m.peer(member.Key); {
		case member.ID == m.self.Member && (m.replica == nil || m.replica.Seat() != seat):
			trouble = "has lost its data"
		case member.ID == m.self.Member && m.diskTrouble() != "":
			trouble = "cannot vote: " + m.diskTrouble()
		case member.ID == m.self.Member:
		case p == nil || !p.present():
			trouble = "is out of reach"
		case p.seat != seat:
			trouble = "has no data that can be trusted"
		case p.greeting.Started && !p.greeting.Ready:
			trouble = "has a stalled disk"
		}
		if trouble != "" {
			missing = append(missing, fmt.Sprintf("%s %s", member.Name, trouble))
		}
	}
	return missing
}

// answer reports on this member's own ledger.
func (m *Member) answer(question Question) reply {
	saved, answer := m.saved(), &Answer{}
	if question.History {
		answer.History = ledger.Newest(saved.History(), historyBytes)
	}
	if question.Losses {
		answer.Losses, answer.Doubts = slices.Clone(saved.Losses), saved.DoubtsWithValues(doubtBytes)
	}
	if question.Traffic {
		answer.Traffic, answer.StoredBytes = saved.Traffic(), saved.StoredBytes()
	}
	var err error
	if question.Preview != nil {
		if answer.Changes, err = saved.Preview(question.Preview); err != nil {
			return reply{Err: &Error{Code: Rejected, Reason: err.Error()}}
		}
	}
	if err = saved.Err(); err != nil {
		return reply{Err: &Error{Code: Unavailable, Reason: err.Error()}}
	}
	return reply{Answer: answer}
}
