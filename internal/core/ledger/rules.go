package ledger

// CurrentRules numbers the way in which this version judges records.
const CurrentRules = 3

// Mended reports whether records are judged by CurrentRules. Those before the record that says so were written
// in format 1 or 2, and are judged as format 2 judged them, faults included: a replica that replays them
// must come to the same state as one that had them in its checkpoint.
func (v *View) Mended() bool { return v.Rules >= CurrentRules }

// adoptRules follows the record that brings CurrentRules. What format 3 adds to the state is zero until here,
// and is filled only from what all replicas share.
func (b *Metadata) adoptRules(next *View) {
	next.Rules = CurrentRules
	b.fixOrigins()
	// A checkpoint of format 1 lacks the count, so each replica has counted from its own checkpoint.
	b.Steps, b.HostVersions = 0, nil
}
