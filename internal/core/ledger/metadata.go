package ledger

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Metadata holds everything that a verdict on a record depends on, and nothing bulky but unfinished parcels.
type Metadata struct {
	View  *View  `json:"view"`
	Graph *Graph `json:"-"`
	// Time is the Body's time at the last entry, in Unix nanoseconds.
	Time int64 `json:"time"`
	// SentAt is when a value last entered an inbox, in the epoch SentIn.
	SentAt int64  `json:"sent_at,omitempty"`
	SentIn uint64 `json:"sent_in,omitempty"`
	// Deployed is when the program was.
	Deployed Noted `json:"deployed,omitzero"`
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

	Accounts []Account `json:"accounts"` // by component
	Flows    []Flow    `json:"flows"`    // by stream
	Cursors  []uint64  `json:"cursors"`  // by edge: the last value consumed
	// FormerBranches has, by edge, those that are not the deployed program's. It is replaced, never modified.
	FormerBranches map[int]Branches `json:"former_branches,omitempty"`

	Senders    map[uint64]*Sender `json:"senders"`
	SpentNames spentNames         `json:"spent_names,omitempty"`
	// SpentBriefly has the latest brief names that were evicted, oldest first. It is replaced, never modified.
	SpentBriefly spentNames `json:"spent_briefly,omitempty"`
	// SpentUnder has, by input, the earlier names under which it may have spent some. It and Numberings are replaced, never modified.
	SpentUnder map[string][]string `json:"spent_under,omitempty"`
	// Numberings has the names of outputs that have been higher than any that has the name now.
	Numberings map[string]numbering `json:"numberings,omitempty"`
	// FormerTypes has, by tag, the types of senders' Eras that do not hold their own. It too is replaced.
	FormerTypes map[uint32]string `json:"former_types,omitempty"`
	// Uses counts sends and opens, to tell which sender was used least recently.
	Uses uint64 `json:"uses"`
	// Nonces holds those of the latest continuity records.
	Nonces []uint64 `json:"nonces,omitempty"`
	Losses []Loss   `json:"losses,omitempty"`
	Doubts []Doubt  `json:"doubts,omitempty"`
	// Stalls has the value that each effect is failing on, and Failing the failed values that the
	// owner has not dismissed. DismissedErrors is where the error stream stood at the last dismissal.
	Stalls          []Trouble `json:"stalls,omitempty"`
	Failing         Troubles  `json:"failing,omitempty"`
	DismissedErrors uint64    `json:"dismissed_errors,omitempty"`
	troubleEdits    uint64

	Overflow Overflow `json:"overflow,omitzero"`

	// Reserved holds the blobs that records are about to name, oldest first.
	Reserved []Reservation      `json:"reserved,omitempty"`
	reserved map[blob.ID]uint64 // its index, or nil

	Parcels []Parcel `json:"parcels,omitempty"`
	// implied counts the bytes that the log has only quoted or packed, since the last checkpoint.
	implied int

	shelf shelf
}

// Account is one component's progress.
type Account struct {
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
	Due        int64  `json:"d,omitempty"`
	Clock      int64  `json:"n,omitempty"`
	ClockEpoch uint64 `json:"e,omitempty"`
	Last       Turn   `json:"l,omitzero"`
	// Added is the deploy that added the component, if later ones have come before it could run.
	Added Noted `json:"a,omitzero"`
	// Bookmark is what a source keeps from one tenure to the next.
	Bookmark string `json:"k,omitempty"`
}

// Flow is one stream's progress. Its values are numbered from 1.
type Flow struct {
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
	// Shared has the numbers that another output has had under its name. A watcher may come back with one at any time.
	Shared Range `json:"b,omitzero"`
	// Leased is set from a tenure that ended with claims until a successor has confirmed an action.
	Leased bool `json:"l,omitempty"`
	// Lease is that of the last claim. A successor claims nothing until the one before has run out.
	Lease time.Duration `json:"s,omitempty"`
	// Doubtful is the last action that the Body's ancestor may have done.
	Doubtful uint64 `json:"d,omitempty"`
	Duty     *Duty  `json:"e,omitempty"`
}

