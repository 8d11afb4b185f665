package record

import (
	"strings"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// The kinds of trouble that only News has.
const (
	Away     TroubleKind = "away"    // a member is out of the leader's reach
	BadDisk  TroubleKind = "disk"    // something is wrong with a member's disk
	Refused  TroubleKind = "refused" // no host runs a component
	NoBackup TroubleKind = "backup"  // a scheduled backup is late, or cannot be taken
)

// News tells a program that a trouble has begun for some members or components, or is over.
type News struct {
	Kind     TroubleKind `json:"kind"`
	Subjects []string    `json:"subjects"`
	Over     bool        `json:"over,omitempty"`
	// Sleeper is set if it is about a sleeper, or about components that only sleepers could run.
	Sleeper bool   `json:"sleeper,omitempty"`
	Cause   string `json:"cause,omitempty"`
	Text    string `json:"text"`
}

// NewsType is that of the streams errors and troubles.
var NewsType = value.RecordOf(
	value.Field{Name: "cause", Type: value.StringType}, value.Field{Name: "kind", Type: value.StringType},
	value.Field{Name: "over", Type: value.BoolType}, value.Field{Name: "sleeper", Type: value.BoolType},
	value.Field{Name: "subject", Type: value.StringType}, value.Field{Name: "text", Type: value.StringType},
)

// NewsOfFailure is what a program hears of a value in the error stream.
func NewsOfFailure(component, cause string) News {
	cause = Clip(cause)
	return News{Kind: Failed, Subjects: []string{component}, Cause: cause, Text: component + " failed: " + cause}
}

// Value has NewsType.
func (n News) Value() value.Value {
	return value.Record(value.String(n.Cause), value.String(string(n.Kind)), value.Bool(n.Over), value.Bool(n.Sleeper),
		value.String(strings.Join(n.Subjects, ", ")), value.String(n.Text))
}

// Append adds the news to packed values of either stream.
func (n News) Append(dst []byte) []byte {
	return wire.AppendBytes(dst, NewsType.Append(nil, n.Value()))
}

// Told is what a program last heard of one trouble.
type Told struct {
	Kind    TroubleKind `json:"kind"`
	Subject string      `json:"subject"`
	Over    bool        `json:"over,omitempty"`
	Sleeper bool        `json:"sleeper,omitempty"`
	// At is the Body's time of that news. Relapses counts how often in a row the trouble came back soon after its end.
	At       int64 `json:"at"`
	Relapses int   `json:"relapses,omitempty"`
}

// Tell gives News to the program's troubles stream. Told is all that the program has then heard, as far as it still matters.
type Tell struct {
	News []News `json:"news"`
	Told []Told `json:"told,omitempty"`
}
