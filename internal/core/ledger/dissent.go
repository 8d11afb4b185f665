package ledger

import (
	"encoding/binary"
	"encoding/json"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A leader proposes only what it has accepted, so a replica that rejects a committed record has another
// state than that leader had. To show a difference that changes no verdict yet, some records carry a sum of the state.

// Dissent is the first committed record that a Ledger has rejected under CurrentRules.
type Dissent struct {
	// Index is that of its entry, or 0 if there is none.
	Index  uint64 `json:"index"`
	Reason string `json:"reason"`
	// Overruled says that the record itself settles who is right.
	Overruled bool `json:"overruled,omitempty"`
}

var errOtherState = reject(Invalid, "the leader had another state")

func (l *Ledger) dissent(record []byte, rejection *Rejection) {
	if l.rejected++; l.rejected == 1 {
		l.firstRejection = rejection.Reason
	}
	var command Command
	if r := wire.NewReader(record); r.Uint() == kindCommand {
		_ = json.Unmarshal(r.Bytes(), &command) // a malformed one brings no rules
	}
	if l.Dissent.Index == 0 && (l.View.Mended() || command.Rules != 0) {
		l.Dissent = Dissent{Index: l.Index, Reason: rejection.Reason, Overruled: command.Overrules}
	}
}

// sumFor is the Sum that a command carries. Only format 2 could leave the layouts different, so only its end covers them.
func (b *Metadata) sumFor(c *Command) uint64 {
	sum := b.sum()
	if c.Rules != 0 {
		sum += b.shelf.layoutSum()
	}
	return sum | 1
}

// sum covers what verdicts depend on. Logs hold it, so it must stay as it is when the state gains fields.
// It leaves out the counts of steps and of failures, which sound replicas of format 1 began at different places.
func (b *Metadata) sum() (sum uint64) {
	text := wire.AppendUints(append(wire.Borrow(), b.View.Head[:]...), b.LastID)
	for i := range b.Accounts {
		a := &b.Accounts[i]
		text = wire.AppendUints(text, a.ID, a.Version, uint64(a.Bytes), uint64(a.Timers))
	}
	for i := range b.Flows {
		f := &b.Flows[i]
		text = wire.AppendUints(text, f.ID, f.Head, f.Reader, f.Acked, f.Claimed, f.Dropped)
	}
	text = wire.AppendUints(text, b.Cursors...)
	for i := range b.Doubts {
		text = wire.AppendUints(wire.AppendBytes(text, b.Doubts[i].Component), b.Doubts[i].Seq)
	}
	sum = sumOf(text)
	for _, s := range b.Senders { // adding is the same in any order
		text = wire.AppendUints(wire.AppendBytes(text[:0], s.Input), s.ID, s.Cursor)
		sum += sumOf(text)
	}
	wire.GiveBack(text)
	return sum
}

func sumOf(text []byte) uint64 {
	hash := ident.Sum(text)
	return binary.LittleEndian.Uint64(hash[:])
}

func (l *Ledger) layoutSum() (sum uint64) {
	for c := range l.Accounts {
		if layouts := l.Layouts(c); len(layouts) > 0 {
			text := wire.AppendUints(nil, l.Accounts[c].ID)
			for _, layout := range layouts {
				text = wire.AppendBytes(text, layout.Type)
			}
			sum += sumOf(text)
		}
	}
	return sum
}

// The rules record is the first of its term, so nothing is unsaved.
func (t *Speculative) layoutSum() uint64 { return t.saved.layoutSum() }

// Tally describes a Ledger that format 2 has left, for comparing it with the others' before the rules record.
type Tally struct {
	Index uint64 `json:"index"`
	// Sum is what that record would carry.
	Sum uint64 `json:"sum"`
	// A Ledger that rejected records has come less far by these.
	Height uint64 `json:"height"`
	Sends  uint64 `json:"sends"`
	Made   uint64 `json:"made"`
	Taken  uint64 `json:"taken"`
	Acked  uint64 `json:"acked"`
}

// Tally reads the stored layouts, so it is no call for every round.
func (l *Ledger) Tally() Tally {
	t := Tally{Index: l.Index, Sum: l.sumFor(&Command{Rules: CurrentRules}), Height: l.View.Height, Sends: l.Uses}
	for i := range l.Flows {
		t.Made, t.Acked = t.Made+l.Flows[i].Head, t.Acked+l.Flows[i].Acked
	}
	for _, cursor := range l.Cursors {
		t.Taken += cursor
	}
	return t
}

// Reaches reports whether t has come at least as far as other in every way. A chain that is shorter has taken no
// plan since it broke off, and its counts may be of another program.
func (t Tally) Reaches(other Tally) bool {
	if t.Height != other.Height {
		return t.Height > other.Height
	}
	return t.Sends >= other.Sends && t.Made >= other.Made && t.Taken >= other.Taken && t.Acked >= other.Acked
}

// reportRepair leaves word of what no repair can find again.
func (b *Metadata) reportRepair() {
	const cause = "the holders differed before the upgrade, and the Body has gone on from the one that had come furthest; " +
		"components that ran on another may have saved wrong state, and values or actions may have been repeated"
	b.appendFailures(Failure{Component: "upgrade", Cause: cause}.Append(nil))
}
