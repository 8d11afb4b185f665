package view

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// View is what the continuity chain adds up to at one height. Every member has one, whether
// or not it keeps the log. A View is never modified once it is shared.
type View struct {
	Body     ident.Body `json:"body"`
	Ancestor ident.Body `json:"ancestor,omitzero"`
	// Forebears holds the Bodies before the Ancestor, nearest first.
	Forebears []ident.Body `json:"forebears,omitempty" since:"5"`
	// ForebearsEpochs has the last epoch of each of those.
	ForebearsEpochs []uint64 `json:"forebears_epochs,omitempty" since:"5"`
	// Inherited is the ancestor's last epoch. Values up to it were written by none of these members.
	Inherited uint64 `json:"inherited,omitempty"`
	// Held is set from a recovery until its owner releases the sources and effects.
	Held bool `json:"held,omitempty"`
	// Recovery is set for as long, also if the program has nothing to hold yet. Format 2 did not set it.
	Recovery *Recovery `json:"recovery,omitempty"`
	// Version says what members may write. It is 0 until a host with format 4 has led the Body.
	Version version.Number `json:"version,omitempty"`
	// OldStamps is set if the Body had a program before record.StampsSince, whose waits may count from times that were less exact.
	OldStamps bool `json:"old_stamps,omitempty" since:"6"`
	// Rules is MendedRules once the chain has said so, and 0 before. See HasFormat3Rules.
	Rules int `json:"rules,omitempty"`
	// Height counts the chain's records, and Head is the hash of the last.
	Height uint64     `json:"height"`
	Head   ident.Hash `json:"head"`

	Members []Member `json:"members"`
	// Former holds the keys of recently removed members, so that they can be told.
	Former   []ident.Key `json:"former,omitempty"`
	Departed []Departed  `json:"departed,omitempty"`
	// Founder is set once that member has been removed.
	Founder *Founder `json:"founder,omitempty" since:"5"`
	Holders Holders  `json:"holders"`
	// JointAt is the entry that began the last joint state. Only a Ledger sets it, so that entry is committed.
	JointAt Place `json:"joint_at,omitzero"`
	// Parting keeps the outgoing holders for one more record after a joint state. Until that is
	// saved, a majority need not know that the joint state is over, and may wait for them.
	Parting  []uint64 `json:"parting,omitempty"`
	Invites  []Invite `json:"invites,omitempty"`
	Tokens   []Token  `json:"tokens,omitempty"`
	Settings Settings `json:"settings,omitzero"`
	Backups  Backups  `json:"backups,omitzero"`
	// KeyIssuers says who added each of the BackupKeys, where that is on record.
	KeyIssuers map[string]Issuer `json:"key_issuers,omitempty" since:"7"`
	// Countersigns are secrets of the members at home, oldest first. One is drawn after each removal from a Body with a Blind member.
	Countersigns []ident.Hash `json:"countersigns,omitempty" since:"7"`
	// Labels are the owner's, for finding the Body among many.
	Labels map[string]string `json:"labels,omitempty"`

	// Program is the hash of the deployed program, and zero before the first deploy.
	Program ident.Hash `json:"program,omitzero"`
	Plan    Plan       `json:"plan"`
	Clock   Clock      `json:"clock,omitzero"`
	// Tenures has an entry for each source and effect that is placed, by component name.
	Tenures map[string]Tenure `json:"tenures,omitempty"`
	// FirstNames is replaced, never modified. Ask FirstName.
	FirstNames map[string]string `json:"first_names,omitempty" since:"5"`

	// Outlined marks an Outline, which no log or ledger has. It may have the whole view Sealed inside; see package blind.
	Outlined bool   `json:"outlined,omitempty" since:"6"`
	Sealed   []byte `json:"sealed,omitempty" since:"6"`
}

// MemberID numbers a member. It is never reused.
type MemberID uint64

