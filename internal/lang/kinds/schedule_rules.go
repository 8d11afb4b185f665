package kinds

import (
	"hash/crc32"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// An upgrade can change a zone's rules while a schedule's timer is set. See journal/bugs/zone-depends-on-host.md.

const (
	// offsetSince is the first language in which a schedule notices that.
	offsetSince = 5
	// offsetKey has runs whose since is the timer's moment plus the zone's offset at it, and whose stretches are a zoneMark.
	offsetKey = "local"
)

func (s *schedule) offsetAt(at time.Time) time.Duration {
	_, seconds := at.In(s.zone).Zone()
	return time.Duration(seconds) * time.Second
}

// zoneMark is a checksum of the zone's name, in the type that the schedule's state has. It tells another zone from other rules.
func (s *schedule) zoneMark() component.Value {
	sum := component.Time(time.Unix(0, int64(crc32.ChecksumIEEE([]byte(s.zone.String())))))
	return component.List(component.Record(sum, sum))
}

func (s *schedule) noteOffset(ctx component.Context, at time.Time) {
	if s.notesOffset {
		ctx.Store(offsetKey, component.Record(s.zoneMark(), component.Time(at.Add(s.offsetAt(at)))))
	}
}

// byPresentRules returns the moment at which clocks show what they were to show at due, unless due is still one of the schedule's, as a sunrise is.
func (s *schedule) byPresentRules(ctx component.Context, due time.Time) time.Time {
	local, noted := ctx.Load(offsetKey)
	if !noted || !local.Index(0).Equal(s.zoneMark()) || s.has(due) {
		return due
	}
	return local.Index(1).Time().Add(-s.offsetAt(due))
}
