package handover

import (
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// CheckRenames refuses a new rename from one deployed name to another. Since the attribute may stay in the
// text, it counts only until its new name is deployed, and so this one would leave the data with the wrong component.
func CheckRenames(before, after []shape.Component) error {
	type rename struct{ within, from, to string }
	deployed, stayed := namesOf(before), map[rename]bool{}
	for old := range before {
		now, then := levelsOf(&before[old])
		for i := range now {
			stayed[rename{strings.Join(now[:i], ""), then[i], now[i]}] = true
		}
	}
	for c := range after {
		var within string
		now, then := levelsOf(&after[c])
		for i := range now {
			from, to := within+then[i], within+now[i]
			if from != to && deployed[from] && deployed[to] && !stayed[rename{within, then[i], now[i]}] {
				return fmt.Errorf("%s cannot be renamed to %s, since the running program has both: rename or remove %[2]s in a deploy of its own first, or take out renamed_from",
					strings.TrimSuffix(from, "."), strings.TrimSuffix(to, "."))
			}
			if within = from; deployed[to] {
				within = to
			}
		}
	}
	return nil
}

// levelsOf splits a renamed component's two names by group, unless it has moved to another depth.
func levelsOf(c *shape.Component) (now, then []string) {
	if c.RenamedFrom == "" {
		return nil, nil
	}
	if now, then = strings.SplitAfter(c.Name, "."), strings.SplitAfter(c.RenamedFrom, "."); len(now) != len(then) {
		return []string{c.Name}, []string{c.RenamedFrom}
	}
	return now, then
}
