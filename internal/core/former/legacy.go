package former

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"regexp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// SourceName returns the Body and the name that a source had in format 2, given its present ones. It takes back
// the renames and the recovery that format 3 has put in a history.
func SourceName(history []record.Command, present record.SourceName) record.SourceName {
	for _, c := range slices.Backward(history) {
		switch {
		case c.Deploy != nil && c.Deploy.Edit != nil && c.Deploy.Edit.Exact:
			present.Name = cmp.Or(c.Deploy.Edit.Was[present.Name], present.Name)
		case c.Found != nil && c.Rules != 0 && !c.Found.Ancestor.IsZero():
			present.Body = c.Found.Ancestor.String()
		}
	}
	return present
}

// signedZero finds -0.0 as format 1 wrote it in text. A hyphen and a 0 at the end of a word, as in "sensor-0", are not that.
var signedZero = regexp.MustCompile(`(?:-0\.0+|(?:^|[^\pL\d])-0)(?:$|[^\d.])`)

var rounded = regexp.MustCompile(`\d\.\d|^-?\d+$`)

// MayBeRounded reports whether a key looks as if the function fixed had made it.
func MayBeRounded(key string) bool { return rounded.MatchString(key) }

// windowCounts is the type of the state that has the counts of a window's queue: its first item, its next, and their weight.
var windowCounts = value.RecordOf(value.Field{Name: "numbers", Type: value.ListOf(value.IntType)}, value.Field{Name: "values", Type: value.ListOf(value.IntType)})

// MayHaveSpilled reports whether those counts, as stored, show a window that has dropped values and is at least a quarter full.
func MayHaveSpilled(stored []byte) bool {
	const mostItems, mostBytes = 100_000, 4 << 20
	_, mark := binary.Uvarint(stored)
	state, err := windowCounts.Decode(stored[max(mark, 0):])
	if err != nil || state.Index(0).Len() < 3 {
		return false
	}
	counts := state.Index(0).Items()
	return counts[0].Int() > 0 && (counts[1].Int()-counts[0].Int() >= mostItems || counts[2].Int() >= mostBytes/4)
}

// HasSignedZero reports whether a key seems to have been made from -0.0, which later formats write without its sign.
func HasSignedZero(key []byte) bool {
	return bytes.Contains(key, []byte("-0")) && signedZero.Match(key)
}
