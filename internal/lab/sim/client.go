package sim

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// patience is how long a client waits for a host before it tries another.
func (w *world) patience() time.Duration { return 700*ms + 2*w.farthest }

// client is what senders, readers and taps share: the host that they are using. Clients stand
// outside the network's faults, so that they can ask any side of a split what it believes.
type client struct {
	*world
	via *process
	// pinned, if set, is the only machine that the client uses until the run drains.
	pinned *machine
}

// lost reports whether the client can tell that its host is of no use.
func (c *client) lost() bool { return c.via == nil || c.via.dead }

func (c *client) moveOn() {
	if c.pinned == nil || c.draining && !c.keepsPins {
		c.via = c.usefulHost()
	} else {
		c.via = c.pinned.process
	}
}

func (m *machine) serves() bool { return m.running() && !m.remote }

// anyHost returns a process that answers, or nil.
func (w *world) anyHost() *process {
	if running := filter(w.machines, (*machine).serves); len(running) > 0 {
		return pick(&w.timeline, running...).process
	}
	return nil
}

// usefulHost prefers a process that says it has a majority.
func (w *world) usefulHost() *process {
	for _, m := range shuffled(&w.timeline, w.machines) {
		if m.serves() && m.process.member.Status().Majority {
			return m.process
		}
	}
	return w.anyHost()
}

// insist makes a request through one host after another, until it calls done.
func (w *world) insist(request func(p *process, done func() bool)) {
	finished := false
	done := func() (first bool) {
		first, finished = !finished, true
		return first
	}
	var try func()
	try = func() {
		if finished {
			return
		}
		if p := w.usefulHost(); p != nil {
			p.do(func() { request(p, done) })
		}
		w.after(w.patience(), try)
	}
	w.after(0, try)
}

// command saves a command that the Body has no reason to reject.
func (w *world) command(command record.Command, then func(record.Result)) {
	w.attempt(command, func(result record.Result, err *body.Error) {
		if err != nil {
			w.fail("a command was rejected: %v", err)
			return
		}
		then(result)
	})
}

// attempt gets the Body's verdict on a command.
func (w *world) attempt(command record.Command, then func(record.Result, *body.Error)) {
	w.insist(func(p *process, done func() bool) {
		p.member.Submit(command, func(result record.Result, err *body.Error) {
			if (err == nil || err.Code == body.Rejected || err.Code == body.Closed) && done() {
				w.after(0, func() { then(result, err) })
			}
		})
	})
}
