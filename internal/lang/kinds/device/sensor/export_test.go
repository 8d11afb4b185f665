package sensor

// BecomeAnotherProcess makes later sensors open their files anew. It is not for parallel tests.
func BecomeAnotherProcess() {
	taps.Lock()
	defer taps.Unlock()
	taps.open = nil
}
