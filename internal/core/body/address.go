package body

import (
	"github.com/hearthnet/bodyline/internal/core/address"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// addressPart joins a Member to its address.Keeper.
type addressPart struct {
	keeper  *address.Keeper
	members []address.Candidate
	// left is set once the host has begun to stop.
	left bool
	// router is the last that this member has asked to be saved, under the leader of routerTerm.
	router     string
	routerTerm uint64
}

// Address returns the member's part in keeping the Body's address.
func (m *Member) Address() *address.Keeper { return m.address.keeper }

// YieldAddress gives the address up at once if another member can take it, ahead of a stop.
func (m *Member) YieldAddress() {
	m.address.left, m.local.Now = true, m.local.Env.Now()
	m.pollAddress()
}

func (m *Member) pollAddress() {
	k, v := m.address.keeper, m.View()
	if k.Idle(v.Address()) {
		return
	}
	f := address.Facts{
		Round: &m.local.Round, Setting: v.Address(), Home: v.Settings.Home, Self: m.local.Self, Leaving: m.local.Condition.Leaving || m.address.left,
		Members: m.addressCandidates(m.address.members[:0]), Majority: m.local.Active() && m.peers.SoundMajority(v.Holders), Saved: v.Members,
	}
	self := v.Member(f.Self.Member)
	m.address.members, f.Relayed, f.Remote = f.Members, m.local.Condition.Outside, self != nil && self.Remote
	if m.leader != nil {
		f.Leads = m.leader.Term()
	}
	if u := &m.streamClient; u.welcomed {
		// A member that reaches only the leader has a majority through it.
		f.Led, f.Majority = u.leaderStream.Term, f.Majority || m.leader == nil
	}
	wants := k.Poll(&f)
	if wants.Confirm {
		m.gateway.Barrier(func(_ uint64, err *Error) {
			k.Confirmed(err == nil)
			m.local.WakeAt(m.local.Now)
		})
	}
	if a := &m.address; wants.Router != "" && self != nil && f.Led != 0 && (a.router != wants.Router || a.routerTerm != f.Led) {
		a.router, a.routerTerm = wants.Router, f.Led
		m.Submit(record.Command{Update: &record.Update{Name: self.Name, Router: wants.Router}}, func(record.Result, *Error) {})
	}
	if wants.Watch != 0 {
		m.peers.Nudge(m.peers.ByKey(v.Member(wants.Watch).Key))
	}
}

func (m *Member) addressCandidates(list []address.Candidate) []address.Candidate {
	v := m.View()
	for i := range v.Members {
		member := &v.Members[i]
		if member.Remote {
			continue
		}
		c := address.Candidate{Host: m.local.Self, Offer: m.address.keeper.Offer()}
		if p := m.peers.ByKey(member.Key); p != nil && p.Present() {
			c = address.Candidate{Host: view.Host{Member: member.ID, Boot: p.Boot}, Offer: &p.Greeting.Address, Shaky: p.Shakiness(m.local.Now) > 0}
		} else if member.ID != m.local.Self.Member {
			continue
		}
		c.Sleeps = member.Retiring || v.Sleeps(member)
		list = append(list, c)
	}
	return list
}

// AddressStatus is what a member knows of who has the Body's address.
type AddressStatus struct {
	// Appointed is 0 if nobody in touch is, and so is Answers if nobody answers for the name.
	Appointed, Answers view.MemberID
	// Offers has those of the members in touch.
	Offers map[view.MemberID]address.Offer
}

func (m *Member) addressStatus() (s AddressStatus) {
	if m.View().Address() == (view.Address{}) {
		return s
	}
	s.Offers = map[view.MemberID]address.Offer{}
	members := m.addressCandidates(nil)
	for _, c := range members {
		if s.Offers[c.Host.Member] = *c.Offer; c.Host == m.address.keeper.Appointed() {
			s.Appointed, s.Answers = c.Host.Member, address.Answerer(members, c.Host, m.View().Address()).Member
		}
	}
	return s
}
