package host

import (
	"runtime"
	"sync"
	"time"
)

// Go gives each busy goroutine 10 ms at a time, so their number bounds how long a loop or a heartbeat
// waits for a core. Components get placesPerCore of them, and one Body's at most half.
const (
	placesPerCore = 4
	// Work that has kept its place for longer than any module may is taken to be blocked, and loses it.
	placeTime = 2500 * time.Millisecond
)

var hostPlaces = sync.OnceValue(func() chan struct{} { return make(chan struct{}, placesPerCore*runtime.GOMAXPROCS(0)) })

func newBodyPlaces() chan struct{} { return make(chan struct{}, cap(hostPlaces())/2) }

func (e *env) Apart(work, then func()) {
	go func() {
		defer (*MemberRun)(e).contain()
		select {
		case e.places <- struct{}{}:
		case <-e.done:
			return
		}
		hostPlaces() <- struct{}{}
		leave := sync.OnceFunc(func() { <-hostPlaces(); <-e.places })
		defer leave()
		defer time.AfterFunc(placeTime, leave).Stop()
		work()
		e.Post(then)
	}()
}

func (*env) Called(int) {}

func (e *env) Turn() (spent, slice time.Duration) {
	return now() - e.worker.turnAt, e.worker.scheduler.Slice()
}
