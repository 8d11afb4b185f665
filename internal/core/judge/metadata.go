package judge

import (
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/former"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Metadata holds everything that a verdict on a record depends on, and nothing bulky but unfinished parcels.
type Metadata struct {
	View  *view.View   `json:"view"`
	Graph *graph.Graph `json:"-"`
	// Time is the Body's time at the last entry, in Unix nanoseconds.
	Time int64 `json:"time"`
	// SentAt is when a value last entered an inbox, in the epoch SentIn.
	SentAt int64  `json:"sent_at,omitempty"`
	SentIn uint64 `json:"sent_in,omitempty"`
	// LastTurn orders the values of one entry.
	LastTurn Turn `json:"last_turn,omitzero" since:"5"`
	// Deployed is when the program was.
	Deployed view.Noted `json:"deployed,omitzero"`
	// PathsFrom, unless nil, is an earlier deploy since which all have kept the same paths. It is replaced, never modified.
	PathsFrom *view.Noted `json:"paths_from,omitempty" since:"7"`
	// LastID is the last id given to an account, flow, sender or tenure.
	LastID uint64 `json:"last_id"`
	// Void is set from a record that was rejected until the next plan: the leader that proposed
	// it had run ahead on it, so later steps of that epoch cannot be trusted. A deploy sets it too,
	// so that going back to the old program does not revive the old epoch.
	Void bool `json:"void,omitempty"`
	// HandedOver is set if the deployed program took over from another, and may have a Handover.
	HandedOver bool `json:"handed_over,omitempty"`

	// Steps counts those that were accepted. HostVersions has, for each host of the plan, the Version
	// of its next step, and of its next shipped one.
	Steps        uint64      `json:"steps,omitempty"`
	HostVersions [][2]uint64 `json:"host_versions,omitempty"`

	Accounts []ComponentProgress `json:"accounts"` // by component
	Flows    []StreamProgress    `json:"flows"`    // by stream
	Cursors  []uint64            `json:"cursors"`  // by edge: the last value consumed
	// Skimmed has, by edge, the value up to which the untied ones are consumed too. It is replaced, never modified.
	Skimmed map[int]uint64 `json:"skimmed,omitempty" since:"7"`
	// FormerBranches has, by edge, those that are not the deployed program's. It is replaced, never modified.
	FormerBranches map[int]graph.Branches `json:"former_branches,omitempty"`

	// Senders has those that are not on the Storage. Shelved counts the others by Pool, and Tombstones the lasting names that are forgotten.
	Senders    map[uint64]*KnownSender `json:"senders"`
	Shelved    [poolCount]int          `json:"shelved,omitzero"`
	Tombstones int                     `json:"tombstones,omitempty"`
	// Registers is replaced, never modified.
	Registers  []Register `json:"registers,omitempty"`
	SpentNames SpentNames `json:"spent_names,omitempty"`
	// SpentBriefly has the latest brief names that were evicted, oldest first. It is replaced, never modified.
	SpentBriefly SpentNames `json:"spent_briefly,omitempty"`
	// SpentUnder has, by input, the earlier names under which it may have spent some. It and Numberings are replaced, never modified.
	SpentUnder map[string][]string `json:"spent_under,omitempty"`
	// Numberings has the names of outputs that have been higher than any that has the name now.
	Numberings map[string]numbering `json:"numberings,omitempty"`
	// FormerTypes has, by tag, the types of senders' Eras that do not hold their own. It too is replaced.
	FormerTypes map[uint32]string `json:"former_types,omitempty"`
	// Uses counts the records about senders, to tell which was used least recently. It rises before each change to those on the Storage.
	Uses uint64 `json:"uses"`
	// Nonces holds those of the latest continuity records.
	Nonces []uint64       `json:"nonces,omitempty"`
	Losses []record.Loss  `json:"losses,omitempty"`
	Doubts []record.Doubt `json:"doubts,omitempty"`
	// Stalls has the value that each effect is failing on, and Failing the failed values that the
	// owner has not dismissed. DismissedErrors is where the error stream stood at the last dismissal.
	Stalls          []record.Trouble `json:"stalls,omitempty"`
	Failing         record.Troubles  `json:"failing,omitempty"`
	DismissedErrors uint64           `json:"dismissed_errors,omitempty"`
	// KeepsReports is set from the record KeepReports on. Only then do SummedLosses and Unread have anything.
	KeepsReports bool `json:"keeps_reports,omitempty"`
	// SummedLosses counts what the reports that did not fit in Losses had to tell.
	SummedLosses record.Troubles `json:"summed_losses,omitempty"`
	Unread       UnreadFailures  `json:"unread,omitzero"`
	troubleEdits uint64
	// Footprints has those of sources, oldest first. It is replaced, never modified.
	Footprints []record.Footprint `json:"footprints,omitempty" since:"5"`
	// Showings has one for each display that a screen has had. It is replaced, never modified.
	Showings []record.Showing `json:"showings,omitempty" since:"6"`
	// Told is from the last record.Tell. It is replaced, never modified.
	Told []record.Told `json:"told,omitempty"`

	Overflow record.Overflow `json:"overflow,omitzero"`
	// Dispute is the stretch of the state in which holders differ, while none is known to be right.
	Dispute *record.Inspect `json:"dispute,omitempty" since:"5"`

	// Reserved holds the blobs that records are about to name, oldest first.
	Reserved []Reservation      `json:"reserved,omitempty"`
	reserved map[blob.ID]uint64 // its index, or nil

	Parcels []Parcel `json:"parcels,omitempty"`
	// Implied counts the bytes that the log has only quoted or packed, since the last checkpoint.
	Implied int `json:"-"`

	shelf Storage
	// Habit is the memory that a large entry uses. No verdict depends on it.
	Habit prefetch.Habit `json:"-"`
}

// ComponentProgress is one component's progress.
type ComponentProgress struct {
	// ID prefixes the component's state, and changes when a deploy discards it.
	ID uint64 `json:"i"`
	// Version counts the accepted steps that had a Part for the component.
	Version uint64 `json:"v,omitempty"`
	Bytes   int64  `json:"b,omitempty"`
	Timers  int64  `json:"t,omitempty"`
	// Failed counts what the component has put in the error stream.
	Failed uint64 `json:"f,omitempty"`
	// Unmet is the part of its unpassed count that deploys caused, as by giving it a source that had already emitted.
	Unmet int64 `json:"unmet,omitempty"`
	// Begun is set once the component has taken a step since it was last edited.
	Begun bool `json:"g,omitempty"`
	// Converted is set if a deploy has changed the type of the state, and kept it.
	Converted bool `json:"c,omitempty"`
	// Clock, Due and Last are those of the last Part that had any, which is from ClockEpoch.
	Due        int64       `json:"d,omitempty"`
	Clock      int64       `json:"n,omitempty"`
	ClockEpoch uint64      `json:"e,omitempty"`
	Last       record.Turn `json:"l,omitzero"`
	// Added is the deploy that added the component, if later ones have come before it could run.
	Added view.Noted `json:"a,omitzero"`
	// Bookmark is what a source keeps from one tenure to the next.
	Bookmark string `json:"k,omitempty"`
	// Formerly is from record.Legacy.
	Formerly *record.SourceName `json:"formerly,omitempty"`
}

// StreamProgress is one stream's progress. Its values are numbered from 1.
type StreamProgress struct {
	// ID prefixes the stream's values, and changes when a deploy discards them.
	ID      uint64 `json:"i"`
	Head    uint64 `json:"h,omitempty"`
	Watched bool   `json:"w,omitempty"`
	// An outbox has one Reader, which has confirmed up to Acked and may act up to Claimed.
	Reader  uint64 `json:"r,omitempty"`
	Acked   uint64 `json:"a,omitempty"`
	Claimed uint64 `json:"c,omitempty"`
	// OpenedAs is the name under which an output's Reader opened it.
	OpenedAs string `json:"o,omitempty"`
	// Dropped is the last value that an outbox has let go, read or not, for its age or bulk or under an earlier keep.
	Dropped uint64 `json:"x,omitempty"`
	// Reused is the first number that a reader may know for another value. It is 0 once a reader has resumed.
	Reused uint64 `json:"u,omitempty"`
	// Leased is set from a tenure that ended with claims until a successor has confirmed an action.
	Leased bool `json:"l,omitempty"`
	// Lease is that of the last claim. A successor claims nothing until the one before has run out.
	Lease time.Duration `json:"s,omitempty"`
	// NotesTries is set if the last claim had a Tried. Resumable is that claim's too.
	NotesTries bool `json:"notes_tries,omitempty"`
	Resumable  bool `json:"resumable,omitempty"`
	// Doubtful is the last action that the Body's ancestor may have done.
	Doubtful uint64       `json:"d,omitempty"`
	Duty     *record.Duty `json:"e,omitempty"`
	// FromOutside is set for the inbox of a source that a deploy has moved from another broker to the Body's own.
	FromOutside bool `json:"from_outside,omitempty"`
	// Screened is set while a screen has the display whose outbox this is, or has only just lost it.
	Screened bool `json:"screened,omitempty" since:"7"`
}

// New returns the Metadata of a Body that is yet to be founded.
func New(shelf Storage) Metadata {
	return Metadata{View: &view.View{}, Graph: graph.Empty, Flows: make([]StreamProgress, 1), Senders: map[uint64]*KnownSender{}, shelf: shelf}
}

// Judge judges one record of an entry with this Raft term, and advances by it if it is accepted.
func (b *Metadata) Judge(term uint64, rec []byte) (record.Result, *record.Rejection) {
	r := wire.NewReader(rec)
	switch kind := r.Uint(); kind {
	case record.KindSend, record.KindSendAfter:
		return record.Result{}, b.applySend(kind, &r)
	case record.KindStep, former.KindStep, former.KindLongStep:
		return record.Result{}, b.applyStepRecord(term, kind, &r)
	case record.KindAcks:
		return b.applyAcks(r.Rest())
	case record.KindBrokerStep:
		return record.Result{}, b.applyBrokerStep(&r)
	case record.KindStamp:
		return record.Result{}, b.applyStamp(&r)
	case former.KindPiece:
		return record.Result{}, b.applyPiece(term, &r)
	case former.KindUnwrap:
		return record.Result{}, b.applyUnwrap(term, view.MemberID(r.Uint()))
	case record.KindCommand, former.KindCommand:
		return b.applyCommand(term, rec)
	}
	return record.Result{}, record.ErrMalformed
}

// ReadCommand decodes the record of a command, of any format. It also returns the command's text, and what follows it: a deploy's program, or the secret of settings.
func ReadCommand(rec []byte) (command record.Command, text, program []byte, err error) {
	r := wire.NewReader(rec)
	kind, text := r.Uint(), r.Bytes()
	switch kind {
	case record.KindCommand:
		err = wire.StrictJSON(text, &command)
	case former.KindCommand:
		err = former.ReadCommand(text, &command)
	default:
		err = wire.ErrMalformed
	}
	if program = r.Rest(); err == nil && command.Deploy != nil {
		end := len(program) - command.Deploy.QueuedBytes
		if end < 0 || end > len(program) {
			return command, text, nil, wire.ErrMalformed
		}
		program, command.Deploy.Queued = program[:end:end], program[end:]
	}
	return command, text, program, err
}

func (b *Metadata) applyCommand(term uint64, rec []byte) (record.Result, *record.Rejection) {
	command, text, program, err := ReadCommand(rec)
	if err != nil {
		return record.Result{}, record.ErrMalformed
	}
	if rejection := b.checkVersion(&command); rejection != nil {
		return record.Result{}, rejection
	}
	if command.Sum != 0 && command.Sum != b.SumFor(&command) {
		return record.Result{}, errOtherState
	}
	if command.Continues() {
		return b.extendChain(term, &command, text, program)
	}
	return b.applyFlowCommand(&command)
}

// Encode makes the record of a command that follows everything in this Metadata.
func (b *Metadata) Encode(command record.Command) []byte {
	var program []byte
	if command.Continues() {
		command.Prev = b.View.Head
	}
	if command.Found == nil && (command.Plan != nil || command.Rules != 0 || command.Raise != 0 || command.Audit) {
		command.Sum = b.SumFor(&command)
	}
	if deploy := command.Deploy; deploy != nil && deploy.Program != nil {
		// The program travels beside the record, so that the chain stays small.
		program = deploy.StoredProgram()
		command.Deploy = &record.Deploy{Hash: graph.ProgramHash(program), Discard: deploy.Discard, Edit: b.EditOf(deploy.Program), QueuedBytes: len(deploy.Queued), SamePaths: deploy.SamePaths}
		program = slices.Concat(program, deploy.Queued)
	}
	if command.Settings != nil && !command.Settings.RelaySecret.IsZero() {
		// So does the secret, since any watcher may read the chain.
		secret, shown := command.Settings.RelaySecret, *command.Settings
		shown.RelaySecret = ident.Hash{}
		program, command.Settings = secret[:], &shown
	}
	if command.Update != nil {
		command.Update, program = hideSeals(*command.Update)
	}
	return append(wire.AppendBytes([]byte{record.KindCommand}, wire.MustJSON(command)), program...)
}

func (b *Metadata) applyFlowCommand(c *record.Command) (record.Result, *record.Rejection) {
	switch {
	case c.OpenSender != nil:
		return b.openSender(c.OpenSender)
	case c.CloseSender != nil:
		b.closeSender(*c.CloseSender)
		return record.Result{}, nil
	case c.Conclude != nil:
		return b.conclude(c.Conclude)
	case c.ShelveSenders != nil:
		b.shelve(c.ShelveSenders)
		return record.Result{}, nil
	case c.ForgetSenders != nil:
		b.forget(c.ForgetSenders)
		return record.Result{}, nil
	case c.OpenReader != nil:
		return b.openReader(c.OpenReader)
	case c.Bookmark != nil:
		return b.bookmark(c.Bookmark)
	case c.Claim != nil:
		return b.claim(c.Claim)
	case c.Ack != nil:
		return b.ack(c.Ack)
	case c.Screens != nil:
		return record.Result{}, b.moveDisplays(c.Screens)
	case c.Shown != nil:
		return b.noteShown(c.Shown)
	case c.Counted != nil:
		return record.Result{}, b.countLoss(c.Counted, true)
	case c.Refused != nil:
		b.noteRefusal(c.Refused)
		return record.Result{}, nil
	case c.Unconfirmed != nil:
		return record.Result{}, b.noteUnconfirmed(c.Unconfirmed)
	case c.BrokerAccess != nil:
		return record.Result{}, b.applyBrokerAccess(c.BrokerAccess)
	case c.Watch != nil:
		return record.Result{}, b.watch(c.Watch)
	case c.Reserve != nil:
		return record.Result{}, b.reserve(c.Reserve)
	case c.Unreserve != nil:
		b.unreserve(c.Unreserve)
		return record.Result{}, nil
	case c.Expire != nil:
		b.expire(c.Expire)
		return record.Result{}, nil
	case c.Overflow != nil:
		b.Overflow = *c.Overflow
		return record.Result{}, nil
	case c.Tell != nil:
		return record.Result{}, b.tell(c.Tell)
	case c.KeepReports != nil:
		b.keepReports()
		return record.Result{}, nil
	case c.Barrier != nil && c.Disputed:
		b.Dispute = c.Inspect
		return record.Result{}, nil
	case c.Barrier != nil:
		if c.Inspect != nil {
			b.Dispute = nil
		}
		return record.Result{Inspect: c.Inspect}, nil
	}
	return record.Result{}, record.Reject(record.Invalid, "the command is empty")
}

// Live reports whether the plan places the deployed program and steps can count under it.
func (b *Metadata) Live(term uint64) bool {
	return !b.Void && b.View.Plan.Term == term && b.View.Plan.Program == b.View.Program
}

// AppendValues adds values to the end of a stream. Each blob.Ref among them is a chunk of its own.
func (b *Metadata) AppendValues(stream int, values []byte) {
	for count, stretch := range blob.Stretches(values) {
		b.shelf.AddChunk(stream, b.nextChunk(stream, count, stretch), nil)
	}
}

// appendChecked is append, given what checkValues has found.
func (b *Metadata) appendChecked(stream, count int, values, last []byte) {
	if last != nil {
		b.shelf.AddChunk(stream, b.nextChunk(stream, count, values), last)
	} else {
		b.AppendValues(stream, values)
	}
}

func (b *Metadata) nextChunk(stream, count int, values []byte) record.Chunk {
	flow := &b.Flows[stream]
	chunk := record.Chunk{First: flow.Head + 1, Count: count, Epoch: b.View.Plan.Epoch, Time: b.takeTurn(stream), Values: values}
	if owner := b.Graph.Owner(stream); owner != graph.None {
		host, _ := b.View.Plan.HostOf(owner)
		chunk.Member = host.Member
	}
	if flow.Head += uint64(count); b.Graph.IsInbox(stream) && b.View.HasFormat3Rules() {
		b.SentAt, b.SentIn = chunk.Time, chunk.Epoch
	}
	return chunk
}

// LastSent is when a value last entered an inbox, as the Body's time now has it, or 0.
func (b *Metadata) LastSent() int64 { return b.Corrected(view.Noted{At: b.SentAt, Epoch: b.SentIn}) }

func (b *Metadata) newID() uint64 {
	b.LastID++
	return b.LastID
}

// Clone returns Metadata that can advance on its own.
func (b *Metadata) Clone(shelf Storage) Metadata {
	c := *b
	c.Habit = prefetch.Habit{}
	c.shelf, c.HostVersions = shelf, slices.Clone(b.HostVersions)
	c.Accounts, c.Flows, c.Cursors = slices.Clone(b.Accounts), slices.Clone(b.Flows), slices.Clone(b.Cursors)
	c.Losses, c.Doubts = slices.Clone(b.Losses), slices.Clone(b.Doubts)
	c.SummedLosses, c.Unread.Bytes = slices.Clone(b.SummedLosses), maps.Clone(b.Unread.Bytes)
	c.Stalls, c.Failing = slices.Clone(b.Stalls), slices.Clone(b.Failing)
	c.Reserved, c.reserved = slices.Clone(b.Reserved), nil
	c.Parcels, c.SpentNames = slices.Clone(b.Parcels), slices.Clip(b.SpentNames)
	for i := range c.Parcels {
		c.Parcels[i].Data = slices.Clip(c.Parcels[i].Data)
	}
	c.Senders = make(map[uint64]*KnownSender, len(b.Senders))
	for id, sender := range b.Senders {
		c.Senders[id] = &KnownSender{Sender: *sender.Clone(), found: sender.found}
	}
	return c
}
