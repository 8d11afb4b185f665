package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/schedule"
)

// What a turn costs on a fast processor. rigours.slowness multiplies these. Where that is 0, any turn takes turnCost.
const (
	turnCost  = 20 * time.Microsecond
	eventCost = 2 * time.Microsecond
	callCost  = time.Microsecond
	byteCost  = 2 * time.Nanosecond
)

// uptime is what a loop's clock reads at the start of a run.
const uptime = time.Hour

// loop is a host's worker: the real scheduler, with turns that take simulated time. A turn runs at
// the instant when it begins, and what it sends leaves when the round ends.
type loop struct {
	owner     *machine
	scheduler *schedule.Scheduler
	// waking is when the next round begins, unless one is under way or the loop rests.
	waking  time.Duration
	working bool
	// spent is the cost of the present turn so far, and sends holds the round's messages.
	spent  time.Duration
	sends  []outgoing
	events []schedule.Event
}

// hostLoop returns the loop of the computer that m is on.
func (m *machine) hostLoop() *loop {
	if m = m.computer(); m.loop == nil {
		m.loop = &loop{owner: m, scheduler: schedule.New(new(schedule.Bodies)), waking: schedule.Never}
	}
	return m.loop
}

// do runs f in one of the process's turns.
func (p *process) do(f func()) { p.post(schedule.Event{Call: f}) }

func (p *process) post(e schedule.Event) {
	if l := p.hostLoop(); !p.dead {
		if l.scheduler.Add(&p.task, e) {
			l.wakeAt(p.now + p.between(0, p.batching))
		}
	}
}

func (l *loop) wakeAt(at time.Duration) {
	if l.working || at >= l.waking {
		return
	}
	l.waking = at
	l.owner.after(at-l.owner.now, func() {
		if l.waking == at && !l.working {
			l.begin()
		}
	})
}

func (l *loop) begin() {
	l.waking, l.working = schedule.Never, false
	if begun, next := l.scheduler.Gather(uptime + l.owner.now); begun {
		l.working = true
		l.scheduler.Rank()
		l.serve()
	} else if next != schedule.Never {
		l.wakeAt(next - uptime)
	}
}

// serve gives the round's next turn, or ends the round.
func (l *loop) serve() {
	w := l.owner.world
	began := uptime + w.now
	task := l.scheduler.Next(began)
	if task == nil {
		for _, out := range l.sends {
			out.send()
		}
		l.sends = slices.Delete(l.sends, 0, len(l.sends))
		if rest := l.scheduler.End() - began; rest > 0 {
			w.after(rest, l.begin)
		} else {
			l.begin()
		}
		return
	}
	took := turnCost + task.Owner.(*process).turn()
	l.scheduler.Charge(task, began, began+took)
	w.after(took, l.serve)
}

// turn does what a host's MemberRun does in one, and returns what that cost.
func (p *process) turn() time.Duration {
	l := p.hostLoop()
	if p.dead {
		l.scheduler.Retire(&p.task)
	}
	if p.dead || p.paused {
		return 0
	}
	l.events, l.spent = l.scheduler.Take(&p.task, l.events), turnCost
	keys := p.drive.keysRead
	p.drive.inTurn = true
	for _, e := range l.events {
		switch l.spent += eventCost + byteCost*time.Duration(len(e.Message)); {
		case p.dead:
		case e.Call != nil:
			e.Call()
		default:
			p.member.Receive(e.From.(*process).key, e.Message)
		}
	}
	if !p.dead {
		due := p.member.Poll()
		p.task.SetNeed(p.member.Mending(), p.member.CatchingUp())
		l.scheduler.WakeAt(&p.task, uptime+p.now+min(due-p.Now(), time.Hour))
	}
	p.watch(l.spent, p.drive.keysRead-keys)
	p.drive.inTurn, p.drive.turnRows = false, 0
	return l.spent * time.Duration(l.owner.slowness)
}

// outgoing is a message that waits for the end of its round.
type outgoing struct {
	from    *end
	message []byte
	lane    wire.Lane
}

func (o outgoing) send() {
	if p := o.from.process; o.from.open {
		p.transmit(o.from.peer, o.message, o.lane)
	}
}

func (p *process) sendLater(from *end, message []byte, lane wire.Lane) {
	l, out := p.hostLoop(), outgoing{from, message, lane}
	if l.spent += byteCost * time.Duration(len(message)); l.working {
		l.sends = append(l.sends, out)
	} else {
		out.send()
	}
}

// Called learns how many calls the runner's round made.
func (p *process) Called(times int) { p.hostLoop().spent += callCost * time.Duration(times) }

// Turn implements body.Env.
func (p *process) Turn() (spent, slice time.Duration) {
	l := p.hostLoop()
	return l.spent*time.Duration(l.owner.slowness) + time.Duration(p.drive.turnRows)*rowTime, l.scheduler.Slice()
}