// Member is a host's place in one Body.
type Member struct {
	ID     MemberID  `json:"id"`
	Name   string    `json:"name"`
	Key    ident.Key `json:"key"`
	Offers []string  `json:"offers,omitempty"`
	// Addrs is empty for a member that can only dial out.
	Addrs []string `json:"addrs,omitempty"`
	// ReplicaID is the Raft id of the member's replica, or 0. Only ReplicaBoot may create that replica,
	// so a disk that lost it cannot start it again from nothing.
	ReplicaID   uint64 `json:"seat,omitempty"`
	ReplicaBoot uint64 `json:"seat_boot,omitempty"`
	// Declines marks a member whose host does not want to keep the log.
	Declines bool `json:"declines,omitempty"`
	// DiskShare is the most that its host last allowed the Body to store, or 0.
	DiskShare int64 `json:"disk_share,omitempty"`
	// Cramped marks one whose disk had no room for histories to grow when it was last heard from.
	Cramped bool `json:"cramped,omitempty"`
	// Withholds marks one whose host's operator has not offered storage, whatever Offers says.
	Withholds bool `json:"withholds,omitempty"`
	// Remote marks a member outside the home that only keeps the log and votes. It has no owner's rights, and runs no component.
	Remote bool `json:"remote,omitempty"`
	// Blind marks a Remote member that is given nothing but an Outline and what is sealed. It never ends.
	Blind bool `json:"blind,omitempty" since:"6"`
	// BlobSecret is drawn for a Blind member, which must never see it; see seal.Secret.
	BlobSecret ident.Hash `json:"blob_secret,omitzero" since:"6"`
	// SecretExposed is set from the removal of another member, which has that secret, until the leader has drawn the next.
	SecretExposed bool `json:"secret_exposed,omitempty" since:"6"`
	// Sleeper marks a member that is expected to be away for hours; ask View.Sleeps. Wakeful marks one that has
	// ever been cleared of that, so that its battery no longer counts against it.
	Sleeper bool `json:"sleeper,omitempty"`
	Wakeful bool `json:"wakeful,omitempty"`
	// Dozes marks one that last said that it is going to sleep, or that it has a battery. A long absence makes a Sleeper
	// too, but so does death. Only the absence of one that Dozes is expected.
	Dozes bool `json:"dozes,omitempty" since:"6"`
	// Newest is the highest version that its host could work at when a leader last heard from it, or 0 if none has.
	Newest version.Number `json:"newest,omitempty"`
	// Forgone is the version up to which the owner lets the Body rise while this member is away.
	Forgone version.Number `json:"forgone,omitempty"`
	// Restarting is the boot that the member last said it would end for an upgrade, or 0. Ask View.Restarts.
	Restarting uint64 `json:"restarting,omitempty" since:"5"`
	// Trying is the release that the member has said it would try, until it says that the trial is over.
	Trying string `json:"trying,omitempty" since:"5"`
	// MQTTKey is the public key for the member's seals of MQTT passwords, if it has ever served MQTT. Each start makes another.
	MQTTKey []byte `json:"mqtt_key,omitempty"`
	// SealKey lets a leader seal for the member what a blind holder keeps, which must never see it. It lasts as long as Key.
	SealKey []byte `json:"seal_key,omitempty" since:"6"`
	// Router is the MAC address of the one on the network of the Body's address, as of when the member last reached a majority without a relay.
	Router string `json:"router,omitempty" since:"6"`
	// Inviter made the invite by which the member joined.
	Inviter Issuer `json:"inviter,omitzero"`
	// Unconfirmed marks a member that was let in by a device which has since been removed as if stolen, until the owner keeps it.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Decider is a member that was confirmed when it was questioned, or 0 if it is not to be suspended. Ask View.Suspended.
	Decider MemberID `json:"decider,omitempty" since:"5"`
	// Retiring marks a member that is removed as soon as its replica has been handed over.
	Retiring bool `json:"retiring,omitempty"`
	// Hasty lets a retiring holder go even if no member is there to take its place.
	Hasty bool `json:"hasty,omitempty"`
}

// Storage is the capability of the members that are first choice to keep the log.
const Storage = "storage"

// Holders lists replicas by role. While Outgoing is set, both it and Voters must agree.
type Holders struct {
	Voters   []uint64 `json:"voters"`
	Outgoing []uint64 `json:"outgoing,omitempty"`
	Learners []uint64 `json:"learners,omitempty"`
}

// Invite lets one host join. Secret is the hash of the secret in the code.
type Invite struct {
	Secret ident.Hash `json:"secret"`
	// Expires is in the Body's time, as Unix nanoseconds.
	Expires int64  `json:"expires"`
	Issuer  Issuer `json:"issuer,omitzero"`
	// Epoch, unless 0, is that by whose Clock Expires was reckoned.
	Epoch uint64 `json:"epoch,omitempty"`
	// Remote makes the host that joins a remote holder.
	Remote bool `json:"remote,omitempty"`
}

// Token lets a client in. Secret is the hash of the token's secret.
type Token struct {
	Name   string     `json:"name"`
	Secret ident.Hash `json:"secret"`
	// IsKey says that Secret is a key, which its holder proves by TLS.
	IsKey bool `json:"is_key,omitempty"`
	// Role is interpreted by the API.
	Role   string `json:"role,omitempty"`
	Scope  *Scope `json:"scope,omitempty"`
	Issuer Issuer `json:"issuer,omitzero"`
	// Offers is set for the sign-in of a screen.
	Offers []string `json:"offers,omitempty" since:"6"`
	// Moved is the name of a hook token's input, if that has been renamed.
	Moved string `json:"moved,omitempty" since:"7"`
}

