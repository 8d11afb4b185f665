package sensor

// rivals knows nothing of a port's other readers here.
type rivals struct{}

func newRivals() (*rivals, error) { return new(rivals), nil }

func (*rivals) around(_ uintptr, read func() bool) (torn bool) {
	read()
	return false
}

func (*rivals) aroundPipe(_ uintptr, read func() (got, inParts bool)) (shared, torn bool) {
	read()
	return false, false
}

func (*rivals) close() {}