// shelf takes the bulk that accepted records carry.
type shelf interface {
	// last is the chunk's last value with its length, or nil if that has not been found.
	addChunk(stream int, chunk Chunk, last []byte)
	// value returns one that is waiting in a stream.
	value(stream int, seq uint64) []byte
	// put stores a value, or deletes it if it is empty.
	put(folder folder, key, value []byte)
	// write is put for each of a Part's writes.
	write(folder folder, writes []byte, named bool)
	// keepDoubt copies a value out of an outbox, and requeue appends such a copy as chunk.
	keepDoubt(stream int, seq uint64)
	forgetDoubt(stream int, seq uint64)
	requeue(stream int, seq uint64, chunk Chunk)
	// letGo follows the end of a reservation.
	letGo(id blob.ID)
	// layoutSum covers the earlier layouts of all stored state.
	layoutSum() uint64
	// leave comes just before a deploy.
	leave(k *carry)
	// reshape follows a deploy. kept gives each new stream's old position, or None.
	reshape(program []byte, kept []int, dropped []folder)
}

// The kinds of record.
const (
	kindSend     = iota + 1
	kindLongStep // only in logs of format 1
	kindCommand
	kindPiece
	kindUnwrap
	kindSendAfter
	kindStep
	kindAcks
)

// Rejection is the verdict on a record that changed nothing.
type Rejection struct {
	Kind   RejectionKind
	Reason string
}

// RejectionKind says what a caller can do about a Rejection.
type RejectionKind uint8

// The kinds of Rejection.
const (
	Invalid    RejectionKind = iota // the record is wrong
	Superseded                      // its epoch, sender, reader or tenure is over
	Full                            // a limit is reached
	Early                           // a send follows one that is not in the log
)

func (r *Rejection) Error() string { return r.Reason }

func reject(kind RejectionKind, format string, args ...any) *Rejection {
	return &Rejection{Kind: kind, Reason: fmt.Sprintf(format, args...)}
}

var errMalformed = reject(Invalid, "malformed record")

// apply judges one record of an entry with this Raft term, and advances by it if it is accepted.
func (b *Metadata) apply(term uint64, record []byte) (Result, *Rejection) {
	r := wire.NewReader(record)
	switch kind := r.Uint(); kind {
	case kindSend, kindSendAfter:
		return Result{}, b.applySend(kind, &r)
	case kindStep, kindLongStep:
		return Result{}, b.applyStepRecord(term, kind, &r)
	case kindAcks:
		return b.applyAcks(r.Rest())
	case kindPiece:
		return Result{}, b.applyPiece(term, &r)
	case kindUnwrap:
		return Result{}, b.applyUnwrap(term, MemberID(r.Uint()))
	case kindCommand:
		var command Command
		text := r.Bytes()
		if json.Unmarshal(text, &command) != nil {
			return Result{}, errMalformed
		}
		if command.Sum != 0 && command.Sum != b.sumFor(&command) {
			return Result{}, errOtherState
		}
		if command.Continues() {
			return b.extendChain(term, &command, text, r.Rest())
		}
		return b.applyFlowCommand(&command)
	}
	return Result{}, errMalformed
}

// Encode makes the record of a command that follows everything in this Metadata.
func (b *Metadata) Encode(command Command) []byte {
	var program []byte
	if command.Continues() {
		command.Prev = b.View.Head
	}
	if command.Found == nil && (command.Plan != nil || command.Rules != 0 || command.Audit) {
		command.Sum = b.sumFor(&command)
	}
	if deploy := command.Deploy; deploy != nil && deploy.Program != nil {
		// The program travels beside the record, so that the chain stays small.
		program = deploy.storedProgram()
		command.Deploy = &Deploy{Hash: ProgramHash(program), Discard: deploy.Discard, Edit: b.editOf(deploy.Program)}
	}
	return append(wire.AppendBytes([]byte{kindCommand}, wire.MustJSON(command)), program...)
}

