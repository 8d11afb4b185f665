package record

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// FirstBirth is what the origin's age has been carried through. That is nothing if the age was taken from a later present.
func (o *Origin) FirstBirth() Carried {
	if o.Birth.Epoch != 0 || o.Fresh > 1 { // Refined adds one
		return o.Birth
	}
	return o.Carried
}

// AgeFrom gives the origin a Birth before an outage.
func (o *Origin) AgeFrom(clock *view.Clock, born view.Noted) {
	at := clock.Corrected(born.At, born.Epoch)
	o.Fresh, o.Birth = at-o.Time, Carried{born.Epoch, at - born.At}
}

// BornBefore returns the first noting of Born, for an origin that was saved in an epoch, if there has been an outage since that.
func (o Origin) BornBefore(clock *view.Clock, epoch uint64) (born view.Noted, outage bool) {
	o = o.Corrected(clock, epoch)
	birth := o.FirstBirth()
	return view.Noted{At: o.Born() - birth.Moved, Epoch: birth.Epoch}, birth.Epoch != 0
}

// Spared sums a part of what each outage has taken off the age of a Corrected origin. The first has moved its Time, and later ones only its age.
func (o *Origin) Spared(clock *view.Clock, part func(view.Outage) int64) (by int64) {
	first, fresh := true, max(o.Fresh, 0)
	for _, outage := range clock.Outages {
		if noted := cmp.Or(o.Birth.Epoch, o.Carried.Epoch); noted == 0 || noted >= outage.Before {
			continue
		} else if first {
			first, by = false, part(outage)
			continue
		}
		more := min(part(outage), fresh)
		by, fresh = by+more, fresh-more
	}
	return by
}

// EarliestBorn is the time from which an expiry counts, for an origin that was saved in an epoch. See view.Clock.Earliest.
func (o Origin) EarliestBorn(clock *view.Clock, epoch uint64) (at int64, sure bool) {
	if o.Birth.Epoch != 0 {
		return clock.Earliest(view.Noted{At: o.Born() - o.Birth.Moved, Epoch: o.Birth.Epoch})
	}
	if o.Carried.Epoch == 0 {
		return clock.Earliest(view.Noted{At: o.Born(), Epoch: epoch})
	}
	o = o.Corrected(clock, epoch)
	_, sure = clock.Earliest(view.Noted{Epoch: o.Carried.Epoch})
	return o.Born() - o.Spared(clock, view.Outage.Allowance), sure
}
