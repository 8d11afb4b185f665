package judge

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Bounds that keep a View small.
const (
	maxInvites   = 64
	maxTokens    = 256
	maxListed    = 256
	maxNameRunes = 64
)

// The methods here edit a View that is not yet shared, and whose Members are its own.

func applyFound(v *view.View, found *record.Found) *record.Rejection {
	if v.Height != 1 {
		return record.Reject(record.Invalid, "the Body is already founded")
	}
	v.Body, v.Ancestor, v.Held = v.Head, found.Ancestor, found.Held
	if rejection := admit(v, found.Founder); rejection != nil {
		return rejection
	}
	v.Members[0].ReplicaID = view.FirstReplicaID
	v.Holders = view.Holders{Voters: []uint64{view.FirstReplicaID}}
	return nil
}

func admit(v *view.View, m view.Member) *record.Rejection {
	if rejection := checkNames(append([]string{m.Name}, m.Offers...)); rejection != nil {
		return rejection
	}
	switch {
	case v.MemberByName(m.Name) != nil:
		return record.Reject(record.Invalid, "a member is already named %q", m.Name)
	case len(v.Members) >= shape.MaxMembers:
		return record.Reject(record.Full, "a Body has at most %d members", shape.MaxMembers)
	case m.Newest != 0 && m.Newest < v.Version:
		return record.Reject(record.Invalid, "%v", version.TooNew{Needed: v.Version, Newest: m.Newest})
	case len(m.Addrs) > maxListed:
		return record.Reject(record.Invalid, "a member has at most %d addresses", maxListed)
	}
	v.Members = append(v.Members, view.Member{ID: view.MemberID(v.Height), Name: m.Name, Key: m.Key, Offers: m.Offers, Addrs: m.Addrs, Declines: m.Declines, Newest: m.Newest})
	v.Former = slices.DeleteFunc(slices.Clone(v.Former), func(key ident.Key) bool { return key == m.Key })
	return nil
}

func checkNames(names []string) *record.Rejection {
	if len(names) > maxListed {
		return record.Reject(record.Invalid, "a member offers at most %d capabilities", maxListed)
	}
	for _, name := range names {
		odd := func(r rune) bool { return !unicode.IsPrint(r) || r == ',' }
		if name == "" || utf8.RuneCountInString(name) > maxNameRunes || strings.ContainsFunc(name, odd) {
			return record.Reject(record.Invalid, "%q is not a name: use 1 to %d printable characters, without commas", name, maxNameRunes)
		}
	}
	return nil
}

func applyInvite(v *view.View, invite *view.Invite, now int64) *record.Rejection {
	// A retiring member that is all that the Body runs on may still invite, or no heir could come.
	alone := len(v.Plan.Hosts) == 1 && invite.Issuer == view.Issuer{Member: v.Plan.Hosts[0].Member} && v.Member(invite.Issuer.Member) != nil
	if rejection := checkIssuer(v, invite.Issuer); rejection != nil && !alone {
		return rejection
	}
	if rejection := checkRemote(v, invite); rejection != nil {
		return rejection
	}
	v.Invites = slices.DeleteFunc(slices.Clone(v.Invites), func(i view.Invite) bool {
		return v.EndOf(i) < now || i.Secret == invite.Secret
	})
	if len(v.Invites) >= maxInvites {
		return record.Reject(record.Full, "a Body has at most %d open invites", maxInvites)
	}
	v.Invites = append(v.Invites, *invite)
	return nil
}

// checkRemote refuses a second remote holder, since two would be a majority outside the home.
func checkRemote(v *view.View, invite *view.Invite) *record.Rejection {
	if i := slices.IndexFunc(v.Members, func(m view.Member) bool { return m.Remote }); i >= 0 && invite.Remote {
		return record.Reject(record.Invalid, "a Body has at most one remote holder; remove %s first", v.Members[i].Name)
	}
	return nil
}

