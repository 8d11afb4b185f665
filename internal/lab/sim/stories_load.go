package sim

import (
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

var loadStories = []story{
	{"overload-2", 0, 3, func(w *world) { w.overload(2) }},
	{"overload-10", 3, 3, func(w *world) { w.overload(10) }},
	{"flooded-neighbour", 3, 3, (*world).floodedNeighbour},
	{"many-senders", 3, 3, (*world).manySenders},
	{"nearly-full", 3, 3, (*world).nearlyFull},
	{"disks-fill-read", 3, 3, (*world).fillAndRead},
	{"disks-fill-deploy", 3, 3, (*world).fillAndDeploy},
}

// slowHosts is a slowness at which a Body's capacity is some thousands of values a second.
const slowHosts = 100

// surge offers so many values a second until it is ended. As with a real client, values are made only while a window has room.
func (w *world) surge(perSecond int) (end func()) {
	const gap = 50 * ms
	over := false
	var offer func()
	offer = func() {
		for _, s := range w.senders {
			if !over {
				for range max(1, perSecond/len(w.senders)/int(time.Second/gap)) {
					s.add()
				}
				s.flush()
			}
		}
		if !over {
			w.after(gap, offer)
		}
	}
	offer()
	return func() { over = true }
}

// surgeAll shares a surge among all the Bodies.
func (w *world) surgeAll(perSecond int) heal {
	var ends []heal
	for _, b := range w.bodies() {
		ends = append(ends, b.surge(perSecond/len(w.bodies())))
	}
	return all(ends...)
}

// tally adds up what all the Bodies have done.
type tally struct{ saved, delivered, backlog, plans, shed int }

func (w *world) tally() (t tally) {
	for _, b := range w.bodies() {
		summary := b.checker.Summary()
		t.saved, t.delivered, t.shed = t.saved+int(summary.Saved), t.delivered+int(summary.Delivered), t.shed+b.shed
		t.backlog, t.plans = t.backlog+int(b.checker.Outstanding()), t.plans+int(b.newest.Plan.Epoch)
	}
	return t
}

// measure lets some seconds pass. It returns the values saved and delivered in each, and how the rest have grown.
func (w *world) measure(seconds int) tally {
	a := w.tally()
	w.wait(time.Duration(seconds) * time.Second)
	b := w.tally()
	return tally{(b.saved - a.saved) / seconds, (b.delivered - a.delivered) / seconds, b.backlog - a.backlog, b.plans - a.plans, b.shed - a.shed}
}

// capacity raises the load until the hosts fall behind. It returns the last that they kept up with, and what they delivered then.
func (w *world) capacity() (offered, delivered int) {
	for rate := 600; ; rate += rate / 3 {
		end := w.surgeAll(rate)
		w.wait(time.Second)
		did := w.measure(1)
		if end(); offered > 0 && (did.saved < rate*7/10 || did.backlog > did.delivered/4) {
			return offered, delivered
		}
		offered, delivered = rate, did.delivered
	}
}

// unload waits until nothing is owed.
func (w *world) unload() {
	for _, b := range w.bodies() {
		b.draining = true
		b.review()
	}
	for _, b := range w.bodies() {
		w.await("the backlog to drain", settleLimit, b.owesNothing)
	}
	for _, b := range w.bodies() {
		b.draining = false
	}
	w.excuseAll(noExcuse)
}

// overload offers a multiple of the hosts' capacity. They must keep 90% of that, with a level backlog and
// no new plan, and every Body must recover from a loss in time.
func (w *world) overload(times int) {
	offered, capacity := w.capacity()
	w.unload()
	end := w.surgeAll(times * offered)
	plans := w.measure(4).plans
	did := w.measure(4)
	w.trace("the hosts", "kept up with", offered, "and delivered", capacity, "but now", did)
	switch {
	case did.delivered < capacity*9/10:
		w.fail("under overload %d values a second arrive, of a capacity of %d", did.delivered, capacity)
	case did.backlog > capacity:
		w.fail("under overload the backlog keeps growing: by %d values in 4s, at a capacity of %d a second", did.backlog, capacity)
	case plans+did.plans > 0:
		w.fail("overload brought %d needless plans", plans+did.plans)
	}
	on := w.kill(w.victim())
	for _, b := range w.bodies() {
		b.recover()
	}
	w.wait(history.RecoveryLimit + time.Second)
	all(end, on, w.unload)()
}

// floodedNeighbour requires that a Body keeps its plan, and recovers in time, while another on its hosts is overloaded.
func (w *world) floodedNeighbour() {
	n := w.addNeighbour()
	n.recover()
	end := n.surge(10_000)
	w.calm()
	on := w.kill(w.victim())
	w.recover()
	end()
	on()
	w.unload()
}

// manySenders offers far more small values than the links carry. A plan must not wait long behind them.
func (w *world) manySenders() {
	for range 30 {
		w.startSender(w.senders[0].input, nil)
	}
	w.wait(time.Second)
	w.linkRate = 256 << 10
	end := w.surge(40_000)
	w.wait(8 * time.Second)
	epoch, on := w.newest.Plan.Epoch, w.kill(w.follower())
	w.await("every component of a new plan to run", history.RecoveryLimit, func() bool { return w.runsAll(epoch + 1) })
	w.linkRate = 0
	all(end, on, w.unload)()
}

// strainedHosts has every host short of time. The Bodies must slow their senders, recover from a loss
// all the same, and take everything again afterwards.
func (w *world) strainedHosts() {
	w.excuseAll(strained)
	end := w.surgeAll(40_000)
	w.await("senders to be slowed", settleLimit, func() bool { return w.tally().shed > 20 })
	w.excuseAll(noExcuse)
	w.outlast(w.kill(w.victim()))
	all(end, w.unload)()
	w.wait(2 * time.Second)
	if shed := w.measure(3).shed; shed > 0 {
		w.fail("%d sends were slowed for a strain that had ended", shed)
	}
}

// fillDisks offers values that nothing takes, until they are refused. The reason must be the true one,
// and another Body on the same disks must not notice. It returns the giving back of room.
func (w *world) fillDisks() heal {
	n := w.addNeighbour()
	var heals []heal
	for _, m := range w.machines {
		heals = append(heals, w.leaveRoom(m, 4*headroom))
	}
	n.recover()
	w.excuse(fullDisks)
	refusals, theirs, end := w.refusals, n.refusals, w.surge(800)
	// The program decides how much of the surge stays, and so how soon the disks are full.
	for before, m := 0, w.machines[0]; w.refusals == refusals && m.stored() > before; {
		before = m.stored()
		w.watchFor(10*time.Second, func() bool { return w.refusals > refusals })
	}
	w.await("values to be refused for want of room", settleLimit, func() bool { return w.refusals > refusals+20 })
	if w.wait(history.RecoveryLimit); !strings.Contains(w.refusal, "disk") && !strings.Contains(w.refusal, "room") {
		w.fail("the disks are full, but the reason given is %q", w.refusal)
	}
	n.review()
	if n.recover(); n.refusals > theirs {
		w.fail("another Body's values were refused: %s", n.refusal)
	}
	end()
	for _, m := range w.machines {
		if m.drive.ranOut {
			w.fail("the disk of %s was filled to the last byte", m.name)
		}
	}
	return all(heals...)
}

// takesValuesAgain requires that a Body whose backlog has gone works on the disks that it has.
func (w *world) takesValuesAgain() {
	saved := w.checker.Summary().Saved
	w.await("the Body to take values again", settleLimit, func() bool { return w.checker.Summary().Saved > saved+50 })
	w.unload()
	w.recover()
}

func (w *world) fillAndRead() {
	var readers []heal
	for _, f := range w.readers[:len(w.workload.Outputs)] {
		readers = append(readers, w.stall(f))
	}
	enlarge := w.fillDisks()
	all(readers...)()
	w.takesValuesAgain()
	enlarge()
}

// fillAndDeploy fills the disks with an output that nobody reads, and deploys a program without it.
func (w *world) fillAndDeploy() {
	deploy := func(what string, revised record.Deploy) {
		old := w.newest.Program
		w.command(record.Command{Deploy: &revised}, func(record.Result) {})
		w.await(what, settleLimit, func() bool { return w.newest.Plan.Program != old })
	}
	w.remarks = "output \"hoard\" {\n  from = " + w.senders[0].input + "\n}\n"
	deploy("the hoard", record.Deploy{Program: w.compile(1)})
	enlarge := w.fillDisks()
	w.remarks = ""
	deploy("a deploy on full disks", record.Deploy{Program: w.compile(1), Discard: []string{"hoard"}})
	w.takesValuesAgain()
	enlarge()
}
