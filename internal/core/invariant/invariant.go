// Package invariant stops a member that has broken one of the core's own rules, before it can tell
// anyone something false. Its host logs the panic and starts the member again from its disk.
//
// The checks stay on in production, so none runs for each value. None may depend on what a record,
// a peer or a client says: those are judged and rejected, since a record would stop every replica in turn.
package invariant

// Check panics unless a rule holds. It is inlined, and costs one branch.
func Check(holds bool, rule string) {
	if !holds {
		panic("broken invariant: " + rule)
	}
}
