// Package former reads the encodings of formats 1 to 3, and translates them into today's records.
//
// Nothing writes them any more, but a folder or backup of any release must open whole, and the end of its log
// may hold records that no checkpoint has yet. So nothing here may change. Where those formats also
// judged differently, the judge keeps that in its files named former_*.go, and behind View.HasFormat3Rules.
// Any other package that needs its own state for such work also keeps it in files named former*.go.
package former

import (
	"encoding/json"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// LastFormat is the last whose encodings are read here.
const LastFormat = 3

// The kinds of record that are no longer written.
const (
	KindLongStep = 2 // format 1
	KindCommand  = 3 // formats 1 to 3
	KindPiece    = 4 // format 1; see Piece
	KindUnwrap   = 5 // format 1
	KindStep     = 7 // formats 2 and 3
)

// ReadCommand decodes the text of a KindCommand. It passes over unknown fields, as those formats did.
func ReadCommand(text []byte, command *record.Command) error { return json.Unmarshal(text, command) }
