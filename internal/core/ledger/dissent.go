package ledger

import (
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A leader proposes only what it has accepted, so a replica that rejects a committed record has another
// state than that leader had. To show a difference that changes no verdict yet, some records carry a sum of the state.

// Dissent is the first committed record that a Ledger has rejected under MendedRules.
type Dissent struct {
	// Index is that of its entry, or 0 if there is none.
	Index  uint64 `json:"index"`
	Reason string `json:"reason"`
	// Overruled says that the record itself settles who is right.
	Overruled bool `json:"overruled,omitempty"`
}

func (l *Ledger) dissent(rec []byte, rejection *record.Rejection) {
	if l.rejected++; l.rejected == 1 {
		l.firstRejection = rejection.Reason
	}
	command, _, _, _ := judge.ReadCommand(rec) // any other record brings no rules
	if l.Dissent.Index == 0 && (l.View.HasFormat3Rules() || command.Rules != 0) {
		l.Dissent = Dissent{Index: l.Index, Reason: rejection.Reason, Overruled: command.Overrules}
	}
}

func (l savedShelf) LayoutSum() (sum uint64) {
	for c := range l.Accounts {
		if layouts := l.Layouts(c); len(layouts) > 0 {
			text := wire.AppendUints(nil, l.Accounts[c].ID)
			for _, layout := range layouts {
				text = wire.AppendBytes(text, layout.Type)
			}
			sum += judge.SumOf(text)
		}
	}
	return sum
}

// The rules record is the first of its term, so nothing is unsaved.
func (t unsavedShelf) LayoutSum() uint64 { return savedShelf{t.saved}.LayoutSum() }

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
	t := Tally{Index: l.Index, Sum: l.SumFor(&record.Command{Rules: view.MendedRules}), Height: l.View.Height, Sends: l.Uses}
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
