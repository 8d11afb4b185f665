package ledger

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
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
	Plan            *Plan            `json:"plan,omitempty"`
	Reconfiguration *Reconfiguration `json:"reseat,omitempty"`
	Remove          *MemberID        `json:"remove,omitempty"`
	// Rules brings the Body under CurrentRules. It comes alone, or with Found.
	Rules int `json:"rules,omitempty"`
	// Overrules comes with Rules if the holders differed, and the leader's state was found to be the right one.
	Overrules bool `json:"overrules,omitempty"`

	// Continuity records that members ask for.
	Invite   *Invite           `json:"invite,omitempty"`
	Join     *Join             `json:"join,omitempty"`
	Update   *Update           `json:"update,omitempty"`
	Retire   *Retire           `json:"retire,omitempty"`
	Grant    *Token            `json:"grant,omitempty"`
	End      *Ending           `json:"end,omitempty"`
	Release  *struct{}         `json:"release,omitempty"`
	Settings *Settings         `json:"settings,omitempty"`
	Label    map[string]string `json:"label,omitempty"`
	Deploy   *Deploy           `json:"deploy,omitempty"`
	Settle   *Settle           `json:"settle,omitempty"`
	Dismiss  *Dismiss          `json:"dismiss,omitempty"`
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
	// Unreserve ends the reservations with these numbers. Only the leader makes it, or a Reserve.
	Reserve   *Reserve `json:"reserve,omitempty"`
	Unreserve []uint64 `json:"unreserve,omitempty"`
	// Expire and Overflow are the leader's too.
	Expire   []Expiry  `json:"expire,omitempty"`
	Overflow *Overflow `json:"overflow,omitempty"`
	// Barrier changes nothing. Once it is saved, so is everything before it. With Audit, it has a Sum.
	Barrier *struct{} `json:"barrier,omitempty"`
	Audit   bool      `json:"-"`
}

// Found is the first record of a Body.
type Found struct {
	Nonce    uint64     `json:"nonce"`
	Founder  Member     `json:"founder"`
	Ancestor ident.Body `json:"ancestor,omitzero"`
	// AncestorHead is where the ancestor's chain stood.
	AncestorHead ident.Hash `json:"ancestor_head,omitzero"`
	Held         bool       `json:"held,omitempty"`
}

// Reconfiguration changes the holders, and may give one member a new replica id among the learners.
type Reconfiguration struct {
	Holders   Holders `json:"holders"`
	For       Host    `json:"for,omitzero"`
	ReplicaID uint64  `json:"seat,omitempty"`
	// Confirms marks the record after a joint state, which changes nothing but clears View.Parting.
	Confirms bool `json:"confirms,omitempty"`
}

// Join adds a member. Only Name, Key, Offers, Addrs and Declines of Member are read.
type Join struct {
	// Secret is the hash of the secret that the joiner showed.
	Secret ident.Hash `json:"secret"`
	Member Member     `json:"member"`
}

// Update replaces those facts about a member that are set.
type Update struct {
	Name      string    `json:"name"`
	Offers    *[]string `json:"offers,omitempty"`
	Addrs     *[]string `json:"addrs,omitempty"`
	Declines  *bool     `json:"declines,omitempty"`
	Withholds *bool     `json:"withholds,omitempty"`
	// DiskShare is set only under the mended rules.
	DiskShare *int64 `json:"disk_share,omitempty"`
}

// Retire starts a member's removal. The member leaves the View once its replica is handed over.
type Retire struct {
	Name string `json:"name"`
	// KeepThree refuses the removal if it would leave too few members for three holders.
	KeepThree bool `json:"keep_three,omitempty"`
	// Ending says what becomes of all that the member issued.
	Ending *Ending `json:"ending,omitempty"`
}

// Deploy replaces the program. It is refused if it would discard saved data of a component
// that Discard does not name; the Result then lists what would go.
type Deploy struct {
	Program *shape.Program `json:"program,omitempty"`
	Discard []string       `json:"discard,omitempty"`
	// Whole, if set, is the program as a blob, and Program is then only its Outline.
	Whole *blob.ID `json:"whole,omitempty"`
	// Hash and Edit stand for Program in the chain. The ledger fills them in.
	Hash ident.Hash  `json:"hash,omitzero"`
	Edit *shape.Edit `json:"edit,omitempty"`
}

// Verdict is a decision about values in doubt.
type Verdict string

// The verdicts.
const (
	Done    Verdict = "done"     // the action happened; forget the value
	NotDone Verdict = "not-done" // it did not happen; keep the value for the owner
	Retry   Verdict = "retry"    // put the value at the end of the outbox again
	Drop    Verdict = "drop"     // give it up
)

// Settle decides the values from First to Last that are in doubt, or that the effect is stuck on.
type Settle struct {
	Component string  `json:"component"`
	First     uint64  `json:"first"`
	Last      uint64  `json:"last"`
	Verdict   Verdict `json:"verdict"`
}

// OpenSender asks for a sender id. Opening a Name again gives a new id that carries on from the
// same cursor, and shuts out the old id. A sender without a name is evicted when there are too many.
type OpenSender struct {
	Input string `json:"input"`
	Name  string `json:"name,omitempty"`
	// Nonce is random, and the same when the command is repeated.
	Nonce uint64 `json:"nonce"`
}

// OpenReader makes Reader, which is random and not zero, the one reader of an output.
type OpenReader struct {
	Output string `json:"output"`
	Reader uint64 `json:"reader"`
	// After, if set, acknowledges everything up to it.
	After *uint64 `json:"after,omitempty"`
}

