package record

// FormerAge is how an origin gave its age before version 6. The judge still gives one to a message of the broker.
type FormerAge struct {
	// Fresh is how long after the origin's Time the value was born, and Deferred how long before that it entered the Body.
	Fresh, Deferred int64
	// Birth is Carried for its age, if that is from before an outage. Without it, the age may go by the origin's Carried.
	Birth Carried
}

// birth is that of an origin which was saved in an epoch.
func (a *FormerAge) birth(o *Origin, epoch uint64) Birth {
	born := Origin{Time: o.Time + a.Fresh, Carried: a.Birth}
	if a.Birth.Epoch == 0 && a.Fresh <= 1 { // Any more was taken from a later present.
		born.Carried = o.Carried
	}
	return Birth{born.Noted(epoch), max(-a.Fresh-a.Deferred, 0)}
}
