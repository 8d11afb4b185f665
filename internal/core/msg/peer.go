// Package msg defines what members say to each other, and what clients ask of them.
//
// A message between two members (peer.go) may carry the items of a stream to or from the leader (leaderstream.go).
package msg

import (
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/address"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// The kinds of message between members. Each starts with its kind, its sender's boot, and the
// count of syncs that the sender has completed.
const (
	KindGreeting = iota + 1
	KindView
	KindReplica // the sender's replica, which one boot may change
	KindToLeader
	KindFromLeader
	KindVouch // the receiver's boot; whether its keeper is off
	KindBlobs // see package blob
	KindProbe // a number for KindEcho to bring back
	KindEcho
	KindTunnel   // an envelope of package tunnel, without boot or count
	KindForgo    // the owner's word that an upgrade need wait for no other holder
	KindFarewell // see package restart
	// KindSealedBlobs is to or from a blind holder, from version 6 on.
	KindSealedBlobs
)

// RevokingSince is the first version in which a member says which credentials the unapplied end of its log would end.
const RevokingSince version.Number = 7

// Presence is what a member announces whenever it changes.
type Presence struct {
	// Versions are those at which the member can work.
	Versions version.Range `json:"versions"`
	// ReplicaID is set if the member's replica is sound. It takes Raft messages once Started, and
	// counts toward a majority while Ready.
	ReplicaID uint64 `json:"seat,omitempty"`
	Started   bool   `json:"started,omitempty"`
	Ready     bool   `json:"ready,omitempty"`
	// Blind says that the member knows itself to be a blind holder.
	Blind bool `json:"blind,omitempty" since:"6"`
	// Installing says that it has no state yet, or is getting a copy.
	Installing bool     `json:"filling,omitempty"`
	Priority   Priority `json:"will,omitempty"`
	Term       uint64   `json:"term,omitempty"`
	// Lag is how its host keeps up.
	Lag lag.Level `json:"lag,omitempty"`
	// Rebooted says that the replica has yet to be cleared, and Awaits names whom that waits for; see package restart.
	Rebooted bool   `json:"rebooted,omitempty"`
	Awaits   string `json:"awaits,omitempty"`
	// SilentKeeper names the holder that has yet to answer for its farewell.
	SilentKeeper string `json:"silent_keeper,omitempty"`
	// NewTerm is the term that a rebooted replica asks the others to save, in the second round of its roll call.
	NewTerm uint64 `json:"new_term,omitempty"`
	// Revocation is its replica's, from version 5 on, until its View has that height.
	Revocation uint64 `json:"revocation,omitempty"`
	// Revoking lists the revocations up to that one, from RevokingSince on; see replica.Revocations.
	Revoking string `json:"revoking,omitempty" since:"7"`
	Ballot
	Accord
	// Leading is the term that the member leads, and Open says that it takes leader streams.
	Leading uint64 `json:"leading,omitempty"`
	Open    bool   `json:"open,omitempty"`
	// Unfit is the leader's list of the replicas that could not stand in for another.
	Unfit IDSet `json:"unfit,omitempty"`
	// TooSmall is its list of the members that lack the room for one.
	TooSmall IDSet `json:"too_small,omitempty"`
	Disk     Disk  `json:"disk,omitempty"`
	Reach
	// Absent marks a member that takes no part in the Body.
	Absent bool `json:"absent,omitempty"`
	// Forked says that the member has stopped because the Body has two histories.
	Forked bool `json:"forked,omitempty"`
	Stray
	// WallJumps makes a jump of the calendar clock a change.
	WallJumps int `json:"wall_jumps,omitempty"`
	// Calendar is its Condition's.
	Calendar Calendar `json:"calendar,omitempty"`
	// Noticed is its Condition's too.
	Noticed uint64 `json:"noticed,omitempty"`
	// TimeTerm names the steady time that the member keeps, if any.
	TimeTerm uint64 `json:"time_term,omitempty"`
	// Address is its part in keeping the Body's one address.
	Address address.Offer `json:"address,omitzero"`
}

// Stray is set for a member that is Forked, and whose history was made by an old disk image that ran alone.
type Stray struct {
	Strayed bool `json:"strayed,omitempty"`
	// LastSent is the Body's time at which that history last took a value, or 0.
	LastSent int64 `json:"last_sent,omitempty"`
}

// Reach lists the members that one has sessions with. It is zero while all of them are direct, since
// its neighbours then reach them too.
type Reach struct {
	Direct    IDSet `json:"direct,omitempty"`
	Tunnelled IDSet `json:"tunnelled,omitempty"`
}

// Reaches reports whether a member is listed.
func (r Reach) Reaches(id view.MemberID) bool {
	return r.Direct.Has(uint64(id)) || r.Tunnelled.Has(uint64(id))
}

// IDSet holds the ids of replicas or of members as text, so that a Presence can be compared.
type IDSet string

// With returns the set with one more.
func (s IDSet) With(id uint64) IDSet { return s + IDSet(fmt.Sprintf("(%d)", id)) }

// Has reports whether an id is in the set.
func (s IDSet) Has(id uint64) bool {
	return s != "" && strings.Contains(string(s), string(IDSet("").With(id)))
}

// Ballot is a started replica's part in an election, and is zero while it has a leader.
type Ballot struct {
	// It votes for no log that ends before its own End, or before its Guard.
	End   replica.Position `json:"end,omitzero"`
	Guard replica.Position `json:"guard,omitzero"`
	// Vote is whom it has voted for in its Term, and Standing the term for which it is a candidate.
	Vote     uint64 `json:"vote,omitempty"`
	Standing uint64 `json:"standing,omitempty"`
	// Free says that it knows of no candidate, and Abstains that it cannot be one.
	Free     bool `json:"free,omitempty"`
	Abstains bool `json:"abstains,omitempty"`
	// Indirect says that it reaches no majority directly.
	Indirect bool `json:"relayed,omitempty"`
	// Failed counts its campaigns that ran out of time, and Load its components.
	Failed int `json:"failed,omitempty"`
	Load   int `json:"load,omitempty"`
}

// Accord is a member's part in settling whose state is right; see package divergence.
type Accord struct {
	// Dissent and Overruled are those of its ledger.
	Dissent   uint64 `json:"dissent,omitempty"`
	Overruled bool   `json:"overruled,omitempty"`
	// A leader that hears of a dissent Asks who has applied its log up to an index, and each that has Upholds it.
	Asks    uint64 `json:"asks,omitempty"`
	Upholds uint64 `json:"upholds,omitempty"`
	// Finding is that of its latest inspection.
	Finding ledger.Finding `json:"finding,omitzero"`
	// Sources is that of its replica.
	Sources replica.Kin `json:"sources,omitempty"`
	// Unreadable says that it could not read its state when it last tried, and Withholds why it gives a holder no copy.
	Unreadable bool   `json:"unreadable,omitempty" since:"6"`
	Withholds  string `json:"withholds,omitempty" since:"6"`
	// Refill is the replica that a leader wants given up.
	Refill uint64 `json:"refill,omitempty"`
	// The rest is set only before the rules record. Stateless says that its disk works, and has no state to tally.
	Tally     ledger.Tally `json:"tally,omitzero"`
	Stateless bool         `json:"stateless,omitempty"`
	// Mute says that it cannot tell, since its store is not open or its folder was moved.
	Mute bool `json:"mute,omitempty"`
	// Unopened says why a leader starts no work, and Split that no wait will help.
	Unopened string `json:"unopened,omitempty"`
	Split    bool   `json:"split,omitempty"`
}

// RollAnswer is a member's answer to a rebooted one; see package restart.
type RollAnswer struct {
	// Kept says that the sender has saved the receiver's mark.
	Kept bool `json:"kept,omitempty"`
	// Inherits says that the sender kept the farewell of the receiver's disk, and clears this boot alone.
	Inherits bool `json:"inherits,omitempty"`
	// KeptTerm repeats the receiver's NewTerm, once the sender can acknowledge nothing in an earlier term.
	KeptTerm uint64 `json:"kept_term,omitempty"`
}

// Greeting opens every session, and follows each change of Presence.
type Greeting struct {
	Presence
	Number uint64 `json:"number"`
	// Challenge is new in each of the sender's contacts with the receiver, and Heard is the last that it had from there.
	Challenge uint64 `json:"challenge"`
	Heard     uint64 `json:"heard,omitempty"`
	RollAnswer
	// Wall is the sender's calendar clock, and Time the earliest that the Body's steady time can
	// be, if the sender keeps it, as told by the leader of the term Teller after so many Setbacks.
	Wall     int64  `json:"wall"`
	Time     int64  `json:"time,omitempty"`
	Teller   uint64 `json:"teller,omitempty"`
	Setbacks uint64 `json:"setbacks,omitempty"`
	// Led is the steady time at which the sender last had a leader.
	Led int64 `json:"led,omitempty"`

	Chain     replica.Chain     `json:"chain,omitzero"`
	Last      replica.Position  `json:"last,omitzero"`
	Witnesses []replica.Witness `json:"witnesses,omitempty"`
	// Unused is how far the sender's log goes, if it may not be used.
	Unused replica.Position `json:"unused,omitzero"`

	// Height and Head are those of the sender's own data, and View the height that it knows of.
	Height uint64     `json:"height"`
	Head   ident.Hash `json:"head"`
	View   uint64     `json:"view"`
	// Version is the Body's, as far as the sender knows.
	Version version.Number `json:"version,omitempty"`
	// Applied is how far that data goes.
	Applied view.Place `json:"applied,omitzero"`
	// Lone is the replica that alone can add to that data, or 0.
	Lone uint64 `json:"lone,omitempty"`
	// Diverges says that the receiver's history is not the sender's.
	Diverges bool `json:"diverges,omitempty"`
}

// Priority is how much a holder would like to lead.
type Priority int

// The priorities, from the lowest.
const (
	// A holder whose state store has stalled gives way even to one that is leaving.
	Unable Priority = iota - 1
	Unwilling
	// A wary holder doubts its own links, but not afresh. After a bad spell every holder may, and
	// the one whose links are failing now must still have someone to hand over to.
	// So is a sleeper, one whose disk is slow or nearly full, and one that reaches fewer members than another holder.
	Wary
	// A modest holder only stands in for one that offers storage.
	Modest
	Willing
)

// Calendar says how far a host's time service has come, or is empty if it knows of none.
type Calendar string

// Either it has yet to hear from a server, or it has set the calendar.
const (
	CalendarUnsynced Calendar = "unsynced"
	CalendarSynced   Calendar = "synced"
)

// Disk says what is wrong with a member's disk, or is empty.
type Disk string

// What can be wrong. A disk that is only nearly full, or is clogged, still takes the log.
const (
	DiskNearlyFull Disk = "nearly full"
	DiskFull       Disk = "full"
	DiskTooSmall   Disk = "too small"
	DiskBroken     Disk = "not working"
	DiskDiffers    Disk = "out of step"
	DiskStalled    Disk = "stalled"
	DiskClogged    Disk = "not keeping up"
)
