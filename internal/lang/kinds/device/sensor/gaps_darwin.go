package sensor

// lapsesOf knows of none, since sensors read no ports here.
func lapsesOf(uintptr) lapses { return lapses{} }