func applyJoin(v *view.View, join *record.Join, now int64) *record.Rejection {
	if member := v.MemberByKey(join.Member.Key); member != nil {
		if member.Name == join.Member.Name && !member.Retiring {
			return nil
		}
		return record.Reject(record.Invalid, "this host is already the member %q", member.Name)
	}
	i := slices.IndexFunc(v.Invites, func(i view.Invite) bool { return i.Secret == join.Secret })
	if i < 0 || v.EndOf(v.Invites[i]) < now {
		return record.Reject(record.Invalid, "the invite is used, expired or not from this Body")
	}
	if rejection := cmp.Or(checkRemote(v, &v.Invites[i]), admit(v, join.Member)); rejection != nil {
		return rejection
	}
	joiner, inviter := &v.Members[len(v.Members)-1], v.Invites[i].Issuer
	joiner.Remote = v.Invites[i].Remote
	joiner.Sleeper = join.Sleeps && !joiner.Remote
	joiner.Dozes = joiner.Sleeper
	joiner.Blind = joiner.Remote && join.Member.Blind
	joiner.Inviter, joiner.Unconfirmed = inviter, v.Unconfirmed(inviter)
	if sponsor := v.Sponsor(inviter); sponsor != nil {
		joiner.Decider = sponsor.Decider
	}
	v.Invites = slices.Delete(slices.Clone(v.Invites), i, i+1)
	v.Settings.Holders = cmp.Or(v.Settings.Holders, join.Holders)
	return nil
}

// noteRouter saves a member's router. Once the last member that stays on has left the home's, that has been replaced.
func noteRouter(v *view.View, member *view.Member, router string) {
	isHome := func(m view.Member) bool { return m.Router != "" && m.Router == v.Settings.Home && !m.Sleeper }
	wasHome := isHome(*member)
	if member.Router = router; wasHome && !slices.ContainsFunc(v.Members, isHome) {
		v.Settings.Home = router
	}
}

