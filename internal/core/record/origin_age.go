package record

import "github.com/hearthnet/bodyline/internal/core/view"

// Spared sums a part of what each outage has taken off the age of a Corrected origin. The first has moved its Time, and later ones only its age.
func (o *Origin) Spared(clock *view.Clock, part func(view.Outage) int64) (by int64) {
	first, fresh := true, max(o.Fresh, 0)
	for _, outage := range clock.Outages {
		if noted := o.Carried.Epoch; noted == 0 || noted >= outage.Before {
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
	if o.Carried.Epoch == 0 {
		return clock.Earliest(view.Noted{At: o.Born(), Epoch: epoch})
	}
	o = o.Corrected(clock, epoch)
	_, sure = clock.Earliest(view.Noted{Epoch: o.Carried.Epoch})
	return o.Born() - o.Spared(clock, view.Outage.Allowance), sure
}