func (b *Metadata) applyFlowCommand(c *Command) (Result, *Rejection) {
	switch {
	case c.OpenSender != nil:
		return b.openSender(c.OpenSender)
	case c.CloseSender != nil:
		b.closeSender(*c.CloseSender)
		return Result{}, nil
	case c.OpenReader != nil:
		return b.openReader(c.OpenReader)
	case c.Bookmark != nil:
		return b.bookmark(c.Bookmark)
	case c.Claim != nil:
		return b.claim(c.Claim)
	case c.Ack != nil:
		return b.ack(c.Ack)
	case c.Counted != nil:
		return Result{}, b.countLoss(c.Counted, true)
	case c.Watch != nil:
		return Result{}, b.watch(c.Watch)
	case c.Reserve != nil:
		return Result{}, b.reserve(c.Reserve)
	case c.Unreserve != nil:
		b.unreserve(c.Unreserve)
		return Result{}, nil
	case c.Expire != nil:
		b.expire(c.Expire)
		return Result{}, nil
	case c.Overflow != nil:
		b.Overflow = *c.Overflow
		return Result{}, nil
	case c.Barrier != nil:
		return Result{}, nil
	}
	return Result{}, reject(Invalid, "the command is empty")
}

// Live reports whether the plan places the deployed program and steps can count under it.
func (b *Metadata) Live(term uint64) bool {
	return !b.Void && b.View.Plan.Term == term && b.View.Plan.Program == b.View.Program
}

// append adds values to the end of a stream. Each blob.Ref among them is a chunk of its own.
func (b *Metadata) append(stream int, values []byte) {
	for count, stretch := range blob.Stretches(values) {
		b.shelf.addChunk(stream, b.nextChunk(stream, count, stretch), nil)
	}
}

// checkValues is blob.Holds, in the one walk that a replica takes over them. If all are short and
// none is a blob.Ref, it also returns the last, with its length.
func checkValues(values []byte, count, limit int, runs bool) (last []byte, ok bool) {
	before, rest := wire.SkipShort(values, count-1)
	if one, end := wire.SkipShort(rest, 1); before+one == count && len(end) == 0 && count > 0 {
		return rest, true
	}
	return nil, blob.Holds(rest, count-before, limit, runs)
}

// appendChecked is append, given what checkValues has found.
func (b *Metadata) appendChecked(stream, count int, values, last []byte) {
	if last != nil {
		b.shelf.addChunk(stream, b.nextChunk(stream, count, values), last)
	} else {
		b.append(stream, values)
	}
}

func (b *Metadata) nextChunk(stream, count int, values []byte) Chunk {
	flow := &b.Flows[stream]
	chunk := Chunk{First: flow.Head + 1, Count: count, Epoch: b.View.Plan.Epoch, Time: b.Time, Values: values}
	if owner := int(b.Graph.ports[stream].owner); owner != None {
		host, _ := b.View.Plan.HostOf(owner)
		chunk.Member = host.Member
	}
	if flow.Head += uint64(count); b.Graph.ports[stream].inbox && b.View.Mended() {
		b.SentAt, b.SentIn = chunk.Time, chunk.Epoch
	}
	return chunk
}

// LastSent is when a value last entered an inbox, as the Body's time now has it, or 0.
func (b *Metadata) LastSent() int64 { return b.corrected(Noted{b.SentAt, b.SentIn}) }

// consumed returns the last value of a stream that no reader still needs.
func (b *Metadata) consumed(stream int) uint64 {
	if b.Graph.IsOutbox(stream) {
		return b.Flows[stream].Acked
	}
	floor := b.Flows[stream].Head
	for _, edge := range b.Graph.readersOf(stream) {
		floor = min(floor, b.Cursors[edge])
	}
	return floor
}

func (b *Metadata) newID() uint64 {
	b.LastID++
	return b.LastID
}

// clone returns Metadata that can advance on its own.
func (b *Metadata) clone(shelf shelf) Metadata {
	c := *b
	c.shelf, c.HostVersions = shelf, slices.Clone(b.HostVersions)
	c.Accounts, c.Flows, c.Cursors = slices.Clone(b.Accounts), slices.Clone(b.Flows), slices.Clone(b.Cursors)
	c.Losses, c.Doubts = slices.Clone(b.Losses), slices.Clone(b.Doubts)
	c.Stalls, c.Failing = slices.Clone(b.Stalls), slices.Clone(b.Failing)
	c.Reserved, c.reserved = slices.Clone(b.Reserved), nil
	c.Parcels, c.SpentNames = slices.Clone(b.Parcels), slices.Clip(b.SpentNames)
	for i := range c.Parcels {
		c.Parcels[i].Data = slices.Clip(c.Parcels[i].Data)
	}
	c.Senders = make(map[uint64]*Sender, len(b.Senders))
	for id, sender := range b.Senders {
		c.Senders[id] = sender.clone()
	}
	return c
}
