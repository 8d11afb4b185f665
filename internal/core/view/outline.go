package view

import (
	"fmt"
	"slices"
	"strings"
)

// Outline returns all that a blind holder may read of the view, which is what it needs to find the members, to answer their roll calls,
// and to tell its operator whether the holders are as they should be.
// It lists what is kept, so a new field is hidden until somebody adds it here.
func (v *View) Outline() *View {
	if v.Outlined {
		return v
	}
	s, plan := &v.Settings, &v.Plan
	outline := &View{
		Outlined: true, Body: v.Body, Ancestor: v.Ancestor, Forebears: v.Forebears, Held: v.Held || v.Recovery != nil,
		Version: v.Version, Rules: v.Rules, Height: v.Height, Head: v.Head,
		Former: v.Former, Founder: v.Founder, Holders: v.Holders, JointAt: v.JointAt, Parting: v.Parting,
		Settings: Settings{LaxRollCall: s.LaxRollCall, TrustReboots: s.TrustReboots, Relays: s.Relays, RelaySecret: s.RelaySecret, RelayPass: s.RelayPass},
		Plan:     Plan{Epoch: plan.Epoch, Term: plan.Term, Leader: plan.Leader, Hosts: plan.Hosts, Away: plan.Away},
	}
	for _, m := range v.Members {
		shown := Member{
			ID: m.ID, Name: alias(m.ID), Key: m.Key, Addrs: m.Addrs, ReplicaID: m.ReplicaID, ReplicaBoot: m.ReplicaBoot,
			Remote: m.Remote, Blind: m.Blind, Sleeper: m.Sleeper, Dozes: m.Dozes, Retiring: m.Retiring, Declines: m.Declines,
			Newest: m.Newest, Forgone: m.Forgone, Restarting: m.Restarting, Trying: m.Trying,
		}
		if v.KeepsCopy(&m) {
			shown.Offers = []string{Storage}
		}
		if m.Remote { // It has said all this of itself.
			shown.Name, shown.Offers, shown.Withholds, shown.DiskShare = m.Name, m.Offers, m.Withholds, m.DiskShare
		}
		outline.Members = append(outline.Members, shown)
	}
	return outline
}

func alias(id MemberID) string { return fmt.Sprint("member-", id) }

// Unalias puts the members' names into a text that a blind holder has made from its outline.
func (v *View) Unalias(text string) string {
	if text == "" {
		return ""
	}
	var pairs []string
	for _, m := range slices.Backward(v.Members) { // so that no alias is taken for the start of a longer one
		pairs = append(pairs, alias(m.ID), m.Name)
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

// Blinded reports whether a replica is a blind holder's.
func (v *View) Blinded(replicaID uint64) bool {
	member := v.MemberByReplica(replicaID)
	return member != nil && member.Blind
}