// Settings are the owner's choices for the whole Body.
type Settings struct {
	// LimitBytes bounds state and backlog together. Zero means DefaultLimitBytes.
	LimitBytes int64 `json:"limit_bytes,omitempty"`
	// ErrorsKeep lets the error stream drop unread values.
	ErrorsKeep Keep `json:"errors_keep,omitzero"`
	// A rebooted holder waits for all others. With LaxRollCall it does not for those that are recorded as away,
	// and with TrustReboots for none. Format 2 was lax unless it said otherwise; its Bodies are now strict too.
	LaxRollCall  bool `json:"lax_roll_call,omitempty"`
	TrustReboots bool `json:"trust_reboots,omitempty"`
	// Holders is never emptied again.
	Holders Seats `json:"holders,omitempty" since:"6"`
	// BackupKey is a public key of age. It opens a blind holder's copy, whatever the schedule of backups is.
	BackupKey string `json:"backup_key,omitempty" since:"6"`
	// MQTTAnonymous lets clients use the MQTT broker without a user.
	MQTTAnonymous bool `json:"mqtt_anonymous,omitempty"`
	// Address follows a live host.
	Address Address `json:"address,omitzero"`
	// Home is the MAC address of the router behind which the owner set the Address, if that is known.
	Home string `json:"home,omitempty" since:"7"`
	// Relays lists those through which the members can be reached, and RelaySecret shows them that a host is of this home.
	Relays      string     `json:"relays,omitempty"`
	RelaySecret ident.Hash `json:"relay_secret,omitzero"`
	// RelayPass says how far the home has come in replacing a secret that a removed member has. Only the judge changes it.
	RelayPass PassStage `json:"relay_pass,omitempty" since:"6"`
}

// DefaultLimitBytes is the default bound on a Body's state and backlog.
const DefaultLimitBytes = 4 << 30

// Plan is an immutable placement of every component.
type Plan struct {
	Epoch uint64 `json:"epoch"`
	// Term is the Raft term of the leader that made the plan. Steps count only in that term.
	Term   uint64   `json:"term"`
	Leader MemberID `json:"leader"`
	// Program is the program that was placed. The plan is void once another is deployed.
	Program ident.Hash `json:"program,omitzero"`
	// Hosts are the members that were live.
	Hosts []Host `json:"hosts"`
	// Closers are live members that are being removed, and have yet to confirm an effect's actions.
	Closers []Host `json:"closers,omitempty"`
	// Roster names the holders, which stay the same throughout an epoch.
	Roster Roster `json:"roster,omitzero"`
	// Away has the replicas of the holders that could not vote or write. A rebooted holder does not wait for them.
	Away []uint64 `json:"away,omitempty"`
	// AwaySince dates each of those absences in the Body's time, so that an election does not begin it again.
	// Under OneSeat it dates those of the standbys too.
	AwaySince map[uint64]int64 `json:"away_since,omitempty"`
	// Placement has, for each component, its position in Hosts plus one, or 0 if it is refused.
	Placement []byte    `json:"placement,omitempty"`
	Refusals  []Refusal `json:"refusals,omitempty"`
	// Relays lists, in order, the displays that only a screen can show. Their hosts just keep their values.
	Relays []int `json:"relays,omitempty" since:"6"`
	// Cause says why this epoch opened.
	Cause string `json:"cause,omitempty"`
	// Retiming is set if the Body's time starts afresh, is set back or takes a step with this epoch.
	Retiming *Retiming `json:"retiming,omitempty"`
	// Zone has the rules by which every host reads the program's zone, whatever its own build has.
	Zone *ZoneRules `json:"zone,omitempty" since:"5"`
	// Continues, if it is set, is an earlier epoch whose runners work on, since no plan has moved anything from then on.
	Continues uint64 `json:"continues,omitempty" since:"6"`
}

// Host is one boot of a member.
type Host struct {
	Member MemberID `json:"member"`
	Boot   uint64   `json:"boot"`
}

// Refusal says why some components are not placed.
type Refusal struct {
	Reason     string `json:"reason"`
	Components []int  `json:"components"`
}

