package node

import (
	"sync"
	"time"
)

// longestStop bounds a stop of the world that the runtime has lost track of.
const longestStop = time.Second

// KeepMonitorAwake keeps a timer pending for the life of the process.
//
// Go 1.26 can miss a goroutine that enters a blocking system call just as a collection stops the world. Everything then
// stands still until the runtime's monitor wakes, at the next timer or after a minute. See journal/bugs/start-hung-once.md.
var KeepMonitorAwake = sync.OnceFunc(wakeMonitor)

func wakeMonitor() { time.AfterFunc(longestStop, wakeMonitor) }
