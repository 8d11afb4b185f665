package ledger

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Bounds that keep a View small.
const (
	maxFormer    = 32
	maxInvites   = 64
	maxTokens    = 256
	maxListed    = 256
	maxNameRunes = 64
)

// The methods here edit a View that is not yet shared, and whose Members are its own.

func (v *View) found(found *Found) *Rejection {
	if v.Height != 1 {
		return reject(Invalid, "the Body is already founded")
	}
	v.Body, v.Ancestor, v.Held = v.Head, found.Ancestor, found.Held
	if rejection := v.admit(found.Founder); rejection != nil {
		return rejection
	}
	v.Members[0].ReplicaID = FirstReplicaID
	v.Holders = Holders{Voters: []uint64{FirstReplicaID}}
	return nil
}

// FirstReplicaID is the founder's replica. Each later one is the height of the record that gave it.
const FirstReplicaID = 1

func (v *View) admit(m Member) *Rejection {
	if rejection := checkNames(append([]string{m.Name}, m.Offers...)); rejection != nil {
		return rejection
	}
	switch {
	case v.MemberByName(m.Name) != nil:
		return reject(Invalid, "a member is already named %q", m.Name)
	case len(v.Members) >= shape.MaxMembers:
		return reject(Full, "a Body has at most %d members", shape.MaxMembers)
	case len(m.Addrs) > maxListed:
		return reject(Invalid, "a member has at most %d addresses", maxListed)
	}
	v.Members = append(v.Members, Member{ID: MemberID(v.Height), Name: m.Name, Key: m.Key, Offers: m.Offers, Addrs: m.Addrs, Declines: m.Declines})
	v.Former = slices.DeleteFunc(slices.Clone(v.Former), func(key ident.Key) bool { return key == m.Key })
	return nil
}

func checkNames(names []string) *Rejection {
	if len(names) > maxListed {
		return reject(Invalid, "a member offers at most %d capabilities", maxListed)
	}
	for _, name := range names {
		odd := func(r rune) bool { return !unicode.IsPrint(r) || r == ',' }
		if name == "" || utf8.RuneCountInString(name) > maxNameRunes || strings.ContainsFunc(name, odd) {
			return reject(Invalid, "%q is not a name: use 1 to %d printable characters, without commas", name, maxNameRunes)
		}
	}
	return nil
}

// EndOf returns the Body's time at which an invite expires. It is 0 while nobody can tell the invite's age.
func (v *View) EndOf(invite Invite) int64 {
	switch {
	case invite.Epoch == 0:
		return invite.Expires
	case v.Clock.untimedSince(invite.Epoch):
		return 0
	}
	return v.Clock.Corrected(invite.Expires, invite.Epoch)
}

func (v *View) invite(invite *Invite, now int64) *Rejection {
	// A retiring member that is all that the Body runs on may still invite, or no heir could come.
	alone := len(v.Plan.Hosts) == 1 && invite.Issuer == Issuer{Member: v.Plan.Hosts[0].Member} && v.Member(invite.Issuer.Member) != nil
	if rejection := v.checkIssuer(invite.Issuer); rejection != nil && !alone {
		return rejection
	}
	v.Invites = slices.DeleteFunc(slices.Clone(v.Invites), func(i Invite) bool {
		return v.EndOf(i) < now || i.Secret == invite.Secret
	})
	if len(v.Invites) >= maxInvites {
		return reject(Full, "a Body has at most %d open invites", maxInvites)
	}
	v.Invites = append(v.Invites, *invite)
	return nil
}

func (v *View) join(join *Join, now int64) *Rejection {
	if member := v.MemberByKey(join.Member.Key); member != nil {
		if member.Name == join.Member.Name && !member.Retiring {
			return nil
		}
		return reject(Invalid, "this host is already the member %q", member.Name)
	}
	i := slices.IndexFunc(v.Invites, func(i Invite) bool { return i.Secret == join.Secret })
	if i < 0 || v.EndOf(v.Invites[i]) < now {
		return reject(Invalid, "the invite is used, expired or not from this Body")
	}
	if rejection := v.admit(join.Member); rejection != nil {
		return rejection
	}
	v.Members[len(v.Members)-1].Inviter = v.Invites[i].Issuer
	v.Invites = slices.Delete(slices.Clone(v.Invites), i, i+1)
	return nil
}