// Tenure is an unbroken stay of a source or effect on one boot of one member.
type Tenure struct {
	// ID is the sender of the source's readings, or the reader of the effect's outbox.
	ID   uint64 `json:"id"`
	Host Host   `json:"host"`
	// Wait is set if an earlier tenure left claims unconfirmed, so its Lease must run out first.
	Wait  bool          `json:"wait,omitempty"`
	Lease time.Duration `json:"lease,omitempty"`
	// Doubtful is that of the effect's Flow.
	Doubtful uint64 `json:"doubtful,omitempty"`
	// Origin tells the effect's outbox from every other, under whatever name. It is empty before the rules record.
	Origin string `json:"origin,omitempty"`
}

// HostOf returns where component c is placed.
func (p *Plan) HostOf(c int) (Host, bool) {
	if c >= len(p.Placement) || p.Placement[c] == 0 {
		return Host{}, false
	}
	return p.Hosts[p.Placement[c]-1], true
}

// Employs reports whether any component is placed on a host.
func (p *Plan) Employs(host Host) bool {
	at := slices.Index(p.Hosts, host)
	return at >= 0 && slices.Contains(p.Placement, byte(at+1))
}

// Reason returns why component c is refused.
func (p *Plan) Reason(c int) string {
	for _, r := range p.Refusals {
		if slices.Contains(r.Components, c) {
			return r.Reason
		}
	}
	return ""
}

// For returns what a host may know of the view: all of it if it is a member, its Outline if that is blind,
// and otherwise only enough to see that it no longer is.
func (v *View) For(key ident.Key) *View {
	if member := v.MemberByKey(key); member != nil && member.Blind {
		return v.Outline()
	} else if member != nil {
		return v
	}
	return &View{Body: v.Body, Ancestor: v.Ancestor, Forebears: v.Forebears, Height: v.Height, Head: v.Head, Former: []ident.Key{key}}
}

// Member returns the member with this id, or nil.
func (v *View) Member(id MemberID) *Member {
	return v.find(func(m *Member) bool { return m.ID == id })
}

// MemberByKey returns the member with this key, or nil.
func (v *View) MemberByKey(key ident.Key) *Member {
	return v.find(func(m *Member) bool { return m.Key == key })
}

// MemberByName returns the member with this name, or nil.
func (v *View) MemberByName(name string) *Member {
	return v.find(func(m *Member) bool { return m.Name == name })
}

// MemberByReplica returns the member with this replica id, or nil if the replica is retired.
func (v *View) MemberByReplica(replicaID uint64) *Member {
	return v.find(func(m *Member) bool { return replicaID != 0 && m.ReplicaID == replicaID })
}

func (v *View) find(match func(*Member) bool) *Member {
	for i := range v.Members {
		if match(&v.Members[i]) {
			return &v.Members[i]
		}
	}
	return nil
}

// Restarts reports whether a member has announced a restart, and the plan does not have it back.
func (v *View) Restarts(m *Member) bool {
	return m.Restarting != 0 && !slices.ContainsFunc(v.Plan.Hosts, func(h Host) bool { return h.Member == m.ID && h.Boot != m.Restarting })
}

// Retired reports whether a replica was given out and has since been given up.
func (v *View) Retired(replicaID uint64) bool {
	return replicaID <= v.Height && !v.Holders.Has(replicaID)
}

// Needed returns the holders whose majority is sure to be enough to elect a leader.
func (v *View) Needed() Holders {
	needed := v.Holders
	if len(v.Parting) > 0 {
		needed.Outgoing = v.Parting
	}
	return needed
}

// Votes reports whether a replica counts toward a majority.
func (h Holders) Votes(replicaID uint64) bool {
	return slices.Contains(h.Voters, replicaID) || slices.Contains(h.Outgoing, replicaID)
}

// Majority reports whether the replicas for which present is true can decide.
func (h Holders) Majority(present func(replicaID uint64) bool) bool {
	enough := func(replicas []uint64) bool {
		count := 0
		for _, replicaID := range replicas {
			if present(replicaID) {
				count++
			}
		}
		return 2*count > len(replicas)
	}
	return enough(h.Voters) && (len(h.Outgoing) == 0 || enough(h.Outgoing))
}

// NameLabel is the label that holds a Body's name.
const NameLabel = "name"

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

// MendedRules is the one value that View.Rules takes. Later versions add records and fields, and change no verdict.
const MendedRules = 3

// HasFormat3Rules reports whether records are judged by MendedRules. Those before the record that says so were written
// in format 1 or 2, and are judged as format 2 judged them, faults included: a replica that replays them
// must come to the same state as one that had them in its checkpoint.
func (v *View) HasFormat3Rules() bool { return v.Rules >= MendedRules }

// Place names a point in a Body's history. Two histories can have the same term at the same
// index, but not under the same leader.
type Place struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// Leader is the boot that made the term's plans, or 0 if that is not known.
	Leader uint64 `json:"leader,omitempty"`
}
