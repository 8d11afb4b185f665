package listener

import (
	"context"
	"sync"
	"time"
)

// line has each client's connections reach the broker in the order in which this host accepted them.
// A hasty client opens the next before the last is answered, and each has a goroutine of its own.
type line struct {
	mu sync.Mutex
	// sorted is closed once the latest place and all before it are in last, or have been passed over.
	sorted <-chan struct{}
	last   map[caller]*place
}

// caller is who a CONNECT says that it is from. With the password, a stranger cannot stand in a client's way.
type caller struct{ user, password, client string }

type place struct {
	line   *line
	caller caller
	// earlier is the line's sorted as it was before this place, and sort closes the one that has replaced it, once that is closed.
	earlier <-chan struct{}
	sort    func()
	// timed is set once the place is named, or is timed to be passed over.
	timed bool
	// ahead is the left of the caller's previous place, or nil.
	ahead <-chan struct{}
	left  chan struct{}
	once  sync.Once
}

// join gives a new connection its place.
func (l *line) join() *place {
	l.mu.Lock()
	defer l.mu.Unlock()
	sorted, sort := context.WithCancel(context.Background())
	p := &place{line: l, earlier: l.sorted, sort: sort, left: make(chan struct{})}
	l.sorted = sorted.Done()
	return p
}

// dawdles has a place passed over unless it soon says who it is. It is called when the client is what it waits for, since a busy host is no reason.
func (p *place) dawdles() {
	p.timed = true
	time.AfterFunc(turnstileTime, p.passOver)
}

func (p *place) passOver() {
	if p.earlier != nil {
		<-p.earlier
	}
	p.sort()
}

// name puts a place behind the earlier ones of its caller.
func (p *place) name(c caller) {
	if p.timed = true; p.earlier != nil {
		<-p.earlier
	}
	defer p.sort()
	p.line.mu.Lock()
	defer p.line.mu.Unlock()
	if ahead := p.line.last[c]; ahead != nil {
		p.ahead = ahead.left
	}
	p.caller, p.line.last[c] = c, p
}

// await returns once the caller's earlier connections have left the line.
func (p *place) await() {
	if p.ahead != nil {
		<-p.ahead
	}
}

// leave lets the caller's next connection go on, once the earlier ones have. It may be called any number of times.
func (p *place) leave() {
	p.once.Do(func() {
		p.passOver()
		p.await()
		close(p.left)
		p.line.mu.Lock()
		defer p.line.mu.Unlock()
		if p.line.last[p.caller] == p {
			delete(p.line.last, p.caller)
		}
	})
}
