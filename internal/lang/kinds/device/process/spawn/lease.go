package spawn

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// Lease says how much longer a command may run. The moment that it stands for never comes nearer.
// The command is killed at the end, even if the host is paused.
type Lease func() time.Duration

const (
	// Notice is how long before the end of its Lease a command must be told to Stop, so that it can exit by itself.
	Notice = 2 * time.Second
	// A Lease is passed on every LeaseCheck, and the end of a command that was told to stop is looked for every exitCheck.
	LeaseCheck, exitCheck = 250 * time.Millisecond, 20 * time.Millisecond
)

var errLeaseOver = errors.New("the command was not started, since its host could not show that it is still to run it")

// renew passes the lease on, until the command is killed or released.
func (p *Process) renew() {
	for check := time.Tick(LeaseCheck); ; {
		select {
		case <-check:
			p.tether.renew(p.lease)
		case <-p.ending:
			return
		}
	}
}

// Stop is Kill, after SIGTERM and a wait for as long as the command's Lease lasts, if it has one.
// A script may exit before the program that it has started, so the wait is for its whole session.
func (p *Process) Stop() {
	if leader := p.tether.pid(); p.lease != nil && leader != 0 && unix.Kill(-leader, unix.SIGTERM) == nil {
		for sessions := map[int]bool{leader: true}; p.lease() > 0 && len(membersOf(sessions)) > 0; {
			time.Sleep(exitCheck)
		}
	}
	p.Kill()
}