// Claim sets how far an effect's host may act: up to Seq. A lower Seq gives claims back.
type Claim struct {
	Component string `json:"component"`
	Tenure    uint64 `json:"tenure"`
	Seq       uint64 `json:"seq"`
	// Lease is for how long from now the host may begin actions, under this claim or an earlier one.
	// In format 1 it is absent, and was timing.FirstLease.
	Lease time.Duration `json:"lease,omitempty"`
	// Obstacle is set while the effect is failing on a value.
	Obstacle *Obstacle `json:"obstacle,omitempty"`
	Rest     Rest      `json:"rest,omitzero"`
}

// Ack confirms an outbox's values up to Seq. Reader is the output's reader or the effect's tenure.
type Ack struct {
	Component string `json:"component"`
	Reader    uint64 `json:"reader"`
	Seq       uint64 `json:"seq"`
	// Results go to an effect's inbox, in binary form, and Failures to the error stream.
	Results  [][]byte  `json:"results,omitempty"`
	Failures []Failure `json:"failures,omitempty"`
	// PackedResults and PackedFailures take their place if any is large. See Command.Pack.
	PackedResults  []byte `json:"packed_results,omitempty"`
	PackedFailures []byte `json:"packed_failures,omitempty"`
	// Unsure lists actions that may or may not have happened. They are kept as in doubt.
	Unsure []uint64 `json:"unsure,omitempty"`
	// Inbox, unless 0, is the TypeTag of the results.
	Inbox uint32 `json:"inbox,omitempty"`
	Rest  Rest   `json:"rest,omitzero"`
	// An ended tenure may send one of these in place of a Seq.
	Early []Outcome `json:"early,omitempty"`
	Close *Close    `json:"close,omitempty"`
	Late  *Late     `json:"late,omitempty"`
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
	// Cursor answers OpenReader, Claim and Ack: the last value that is acknowledged or dropped.
	Cursor uint64 `json:"cursor,omitempty"`
	// Duty also answers Claim.
	Duty *Duty `json:"duty,omitempty"`
	// Refused answers a record of Acks with the positions of those that had no effect.
	Refused []int `json:"refused,omitempty"`
	// Bookmark answers a Bookmark that has no Text.
	Bookmark string `json:"bookmark,omitempty"`
	// Changes answers Deploy, also when it is refused.
	Changes []Change `json:"changes,omitempty"`
	// Dismissed answers Dismiss.
	Dismissed Troubles `json:"dismissed,omitempty"`
}

// Sender is the log's record of one sender. Its values are numbered from 1.
type Sender struct {
	ID    uint64 `json:"id"`
	Input string `json:"input"`
	Name  string `json:"name,omitempty"`
	Nonce uint64 `json:"nonce,omitempty"`
	// Every value up to Cursor is decided: lost if it is in Skipped, otherwise saved.
	Cursor  uint64  `json:"cursor"`
	Skipped []Range `json:"skipped,omitempty"`
	// Forgotten is the last value for which the log no longer knows which.
	Forgotten uint64 `json:"forgotten,omitempty"`
	// Digest is kept for a named sender, until its values change their type.
	Digest *Digest `json:"digest,omitempty"`
	// Used orders senders for eviction.
	Used uint64 `json:"used,omitempty"`
	// Source marks the sender of a source's tenure.
	Source bool `json:"source,omitempty"`

	// found is what inputOf last returned.
	found input
}

// Range is the sequence numbers from First to Last.
type Range struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// Change says what a deploy does to one component.
type Change struct {
	Component string `json:"component"`
	// Action is "added", "edited", "renamed" or "removed", or in a preview "kept". Components that are not listed keep everything.
	Action string `json:"action"`
	// To is the new name of a component that is renamed.
	To string `json:"to,omitempty"`
	// Discards describes saved data that would go, and is empty if none would.
	Discards []string `json:"discards,omitempty"`
	// Notes say why, or what becomes of what is kept.
	Notes []string `json:"notes,omitempty"`
	// Unfinished is set if some of Discards holds only until the old program has finished the values that wait.
	Unfinished bool `json:"unfinished,omitempty"`
}

// Doubt is a value that an effect claimed and never confirmed.
type Doubt struct {
	Component string `json:"component"`
	Seq       uint64 `json:"seq"`
	Host      string `json:"host"`
	Tenure    uint64 `json:"tenure"`
	Epoch     uint64 `json:"epoch"`
	// NotDone is set once the host has said that it never acted.
	NotDone bool `json:"not_done,omitempty"`
	// Value is in the binary form of the component's outbox type. Only reports carry it.
	Value []byte `json:"value,omitempty"`
	// Named is a blob.Ref in its place, until the gateway has fetched that.
	Named []byte `json:"named,omitempty"`
}

// Link is one record of the continuity chain. Hash is the SHA-256 of Record, which is a
// Command in JSON whose Prev is the Hash before. The first Hash is the Body's identity.
type Link struct {
	Height uint64     `json:"height"`
	Time   int64      `json:"time"`
	Hash   ident.Hash `json:"hash"`
	Record []byte     `json:"record"`
}

// Traffic counts what has passed through one component.
type Traffic struct {
	// In counts the values consumed, Out those emitted or handed, and Waiting those queued for it.
	In, Out, Waiting uint64
	// Unacknowledged counts the values in its outbox.
	Unacknowledged uint64
	StateBytes     int64
	Timers         int
	// Failed counts what it has put in the error stream.
	Failed uint64
}
