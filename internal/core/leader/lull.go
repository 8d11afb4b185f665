package leader

import (
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// makeWay follows the check of a deploy, whose host soon tries again if the old program has values to finish.
func (l *Leader) makeWay(deploy *record.Deploy, changes []record.Change) {
	l.lull.Ask(preview.Feeders(&l.speculative.Metadata, deploy, changes), l.member.Now)
}

func (l *Leader) lulled(input int) bool { return !l.member.Due(l.lull.Until(input)) }

func (l brokerProgram) Lulled(c int) bool { return l.lulled(c) }

// slowed says why an input has no room for so many values now, or is empty.
func (l *Leader) slowed(input, count int) string {
	if l.lulled(input) {
		return "a deploy waits for earlier values to pass"
	}
	return l.paths.Slowed(&l.speculative.Metadata, input, count)
}
