// Package version numbers what a Body's members may write.
//
// A Body has one version, which a record raises once its members can all read the next. A version gates
// what is written, and never how a record is judged: new behaviour takes a new record or field, and an
// existing record keeps its meaning. CONTRIBUTING.md says how to add one.
package version

import "fmt"

// Number is a version of the records, messages and programs of a Body. It is 0 for a Body from before format 4.
type Number int

// This build can work in a Body of any version from Oldest to Newest. It reads all earlier data too,
// and raises such a Body to Oldest as soon as it leads.
const (
	Oldest Number = 6
	Newest Number = 7
)

// oldestRelease is the release that takes a Body to Oldest.
const oldestRelease = "78350ae1"

// FirstLanguage is the first version whose programs name their language. Earlier programs have the language 0.
const FirstLanguage = 4

// Range is the versions at which a member can work.
type Range struct {
	Oldest Number `json:"oldest"`
	Newest Number `json:"newest"`
}

// Overlaps reports whether two members have a version in common.
func (r Range) Overlaps(other Range) bool {
	return max(r.Oldest, other.Oldest) <= min(r.Newest, other.Newest)
}

// TooNew is the error of a host that has met a Body, or its data, at a version that it cannot read.
// It says nothing against that data, which must be left as it is.
type TooNew struct{ Needed, Newest Number }

func (e TooNew) Error() string {
	return fmt.Sprintf("the Body is at version %d, and this release of Bodyline goes up to version %d; install one that runs Bodies of version %d, as `bodyline version` shows",
		e.Needed, e.Newest, e.Needed)
}

// TooOld is the error of an upgrade, one host at a time, of a Body whose version is below Oldest.
type TooOld struct{ Has Number }

func (e TooOld) Error() string {
	return fmt.Sprintf("the Body is at version %d, and this release of Bodyline runs Bodies from version %d; upgrade it to release %s first, and wait until `bodyline status` shows version %d",
		e.Has, Oldest, oldestRelease, Oldest)
}
