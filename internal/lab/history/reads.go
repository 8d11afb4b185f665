package history

// Register follows a value that clients can read, such as a variable's, and that one writer sets to 1, 2, 3 and so on.
// It starts at 0. Its rule needs no clock: a read is judged by what had been confirmed when it began.
type Register struct {
	checker *Checker
	name    string
	// written is the newest value that was sent, and confirmed the newest that any client knows to be in force.
	written, confirmed uint64
	// never has the values that were refused or lost, and shown those that reads gave.
	never, shown numbers
}

// Register begins to follow the present value of a component.
func (c *Checker) Register(name string) *Register { return &Register{checker: c, name: name} }

// Writing records that n is about to be sent.
func (r *Register) Writing(n uint64) {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	r.written = n
}

// Confirmed records that a client has just learnt that the component has taken n.
func (r *Register) Confirmed(n uint64) {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	r.confirmed = max(r.confirmed, n)
}

// Never records that the writer was told that n was refused or lost.
func (r *Register) Never(n uint64) {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	if r.never.add(n, n); r.shown.has(n) {
		r.checker.violate(Phantom, "a read of %s showed %d, which was then refused or lost", r.name, n)
	}
}

// Read is called before a host is asked for the value. If it gives one, the caller passes that to the result.
// A value that a read has shown counts as confirmed, so no later read may go back behind it.
func (r *Register) Read(host string) (showed func(n uint64)) {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	least := r.confirmed
	return func(n uint64) {
		r.checker.mutex.Lock()
		defer r.checker.mutex.Unlock()
		r.checker.summary.Reads++
		if n > r.written || r.never.has(n) {
			r.checker.violate(Phantom, "%s showed %d for %s, which was refused, lost or never sent", host, n, r.name)
			return
		}
		if n < least {
			r.checker.violate(StaleRead, "%s showed %d for %s, though %d was confirmed before it was asked", host, n, r.name, least)
		}
		r.confirmed = max(r.confirmed, n)
		r.shown.add(n, n)
	}
}
