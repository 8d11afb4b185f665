package lab

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Load sends inputs on a schedule that nothing the system does can slow, and times each delivery
// from its input's place in that schedule. Its methods, apart from Add, are for one goroutine.
type Load struct {
	adding sync.Mutex
	bodies []*Traffic
	seeds  *rand.Rand
	tick   time.Duration
	window atomic.Pointer[Window]

	stop    atomic.Bool
	workers sync.WaitGroup
}

// DefaultTick lets each input of the reference load go at its own moment.
const DefaultTick = 200 * time.Microsecond

// NewLoad returns a Load that is sending nothing. It wakes at most once a tick, and not while
// the client would only hold the values. It then sends all that is due; the wait counts as latency.
func NewLoad(seed uint64, tick time.Duration) *Load {
	l := &Load{seeds: rand.New(rand.NewPCG(seed, 0x6c6f6164)), tick: tick}
	l.window.Store(&Window{})
	return l
}

// Add opens every input and output of a deployed program. Call it while the rate is zero.
func (l *Load) Add(ctx context.Context, program *workload.Program, checker *history.Checker, session Session) error {
	body := NewTraffic(program, checker, wavesOf(session), windows{l})
	for _, at := range slices.Concat(program.Outputs, program.Inputs) {
		if err := body.Open(ctx, at); err != nil {
			return fmt.Errorf("opening %s: %w", program.Components[at].Name, err)
		}
	}
	l.adding.Lock()
	defer l.adding.Unlock()
	l.bodies = append(l.bodies, body)
	return nil
}

// windows is the Tally of a Load.
type windows struct{ *Load }

func (windows) Now() time.Duration                  { return Now() }
func (windows) Told(int64, history.Outcome, string) {}

func (w windows) Sent(due []time.Duration, deliveries []int, now time.Duration) {
	for len(due) > 0 {
		window, n := w.windowOf(due)
		window.sent(due[:n], deliveries[:n], now)
		due, deliveries = due[n:], deliveries[n:]
	}
}

func (w windows) Delivered(due []time.Duration, now time.Duration) {
	for len(due) > 0 {
		window, n := w.windowOf(due)
		window.delivered(due[:n], now)
		due = due[n:]
	}
}

// schedule is when one Body's inputs are due, and which gets each. Several workers may draw the
// same, and then each sends to one input in every few.
type schedule struct {
	*Traffic
	start, wake   time.Duration
	gap           float64
	next          int
	random        rand.PCG
	share, shares int
}

func (s *schedule) due() time.Duration { return s.start + time.Duration(float64(s.next)*s.gap) }

// SetRate sends this many inputs a second to each program from now on. Zero stops the load.
func (l *Load) SetRate(rate float64) {
	l.stop.Store(true)
	l.workers.Wait()
	l.stop.Store(false)
	if rate == 0 || len(l.bodies) == 0 {
		return
	}
	// More workers than are needed only contend for the client's locks.
	perWorker := 600_000.0
	if _, text := l.bodies[0].client.(oneByOne); text {
		perWorker = 200_000
	}
	workers := make([][]*schedule, int(math.Ceil(rate*float64(len(l.bodies))/perWorker)))
	start, gap, seed, shares := Now(), float64(time.Second)/rate, l.seeds.Uint64(), int(math.Ceil(rate/perWorker))
	for i, body := range l.bodies {
		for share := range shares {
			s := &schedule{Traffic: body, gap: gap, random: *rand.NewPCG(seed, uint64(i)), share: share, shares: shares}
			s.start = start + time.Duration(gap*float64(i)/float64(len(l.bodies)))
			worker := (i*shares + share) % len(workers)
			workers[worker] = append(workers[worker], s)
		}
	}
	for _, schedules := range workers {
		l.workers.Go(func() { l.generate(schedules) })
	}
}

func (l *Load) generate(schedules []*schedule) {
	const longestNap = 20 * time.Millisecond // so that a slow schedule still stops promptly
	const largestBurst = 16384
	var burst Burst
	var alarm nonblock.Alarm
	defer alarm.Close()
	for !l.stop.Load() {
		woke := Now()
		wake := woke + longestNap
		for _, s := range schedules {
			if now := Now(); s.wake <= now && s.due() <= now {
				for end := s.next + largestBurst; s.next < end && s.due() <= now; s.next++ {
					if input := s.program.PickInput(s.random.Uint64()); s.shares == 1 || input%s.shares == s.share {
						burst.Add(input, s.due())
					}
				}
				// The rest is bounded, so that no client can slow the schedule.
				if rest := min(burst.Send(s.Traffic), 5*longestNap); s.due() > now {
					s.wake = Now() + rest
				}
			}
			wake = min(wake, max(s.wake, s.due()))
		}
		if now := Now(); wake > woke && max(wake, woke+l.tick*3/4) > now {
			alarm.Sleep(max(wake, woke+l.tick) - now)
		}
	}
}

// Window ends the current window and returns the next, which measures the inputs scheduled from
// now on. With trace, it also records their latency over time.
func (l *Load) Window(trace bool) *Window {
	// Its start is read only once others can see the window, and lies a little ahead, so that no input
	// is counted in one window and delivered in another, however long this goroutine is held up.
	const lead = 2 * time.Millisecond
	before := l.window.Load()
	w := &Window{before: before}
	w.opening.Store(true)
	if trace {
		w.trace = make([]atomic.Int64, traceBins)
	}
	l.window.Store(w)
	w.start = Now() + lead
	before.end = w.start
	w.opening.Store(false)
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

// windowOf returns the window of the first time, and how many times in a row are in it.
func (l *Load) windowOf(due []time.Duration) (w *Window, count int) {
	w, end := l.window.Load(), time.Duration(math.MaxInt64)
	for w.opening.Load() {
		runtime.Gosched()
	}
	for w.start > due[0] {
		w, end = w.before, w.start
	}
	for count < len(due) && w.start <= due[count] && due[count] < end {
		count++
	}
	return w, count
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
