package loop

import "time"

// plainPoller waits with Go's own means, and can watch no descriptor.
type plainPoller struct {
	interrupts     chan struct{}
	alarm, guarder *time.Timer
}

func newPlainPoller(l *Loop) poller {
	return &plainPoller{interrupts: make(chan struct{}, 1), alarm: time.NewTimer(never), guarder: time.AfterFunc(never, l.relieve)}
}

func (*plainPoller) poll()                        {}
func (*plainPoller) rest(d time.Duration, _ bool) { time.Sleep(d) }
func (p *plainPoller) close()                     { p.alarm.Stop() }

func (p *plainPoller) sleep(until time.Duration) {
	p.alarm.Reset(until - now())
	select {
	case <-p.interrupts:
	case <-p.alarm.C:
	}
}

func (p *plainPoller) doze(until, _ time.Duration) { p.sleep(until) }

func (p *plainPoller) interrupt() {
	select {
	case p.interrupts <- struct{}{}:
	default:
	}
}

func (p *plainPoller) guard(d time.Duration) {
	if d > 0 {
		p.guarder.Reset(d)
	} else {
		p.guarder.Stop()
	}
}
