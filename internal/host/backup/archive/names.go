// Package archive keeps a Body's encrypted backups in a place: it names, writes, checks, thins and opens them.
//
// A backup here is the file of package backup inside a file of age. Their order is that of the Body's chain, which no clock can upset.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/backup/place"
)

// Name is what a backup's file name says.
type Name struct {
	// Body is how its identity begins.
	Body string
	// Height is that of the chain when the backup began. Member tells apart those that began together.
	Height uint64
	At     time.Time
	Member view.MemberID
}

const stamp = "20060102T150405Z"

var namePattern = regexp.MustCompile(`^([0-9a-f]+)-([0-9]+)-([0-9T]+Z)-([0-9]+)\.age$`)

// NameFor names a backup that a member begins now.
func NameFor(v *view.View, member view.MemberID, now time.Time) Name {
	return Name{Body: Prefix(v.Body), Height: v.Height, At: now.UTC().Truncate(time.Second), Member: member}
}

// Prefix starts the names of a Body's backups.
func Prefix(id ident.Body) string { return id.String()[:16] }

func (n Name) String() string {
	return fmt.Sprintf("%s-%08d-%s-%d.age", n.Body, n.Height, n.At.Format(stamp), n.Member)
}

// parseName takes only what String writes.
func parseName(text string) (n Name, ok bool) {
	parts := namePattern.FindStringSubmatch(text)
	if parts == nil {
		return n, false
	}
	member, _ := strconv.ParseUint(parts[4], 10, 64)
	n.Body, n.Member = parts[1], view.MemberID(member)
	n.Height, _ = strconv.ParseUint(parts[2], 10, 64)
	n.At, _ = time.Parse(stamp, parts[3])
	return n, n.String() == text
}

// List returns the backups in a place whose names start with prefix: by Body, and the newest first.
func List(ctx context.Context, in place.Place, prefix string) (names []Name, _ error) {
	files, err := in.List(ctx, prefix)
	for _, file := range files {
		if name, ok := parseName(file); ok {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b Name) int {
		return cmp.Or(cmp.Compare(a.Body, b.Body), cmp.Compare(b.Height, a.Height), b.At.Compare(a.At), cmp.Compare(a.Member, b.Member))
	})
	return names, err
}

// Thin removes what keep does not want, and what unfinished backups have left. It touches only
// backups of good's Body that began before good, which must have been checked.
func Thin(ctx context.Context, in place.Place, good Name, keep view.Retention) error {
	earlier := func(n Name) bool { return n.Body == good.Body && n.Height < good.Height }
	names, err := List(ctx, in, good.Body)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(n Name) bool { return !earlier(n) })
	for _, name := range surplus(good, names, keep) {
		err = errors.Join(err, in.Remove(ctx, name.String()))
	}
	return errors.Join(err, Sweep(ctx, in, good.Body, earlier))
}

// Sweep removes what a Body's unfinished backups have left, if nobody will finish them.
func Sweep(ctx context.Context, in place.Place, body string, abandoned func(Name) bool) error {
	return in.Sweep(ctx, body, func(file string) bool {
		name, ok := parseName(file)
		return ok && name.Body == body && abandoned(name)
	})
}

// surplus returns those of earlier, which has the newest first, that no rule keeps. The rules count periods that
// have a backup and never ask for today's date, so a wrong date costs one period of each.
func surplus(newest Name, earlier []Name, keep view.Retention) []Name {
	kept := map[Name]bool{}
	rule := func(count int, period func(Name) string) {
		seen := map[string]bool{period(newest): true}
		for _, name := range earlier {
			if p := period(name); len(seen) < count && !seen[p] {
				seen[p], kept[name] = true, true
			}
		}
	}
	rule(keep.Recent, Name.String)
	rule(keep.Daily, func(n Name) string { return n.At.Format(time.DateOnly) })
	rule(keep.Weekly, func(n Name) string { return fmt.Sprint(n.At.ISOWeek()) })
	rule(keep.Monthly, func(n Name) string { return n.At.Format("2006-01") })
	return slices.DeleteFunc(slices.Clone(earlier), func(n Name) bool { return kept[n] })
}
