package trial

import (
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A call hands on births as a runner's does, which describes these methods. A case's clock is never corrected.

var steadyClock = new(view.Clock)

func nanos(at time.Time) int64 { return int64(at.Sub(time.Unix(0, 0))) }

func bornAt(at int64) record.Birth { return record.Birth{Noted: view.Noted{At: at}} }

func (m *machine) closesLoop(c int) bool {
	return slices.ContainsFunc(m.program.Components[c].From, func(link shape.Link) bool { return link.Component >= c })
}

// isLive reports whether a component always sees the present.
func (m *machine) isLive(c int) bool { return m.instances[c].Live || m.closesLoop(c) }

func (c *call) Born() time.Time { return time.Unix(0, c.origin.Birth.At) }

func (c *call) Entered() time.Time { return time.Unix(0, min(c.origin.Birth.At, nanos(c.now))) }

func (c *call) Lateness(wait time.Duration, end time.Time) record.Lateness {
	if c.closesLoop(c.component) {
		return record.Lateness{}
	}
	return c.origin.Birth.Held(steadyClock, wait, nanos(end))
}

func (c *call) Spanning(late record.Lateness, _ component.Stamp) record.Lateness { return late }

func (c *call) Release(late record.Lateness, end time.Time) {
	c.birth = late.EndedBy(c.origin.Birth, view.Noted{At: nanos(end)})
	if c.ringing {
		c.birth = late.Birth(view.Noted{At: nanos(end)})
	}
}

func (c *call) SetLateness(timer string, late record.Lateness) {
	if t, set := c.timers[slot{c.component, timer}]; set && !c.closesLoop(c.component) {
		t.late = late
		c.timers[remember(c, c.timers, timer)] = t
	}
}

func (c *call) MoveTimer(timer string, to time.Time) {
	late := c.timers[slot{c.component, timer}].late
	c.SetTimer(timer, to)
	c.SetLateness(timer, late)
}

func (c *call) EndTimer(timer string) {
	t := c.timers[slot{c.component, timer}]
	c.Release(t.late, t.due)
	c.CancelTimer(timer)
}

// expired says why the action that the call hands over is too old, or is empty.
func (c *call) expired() string {
	var expiry time.Duration
	if broker := c.program.Components[c.component].Broker; broker != nil {
		expiry = broker.Expiry
	} else if expirer, expires := c.instances[c.component].Effect.(component.Expirer); expires {
		expiry = expirer.Expiry()
	}
	if age := c.machine.now.Sub(time.Unix(0, c.birth.At)); expiry > 0 && age > expiry {
		return fmt.Sprintf("expired: it waited %v, and its expiry is %v", age, expiry)
	}
	return ""
}
