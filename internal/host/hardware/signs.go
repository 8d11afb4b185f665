// Package hardware tells one machine from another by what no disk image can carry with it.
//
// A sign that cannot be read proves nothing. The caller stores what Compare returns, so that such a sign stays
// remembered.
package hardware

import (
	"maps"
	"slices"
)

// keptValues bounds what is remembered of one kind of sign.
const keptValues = 16

// Signs holds, for each kind of part that could be read, a digest of each such part's number.
type Signs map[string][]string

// Compare weighs the signs read now against those remembered, and returns what to remember next.
// It names a kind only if that was read both times and has no value in common, since parts are
// added, fail, appear late in a boot, or can be read by one user and not by another.
func (known Signs) Compare(now Signs) (next Signs, differs string) {
	next = Signs{}
	maps.Copy(next, known)
	for _, kind := range slices.Sorted(maps.Keys(now)) {
		absent := slices.DeleteFunc(slices.Clone(known[kind]), func(value string) bool { return slices.Contains(now[kind], value) })
		if len(absent) > 0 && len(absent) == len(known[kind]) {
			return now, kind // all of the old machine is forgotten, so that one move raises one doubt
		}
		values := slices.Concat(now[kind], absent)
		next[kind] = values[:min(len(values), keptValues)]
	}
	return next, ""
}
