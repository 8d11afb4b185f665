package node

import (
	"os"
	"runtime/debug"
)

// gcPercent lets the heap grow to three times what is live. Nearly all of a host's garbage is
// messages, and its live heap is a few MiB, so the default would collect ten times a second.
const gcPercent = 200

// OwnProcess sets up the Go runtime for a process that runs nothing but hosts.
func OwnProcess() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