func applyUpdate(v *view.View, update *record.Update) *record.Rejection {
	member := v.MemberByName(update.Name)
	if member == nil {
		return record.Reject(record.Invalid, "no member is named %q", update.Name)
	}
	if update.Keep {
		confirm(v, member)
	}
	if update.MQTTKey != nil {
		member.MQTTKey = update.MQTTKey
	}
	if update.SealKey != nil {
		member.SealKey = update.SealKey
	}
	if !update.BlobSecret.IsZero() && (member.BlobSecret.IsZero() || member.SecretExposed) {
		member.BlobSecret, member.SecretExposed = update.BlobSecret, false
	}
	if !update.Countersign.IsZero() {
		v.Countersigns = append(slices.Clone(v.Countersigns[max(0, len(v.Countersigns)+1-view.MaxFormer):]), update.Countersign)
	}
	if update.Router != "" {
		noteRouter(v, member, record.Clip(update.Router))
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
	if update.Restarting != nil {
		member.Restarting = *update.Restarting
	}
	if update.Trying != nil {
		member.Trying = record.Clip(*update.Trying)
	}
	if update.Cramped != nil {
		member.Cramped = *update.Cramped
	}
	if update.Withholds != nil {
		member.Withholds = *update.Withholds
	}
	if update.Sleeper != nil {
		member.Sleeper, member.Wakeful = *update.Sleeper, member.Wakeful || !*update.Sleeper
	}
	if update.Blind {
		member.Blind = member.Remote
	}
	if update.Dozes != nil {
		member.Dozes = *update.Dozes
	}
	if update.Newest != 0 {
		member.Newest, member.Forgone = update.Newest, 0
	}
	member.Forgone = max(member.Forgone, update.Forgone)
	if update.Offers == nil {
		return nil
	}
	if rejection := checkNames(*update.Offers); rejection != nil {
		return rejection
	}
	member.Offers = *update.Offers
	return nil
}

func applyRetire(v *view.View, retire *record.Retire) *record.Rejection {
	member := v.MemberByName(retire.Name)
	if member == nil {
		return record.Reject(record.Invalid, "no member is named %q", retire.Name)
	}
	if rejection := checkSpared(v, member, retire.KeepThree); rejection != nil {
		return rejection
	}
	member.Retiring, member.Hasty = true, !retire.KeepThree
	if retire.Exposes && v.Settings.Relays != "" {
		v.Settings.RelayPass = view.PassExposed
	}
	if retire.Question != nil {
		questionInvitees(v, member.ID, retire.Question)
	}
	return nil
}

func applyRemove(v *view.View, id view.MemberID) *record.Rejection {
	member := v.Member(id)
	if member == nil || !member.Retiring || v.Holders.Votes(member.ReplicaID) {
		return record.Reject(record.Invalid, "the member is not ready to be removed")
	}
	v.Former = append(slices.Clone(v.Former[max(0, len(v.Former)+1-view.MaxFormer):]), member.Key)
	rememberName(v, member)
	v.Members = slices.DeleteFunc(v.Members, func(m view.Member) bool { return m.ID == id })
	for i := range v.Members {
		v.Members[i].SecretExposed = !v.Members[i].BlobSecret.IsZero()
	}
	return nil
}

func applyGrant(v *view.View, token *view.Token) *record.Rejection {
	if rejection := cmp.Or(checkNames([]string{token.Name}), checkIssuer(v, token.Issuer)); rejection != nil {
		return rejection
	}
	switch {
	case v.HasToken(*token):
		return nil
	case slices.ContainsFunc(v.Tokens, func(t view.Token) bool { return t.Name == token.Name }):
		return record.Reject(record.Invalid, "a token is already named %q", token.Name)
	case len(v.Tokens) >= maxTokens:
		return record.Reject(record.Full, "a Body has at most %d tokens", maxTokens)
	}
	v.Tokens = append(slices.Clone(v.Tokens), *token)
	return nil
}

func applyReconfiguration(v *view.View, reconfigure *record.Reconfiguration) *record.Rejection {
	if reconfigure.Confirms {
		reconfigure = &record.Reconfiguration{Holders: v.Holders}
	} else if !leadsTo(v.Holders, reconfigure.Holders, reconfigure.ReplicaID) {
		return record.Reject(record.Invalid, "the holders cannot change that way in one step")
	}
	if reconfigure.ReplicaID != 0 {
		member := v.Member(reconfigure.For.Member)
		if member == nil || reconfigure.ReplicaID != v.Height {
			return record.Reject(record.Invalid, "the replica is not new, or not for a member")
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

// leadsTo admits only the changes that Raft makes safely: one learner more or fewer, entering a
// joint state among known replicas, or leaving it. Raft panics on others, again at every replay.
func leadsTo(h view.Holders, next view.Holders, added uint64) bool {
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

// checkSpared refuses to let a member go if the Body cannot do without its disk.
func checkSpared(v *view.View, member *view.Member, keepThree bool) *record.Rejection {
	others := v.Eligible()
	if member.MayHold() {
		others--
	}
	switch {
	case others == 1 && !member.Remote && slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.Remote && m.MayHold() }):
		return record.Reject(record.Invalid, "without %s only the remote holder could hold the Body's data; add a member first", member.Name)
	case others == 0 && v.Holders.Votes(member.ReplicaID), others == 0 && member.MayHold():
		return record.Reject(record.Invalid, "no other member can hold the Body's data in place of %s", member.Name)
	case others == 2 && member.MayHold() && keepThree && len(v.Holders.Voters) >= 3:
		return record.Reject(record.Invalid, "without %s the Body would survive no loss; "+
			"add a member first, or remove this one and accept the shrink", member.Name)
	}
	return nil
}

// maxDeparted is how many removed members are remembered by name.
const maxDeparted = 256

func rememberName(v *view.View, member *view.Member) {
	v.Departed = append(slices.Clone(v.Departed[max(0, len(v.Departed)+1-maxDeparted):]), view.Departed{ID: member.ID, Name: member.Name})
}
