package lab

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Load sends inputs on a schedule that nothing the system does can slow, and times each delivery
// from its input's place in that schedule. Its methods are for one goroutine.
type Load struct {
	bodies []*loaded
	seeds  *rand.Rand
	tick   time.Duration
	window atomic.Pointer[Window]

	stop    atomic.Bool
	workers sync.WaitGroup
}

type loaded struct {
	program *workload.Program
	checker *history.Checker
	feeds   []*feed // by position in the program
}

// feed is one input's sender. Only one worker uses it, so the checker and the system number its values alike.
type feed struct {
	ordinal int
	sender  *history.Sender
	send    func([]byte)
	due     []time.Duration
	text    []byte
}

// DefaultTick lets each input of the reference load go at its own moment.
const DefaultTick = 200 * time.Microsecond

// NewLoad returns a Load that is sending nothing. It wakes at most once a tick, and then sends
// all that is due; the wait counts as latency.
func NewLoad(seed uint64, tick time.Duration) *Load {
	l := &Load{seeds: rand.New(rand.NewPCG(seed, 0x6c6f6164)), tick: tick}
	l.window.Store(&Window{})
	return l
}

// Add opens every input and output of a deployed program. Call it while the rate is zero.
func (l *Load) Add(ctx context.Context, program *workload.Program, checker *history.Checker, session Session) error {
	body := &loaded{program, checker, make([]*feed, len(program.Components))}
	for _, at := range program.Outputs {
		name := program.Components[at].Name
		if err := session.Receive(ctx, name, func(d Delivery) { l.delivered(checker, name, d) }); err != nil {
			return fmt.Errorf("reading %s: %w", name, err)
		}
	}
	for i, at := range program.Inputs {
		name := program.Components[at].Name
		sender := checker.Sender(name, "")
		send, err := session.Sender(ctx, name, func(n int64, outcome history.Outcome) { sender.Told(n, n, outcome) })
		if err != nil {
			return fmt.Errorf("opening %s: %w", name, err)
		}
		body.feeds[at] = &feed{ordinal: len(l.bodies) + i, sender: sender, send: send}
	}
	l.bodies = append(l.bodies, body)
	return nil
}

func (l *Load) delivered(checker *history.Checker, output string, raw Delivery) {
	now := Now()
	if d, ok := raw.Parse(checker); ok {
		if due, ok := checker.Delivered(output, d, now); ok {
			l.windowAt(due).delivered(due, now-due)
		}
	}
}

// SetRate sends this many inputs a second to each program from now on. Zero stops the load.
func (l *Load) SetRate(rate float64) {
	// More workers than are needed only contend for the client's locks.
	const perWorker = 200_000
	l.stop.Store(true)
	l.workers.Wait()
	l.stop.Store(false)
	total := rate * float64(len(l.bodies))
	workers, start, seed := int(math.Ceil(total/perWorker)), Now(), l.seeds.Uint64()
	for worker := range workers {
		mine := func(f *feed) bool { return f.ordinal%workers == worker }
		l.workers.Go(func() { l.generate(start, float64(time.Second)/total, rand.NewPCG(seed, 0), mine) })
	}
}

// generate sends an input every gap nanoseconds from start. All workers draw the same schedule,
// and each sends only to its own feeds.
func (l *Load) generate(start time.Duration, gap float64, random *rand.PCG, mine func(*feed) bool) {
	const longestNap = 20 * time.Millisecond // so that a slow schedule still stops promptly
	const largestBurst = 4096
	dueAt := func(i int) time.Duration { return start + time.Duration(float64(i)*gap) }
	var burst []*feed
	var alarm nonblock.Alarm
	defer alarm.Close()
	for next, woke := 0, time.Duration(0); !l.stop.Load(); {
		if now := Now(); dueAt(next) > woke && max(dueAt(next), woke+l.tick*3/4) > now {
			alarm.Sleep(min(max(dueAt(next), woke+l.tick)-now, longestNap))
		}
		woke = Now()
		// Grouping by feed takes the checker's lock less often, the further behind the load is.
		for end := next + largestBurst; next < end && dueAt(next) <= woke; next++ {
			body := l.bodies[next%len(l.bodies)]
			if f := body.feeds[body.program.Pick(random.Uint64())]; mine(f) {
				if f.due = append(f.due, dueAt(next)); len(f.due) == 1 {
					burst = append(burst, f)
				}
			}
		}
		for _, f := range burst {
			l.flush(f, woke)
		}
		burst = burst[:0]
	}
}

func (l *Load) flush(f *feed, now time.Duration) {
	first := f.sender.Sending(f.due...)
	for i, due := range f.due {
		value := f.sender.Value(first + int64(i))
		f.text = value.AppendJSON(f.text[:0])
		f.send(f.text)
		l.windowAt(due).sent(f.sender.Reach(value.N), now-due)
	}
	f.due = f.due[:0]
}

// Window ends the current window and returns the next, which measures the inputs scheduled from
// now on. With trace, it also records their latency over time.
func (l *Load) Window(trace bool) *Window {
	// It starts a little ahead, so that no input is counted in one window and delivered in another.
	const lead = 2 * time.Millisecond
	before := l.window.Load()
	w := &Window{start: Now() + lead, before: before}
	if trace {
		w.trace = make([]atomic.Int64, traceBins)
	}
	before.end = w.start
	l.window.Store(w)
	time.Sleep(lead)
	return w
}

// Measure returns a window of the given length, which has ended.
func (l *Load) Measure(ctx context.Context, length time.Duration) (*Window, error) {
	w := l.Window(false)
	err := Sleep(ctx, length)
	l.Window(false)
	return w, err
}

func (l *Load) windowAt(due time.Duration) *Window {
	w := l.window.Load()
	for w.start > due {
		w = w.before
	}
	return w
}

// Drain stops the load and waits until every outcome is told and every saved value delivered.
// It gives up once nothing has moved for patience.
func (l *Load) Drain(ctx context.Context, patience time.Duration) bool {
	l.SetRate(0)
	for left := l.outstanding(); left > 0; {
		before := left
		if !Await(ctx, patience, func() bool { left = l.outstanding(); return left != before }) {
			return false
		}
	}
	return true
}

func (l *Load) outstanding() (total int64) {
	for _, body := range l.bodies {
		total += body.checker.Outstanding()
	}
	return total
}

// sum adds up what each checker says when asked.
func (l *Load) sum(ask func(*history.Checker) history.Summary) (total history.Summary) {
	for _, body := range l.bodies {
		total.Add(ask(body.checker))
	}
	return total
}
