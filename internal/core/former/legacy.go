package former

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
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

// HasSignedZero reports whether a key seems to have been made from -0.0, which later formats write without its sign.
func HasSignedZero(key []byte) bool {
	return bytes.Contains(key, []byte("-0")) && signedZero.Match(key)
}
