package record

import (
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Command is any record other than a send or a step. Exactly one of its pointers is set,
// except that a Reconfiguration which changes who votes comes with the Plan of the epoch that it opens.
// Each is safe to submit twice, because an attempt can go unanswered.
type Command struct {
	// Prev is the hash of the continuity record before this one. The leader fills it in.
	Prev ident.Hash `json:"prev,omitzero"`

	// Nonce marks the attempts at one continuity record, so that a repeat cannot undo a later one.
	Nonce uint64 `json:"nonce,omitempty"`

	// Sum is that of the leader's state just before the record. Encode fills it in; see dissent.go.
	Sum uint64 `json:"sum,omitempty"`

	// Continuity records that only the leader makes.
	Found           *Found           `json:"found,omitempty"`
	Plan            *view.Plan       `json:"plan,omitempty"`
	Reconfiguration *Reconfiguration `json:"reseat,omitempty"`
	Remove          *view.MemberID   `json:"remove,omitempty"`
	// Forward comes with a Plan, and lists the outputs that take all their waiting values as its epoch begins.
	Forward []int `json:"forward,omitempty" since:"6"`
	// Founder comes with the Remove of that member.
	Founder *view.Founder `json:"founder,omitempty" since:"5"`
	// Raise takes the Body to a version. It comes alone, or with Found.
	Raise  version.Number `json:"raise,omitempty"`
	Legacy *Legacy        `json:"legacy,omitempty"`
	// Rules brings the Body under view.MendedRules. It too comes alone, or with Found.
	Rules int `json:"rules,omitempty"`
	// Overrules comes with Rules if the holders differed, and the leader's state was found to be the right one.
	Overrules bool `json:"overrules,omitempty"`

	// Continuity records that members ask for.
	Invite   *view.Invite      `json:"invite,omitempty"`
	Join     *Join             `json:"join,omitempty"`
	Update   *Update           `json:"update,omitempty"`
	Retire   *Retire           `json:"retire,omitempty"`
	Grant    *view.Token       `json:"grant,omitempty"`
	End      *view.Ending      `json:"end,omitempty"`
	Release  *struct{}         `json:"release,omitempty"`
	Settings *view.Settings    `json:"settings,omitempty"`
	Label    map[string]string `json:"label,omitempty"`
	Deploy   *Deploy           `json:"deploy,omitempty"`
	Settle   *Settle           `json:"settle,omitempty"`
	Dismiss  *Dismiss          `json:"dismiss,omitempty"`
	// Renews comes with Settings that take the RelayPass to its next stage. It is the Height at which that was due, and they count only there.
	Renews uint64 `json:"renews,omitempty" since:"6"`
	// KeyIssuer comes with Settings or a BackupSchedule, and is who adds any backup key that is new. If it is zero, none may be.
	KeyIssuer *view.Issuer `json:"key_issuer,omitempty" since:"7"`
	// BackupSchedule is the owner's, and begins a round. BackupAttempt is from the member that made it.
	BackupSchedule *view.BackupSchedule `json:"backup_schedule,omitempty"`
	BackupAttempt  *view.BackupAttempt  `json:"backup_attempt,omitempty"`
	// Revoke is End as format 1 wrote it, by name.
	Revoke *string `json:"revoke,omitempty"`
	// Lost is Counted as format 1 wrote it, in the chain.
	Lost *LossReport `json:"lost,omitempty"`

	// Records about the flow of values, outside the chain.
	OpenSender  *OpenSender `json:"open_sender,omitempty"`
	CloseSender *uint64     `json:"close_sender,omitempty"`
	OpenReader  *OpenReader `json:"open_reader,omitempty"`
	Bookmark    *Bookmark   `json:"bookmark,omitempty"`
	Claim       *Claim      `json:"claim,omitempty"`
	Ack         *Ack        `json:"ack,omitempty"`
	Counted     *LossReport `json:"counted,omitempty"`
	Watch       *Watch      `json:"watch,omitempty"`
	// Refused tells the owner of a device's value that a host has turned away.
	Refused *Failure `json:"refused,omitempty"`
	// Unconfirmed tells of such values whose devices may have sent them again.
	Unconfirmed *Unconfirmed `json:"unconfirmed,omitempty" since:"6"`
	Conclude    *Conclude    `json:"conclude,omitempty" since:"6"`
	// Screens moves displays between screens, which takes no plan. Shown comes from one of them.
	Screens []ScreenMove `json:"screens,omitempty" since:"6"`
	Shown   *Shown       `json:"shown,omitempty" since:"6"`
	// BrokerAccess is outside the chain, which any watcher may read.
	BrokerAccess *BrokerAccess `json:"broker_access,omitempty"`
	// Unreserve ends the reservations with these numbers. Only the leader makes it, or a Reserve.
	Reserve   *Reserve `json:"reserve,omitempty"`
	Unreserve []uint64 `json:"unreserve,omitempty"`
	// ShelveSenders moves the senders with these ids to stored keys, and ForgetSenders drops some of those. Only the leader makes them.
	ShelveSenders []uint64 `json:"shelve_senders,omitempty"`
	ForgetSenders []uint64 `json:"forget_senders,omitempty"`
	// Expire and Overflow are the leader's too.
	Expire   []Expiry  `json:"expire,omitempty"`
	Overflow *Overflow `json:"overflow,omitempty"`
	// So is Tell.
	Tell *Tell `json:"tell,omitempty"`
	// KeepReports ends the dropping of the oldest failed values and loss reports, which formats 1 to 3 did. The leader writes it once.
	KeepReports *struct{} `json:"keep_reports,omitempty"`
	// Barrier changes nothing. Once it is saved, so is everything before it. With Audit, it has a Sum.
	Barrier *struct{} `json:"barrier,omitempty"`
	Audit   bool      `json:"-"`
	// Inspect, on a Barrier, has the replicas compare a stretch of the contents of their states.
	Inspect *Inspect `json:"inspect,omitempty" since:"5"`
	// Disputed says instead that holders differ in that stretch, which lasts until the next Inspect without it.
	Disputed bool `json:"disputed,omitempty" since:"5"`
}

// InspectVersion is the first in which replicas compare their contents, and keep a copy that is overruled.
const InspectVersion = 5

// Inspect names the stored key at which a stretch of the state starts. Its zero value is the beginning.
type Inspect struct {
	Kind   byte   `json:"kind,omitempty" since:"5"`
	Folder uint64 `json:"folder,omitempty" since:"5"`
	Key    []byte `json:"key,omitempty" since:"5"`
}

// Found is the first record of a Body.
type Found struct {
	Nonce    uint64      `json:"nonce"`
	Founder  view.Member `json:"founder"`
	Ancestor ident.Body  `json:"ancestor,omitzero"`
	// AncestorHead is where the ancestor's chain stood.
	AncestorHead ident.Hash `json:"ancestor_head,omitzero"`
	Held         bool       `json:"held,omitempty"`
	// KeptDevices says that the owner has kept the credentials of the ancestor's devices.
	KeptDevices bool `json:"kept_devices,omitempty"`
}

// Reconfiguration changes the holders, and may give one member a new replica id among the learners.
type Reconfiguration struct {
	Holders   view.Holders `json:"holders"`
	For       view.Host    `json:"for,omitzero"`
	ReplicaID uint64       `json:"seat,omitempty"`
	// Confirms marks the record after a joint state, which changes nothing but clears View.Parting.
	Confirms bool `json:"confirms,omitempty"`
}

// Join adds a member. Only Name, Key, Offers, Addrs, Declines and Newest of Member are read.
type Join struct {
	// Secret is the hash of the secret that the joiner showed.
	Secret ident.Hash  `json:"secret"`
	Member view.Member `json:"member"`
	// Sleeps says that the joiner is a laptop or a phone. Holders is the owner's choice, if that join needs one.
	Sleeps  bool       `json:"sleeps,omitempty" since:"6"`
	Holders view.Seats `json:"holders,omitempty" since:"6"`
}

// ChooseSeats ends the refusal of a Join that needs such a choice.
const ChooseSeats = "Run `bodyline set holders one` or `bodyline set holders three` on a member, or join with --holders. The code is still good."

// Update replaces those facts about a member that are set.
type Update struct {
	Name      string    `json:"name"`
	Offers    *[]string `json:"offers,omitempty"`
	Addrs     *[]string `json:"addrs,omitempty"`
	Declines  *bool     `json:"declines,omitempty"`
	Withholds *bool     `json:"withholds,omitempty"`
	// Sleeper and Dozes come from the leader; see holders.Steward.Sleepers.
	Sleeper *bool `json:"sleeper,omitempty"`
	Dozes   *bool `json:"dozes,omitempty" since:"6"`
	// Blind comes from the leader, and is for a remote holder.
	Blind bool `json:"blind,omitempty" since:"6"`
	// DiskShare is set only under the mended rules.
	DiskShare *int64 `json:"disk_share,omitempty"`
	// Cramped comes from the leader; see limits.Storage.Cramped.
	Cramped *bool `json:"cramped,omitempty"`
	// Newest comes from the leader, which has heard it from the member. It ends any Forgone.
	Newest  version.Number `json:"newest,omitempty"`
	Forgone version.Number `json:"forgone,omitempty"`
	// Keep says that the owner knows the member, which is then no longer Unconfirmed.
	Keep bool `json:"keep,omitempty"`
	// MQTTKey comes from the member itself, once it serves MQTT.
	MQTTKey []byte `json:"mqtt_key,omitempty"`
	// SealKey does too, once.
	SealKey []byte `json:"seal_key,omitempty" since:"6"`
	// Router comes from the member itself, whenever it has another.
	Router string `json:"router,omitempty" since:"6"`
	// BlobSecret comes from the leader, for a blind member that has none, or whose secret is exposed.
	BlobSecret ident.Hash `json:"blob_secret,omitzero" since:"6"`
	// Countersign comes with that, or alone if the Body has none. It joins the view's.
	Countersign ident.Hash `json:"countersign,omitzero" since:"7"`
	// Restarting comes from the member itself: the boot that it is about to end for an upgrade, or 0 if it stays after all.
	Restarting *uint64 `json:"restarting,omitempty" since:"5"`
	// Trying does too: the release that it is about to try, or nothing once that trial is over.
	Trying *string `json:"trying,omitempty" since:"5"`
}

// Retire starts a member's removal. The member leaves the View once its replica is handed over.
type Retire struct {
	Name string `json:"name"`
	// KeepThree refuses the removal if it would leave too few members for three holders.
	KeepThree bool `json:"keep_three,omitempty"`
	// Strand has the leader accept that the other members may meet only through this one.
	Strand bool `json:"strand,omitempty" since:"5"`
	// Exposes says that the member is not trusted with the RelaySecret.
	Exposes bool `json:"exposes,omitempty" since:"6"`
	// Ending says what becomes of all that the member issued.
	Ending *view.Ending `json:"ending,omitempty"`
	// Question, if set, makes the members that it let in Unconfirmed.
	Question *Question `json:"question,omitempty"`
}

// Question says which of a removed member's invitees the owner need not be asked about.
type Question struct {
	// Asker is the member whose own key asked for the removal, or 0. Only earlier releases wrote it.
	Asker view.MemberID `json:"asker,omitempty"`
	Keep  []string      `json:"keep,omitempty"`
	// Decider, unless 0, is a member that stays confirmed. Those in question are then suspended while any confirmed member runs.
	Decider view.MemberID `json:"decider,omitempty" since:"5"`
}

// OpenReader makes Reader, which is random and not zero, the one reader of an output.
type OpenReader struct {
	Output string `json:"output"`
	Reader uint64 `json:"reader"`
	// After, if set, acknowledges everything up to it.
	After *uint64 `json:"after,omitempty"`
}

// Watch says whether a stream's values are written and briefly kept for taps.
type Watch struct {
	Component string `json:"component"`
	Port      string `json:"port,omitempty"`
	On        bool   `json:"on"`
}

// Result is what an accepted command gives back.
type Result struct {
	// Sender answers OpenSender.
	Sender *Sender `json:"sender,omitempty"`
	// Outcome and Setbacks answer Conclude.
	Outcome  *CallOutcome `json:"outcome,omitempty"`
	Setbacks []Setback    `json:"setbacks,omitempty" since:"7"`
	// Cursor answers OpenReader, Claim and Ack: the last value that is acknowledged or dropped.
	Cursor uint64 `json:"cursor,omitempty"`
	// Duty also answers Claim.
	Duty *Duty `json:"duty,omitempty"`
	// Refused answers a record of Acks with the positions of those that had no effect.
	Refused []int `json:"refused,omitempty"`
	// Bookmark and Formerly answer a Bookmark that has no Text.
	Bookmark string      `json:"bookmark,omitempty"`
	Formerly *SourceName `json:"formerly,omitempty"`
	// Abandoned answers a Bookmark that has Footprints.
	Abandoned []Footprint `json:"abandoned,omitempty"`
	// Changes answers Deploy, also when it is refused.
	Changes []Change `json:"changes,omitempty"`
	// Frontier comes with those if the leader refuses it.
	Frontier *Frontier `json:"frontier,omitempty" since:"7"`
	// Inspect is that of a Barrier.
	Inspect *Inspect `json:"-"`
	// Showing answers Shown.
	Showing *Showing `json:"showing,omitempty" since:"6"`
	// Dismissed answers Dismiss.
	Dismissed Troubles `json:"dismissed,omitempty"`
}

// Bookmark asks for the text that a source keeps from one tenure to the next, and replaces it
// unless Text is nil. With Missed, it instead reports that the source may have missed readings, and why.
type Bookmark struct {
	Component string  `json:"component"`
	Tenure    uint64  `json:"tenure"`
	Text      *string `json:"text,omitempty"`
	Missed    string  `json:"missed,omitempty"`
	// Footprints, if set, is all that the record is about. It needs no tenure.
	Footprints *Footprints `json:"footprints,omitempty" since:"5"`
}

// Continues reports whether a command becomes a record of the chain.
func (c *Command) Continues() bool {
	return c.LeaderOnly() || c.Invite != nil || c.Join != nil || c.Update != nil || c.Retire != nil ||
		c.Grant != nil || c.Revoke != nil || c.Settings != nil || c.Deploy != nil || c.Lost != nil || c.Settle != nil ||
		c.Dismiss != nil || c.Label != nil || c.End != nil || c.Release != nil || c.BackupSchedule != nil || c.BackupAttempt != nil
}

// LeaderOnly reports whether a command is one that no member may ask for.
func (c *Command) LeaderOnly() bool {
	return c.Found != nil || c.Plan != nil || c.Reconfiguration != nil || c.Remove != nil || c.Rules != 0 || c.Raise != 0 || c.Legacy != nil ||
		c.Update != nil && (c.Update.Blind || !c.Update.Countersign.IsZero())
}

// Expiry lets go of the values of one Flow, up to Through.
type Expiry struct {
	Flow    uint64 `json:"flow"`
	Through uint64 `json:"through"`
	// Queue, if set, is the Flow that Through counts in: one whose values wait for an output that has no host.
	Queue uint64 `json:"queue,omitempty"`
	// Presents is set if the present values that the output is still owed are older, and so go too.
	Presents bool `json:"presents,omitempty"`
	// MoreCalls counts the calls, beyond the first, in which it would have taken those.
	MoreCalls uint64 `json:"more_calls,omitempty" since:"5"`
	// Gaps is set if the output has skimmed values of that queue.
	Gaps *Gaps `json:"gaps,omitempty" since:"7"`
}

// Gaps says that so many of the values from After on, up to an Expiry's Through, have been Taken already.
type Gaps struct {
	After uint64 `json:"after"`
	Taken uint64 `json:"taken"`
}

// Overflow is how a Body stood when it went well past its limit, and is zero while it is not. The leader measures
// growth from there, and keeps it in the log so that the next leader does not allow as much again. It is never modified.
type Overflow struct {
	Program ident.Hash `json:"program,omitzero"`
	// Peak is the most that the Body stored before any state had grown.
	Peak   int64             `json:"peak,omitempty"`
	States map[int]StateMark `json:"states,omitempty"`
	Loops  []LoopMeasure     `json:"loops,omitempty"`
}

// StateMark is the size of a component's state then, and when it was first seen to have Taken so many values.
type StateMark struct {
	Bytes int64  `json:"b,omitempty"`
	Fed   int64  `json:"f,omitempty"`
	Taken uint64 `json:"t,omitempty"`
}

// LoopMeasure is where a Loop stands. Its counts of values mean something only as differences.
type LoopMeasure struct {
	// Bytes is held by the loop and all that it feeds, and DelayedBytes of that is in its delays.
	Bytes, DelayedBytes int64
	// Delayed counts the values in its delays. Supplied counts those that have come into the loop,
	// less those that wait on its connections. Unless the loop makes more, Delayed rises no faster.
	Delayed, Supplied int64
}

// MaxClaim bounds the values that an effect has claimed but not confirmed.
const MaxClaim = 4096

// Reserve has the holders fetch blobs that a record is about to name, and keep them until an Unreserve.
// They count toward the Body's limit meanwhile.
type Reserve struct {
	// Maker is the member that has them.
	Maker view.MemberID `json:"maker"`
	Blobs []blob.ID     `json:"blobs"`
}

// Obstacle says why an effect's last attempt at a value failed, and that it will try again.
type Obstacle struct {
	Seq   uint64 `json:"seq"`
	Cause string `json:"cause"`
}