func (v *View) update(update *Update) *Rejection {
	member := v.MemberByName(update.Name)
	if member == nil {
		return reject(Invalid, "no member is named %q", update.Name)
	}
	if update.Addrs != nil {
		member.Addrs = (*update.Addrs)[:min(len(*update.Addrs), maxListed)]
	}
	if update.Declines != nil {
		member.Declines = *update.Declines
	}
	if update.DiskShare != nil {
		member.DiskShare = *update.DiskShare
	}
	if update.Withholds != nil {
		member.Withholds = *update.Withholds
	}
	if update.Offers == nil {
		return nil
	}
	if rejection := checkNames(*update.Offers); rejection != nil {
		return rejection
	}
	member.Offers = *update.Offers
	return nil
}

func (v *View) retire(retire *Retire) *Rejection {
	member := v.MemberByName(retire.Name)
	if member == nil {
		return reject(Invalid, "no member is named %q", retire.Name)
	}
	if rejection := v.checkSpared(member, retire.KeepThree); rejection != nil {
		return rejection
	}
	member.Retiring, member.Hasty = true, !retire.KeepThree
	if retire.Ending == nil {
		return nil
	}
	return v.end(Issuer{Member: member.ID}, retire.Ending)
}

// Storers counts the members that are meant to keep the log.
func (v *View) Storers() (count int) {
	for i := range v.Members {
		if v.Members[i].Stores() {
			count++
		}
	}
	return count
}

func (v *View) remove(id MemberID) *Rejection {
	member := v.Member(id)
	if member == nil || !member.Retiring || v.Holders.Votes(member.ReplicaID) {
		return reject(Invalid, "the member is not ready to be removed")
	}
	v.Former = append(slices.Clone(v.Former[max(0, len(v.Former)+1-maxFormer):]), member.Key)
	v.rememberName(member)
	v.Members = slices.DeleteFunc(v.Members, func(m Member) bool { return m.ID == id })
	return nil
}

func (v *View) grant(token *Token) *Rejection {
	if rejection := cmp.Or(checkNames([]string{token.Name}), v.checkIssuer(token.Issuer)); rejection != nil {
		return rejection
	}
	switch {
	case slices.Contains(v.Tokens, *token):
		return nil
	case slices.ContainsFunc(v.Tokens, func(t Token) bool { return t.Name == token.Name }):
		return reject(Invalid, "a token is already named %q", token.Name)
	case len(v.Tokens) >= maxTokens:
		return reject(Full, "a Body has at most %d tokens", maxTokens)
	}
	v.Tokens = append(slices.Clone(v.Tokens), *token)
	return nil
}

func (v *View) reconfigure(reconfigure *Reconfiguration) *Rejection {
	if reconfigure.Confirms {
		reconfigure = &Reconfiguration{Holders: v.Holders}
	} else if !v.Holders.leadsTo(reconfigure.Holders, reconfigure.ReplicaID) {
		return reject(Invalid, "the holders cannot change that way in one step")
	}
	if reconfigure.ReplicaID != 0 {
		member := v.Member(reconfigure.For.Member)
		if member == nil || reconfigure.ReplicaID != v.Height {
			return reject(Invalid, "the replica is not new, or not for a member")
		}
		member.ReplicaID, member.ReplicaBoot = reconfigure.ReplicaID, reconfigure.For.Boot
	}
	v.Holders, v.Parting = reconfigure.Holders, v.Holders.Outgoing
	for i := range v.Members {
		if member := &v.Members[i]; !v.Needed().Has(member.ReplicaID) {
			member.ReplicaID, member.ReplicaBoot = 0, 0
		}
	}
	return nil
}

// Has reports whether a replica has any role.
func (h Holders) Has(replicaID uint64) bool {
	return h.Votes(replicaID) || slices.Contains(h.Learners, replicaID)
}

// leadsTo admits only the changes that Raft makes safely: one learner more or fewer, entering a
// joint state among known replicas, or leaving it. Raft panics on others, again at every replay.
func (h Holders) leadsTo(next Holders, added uint64) bool {
	replicas := slices.Concat(next.Voters, next.Learners)
	slices.Sort(replicas)
	if len(next.Voters) == 0 || len(slices.Compact(slices.Clone(replicas))) != len(replicas) || replicas[0] == 0 {
		return false
	}
	if slices.ContainsFunc(replicas, func(replicaID uint64) bool { return !h.Has(replicaID) && replicaID != added }) {
		return false
	}
	sameVoters := slices.Equal(h.Voters, next.Voters)
	switch {
	case len(h.Outgoing) > 0:
		return sameVoters && len(next.Outgoing) == 0 && slices.Equal(h.Learners, next.Learners) && added == 0
	case len(next.Outgoing) > 0:
		return slices.Equal(next.Outgoing, h.Voters) && !sameVoters && added == 0
	case added != 0:
		return sameVoters && slices.Equal(next.Learners, append(slices.Clone(h.Learners), added))
	}
	return sameVoters && len(next.Learners) == len(h.Learners)-1
}
