package loop

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func withBothPollers(t *testing.T, test func(*testing.T, *Loop)) {
	t.Parallel()
	for name, with := range map[string]func(*Loop) poller{"best": newPoller, "plain": newPlainPoller} {
		t.Run(name, func(t *testing.T) {
			l := start(with)
			defer l.Close()
			test(t, l)
		})
	}
}

func TestFlushesFollowAllRunsAndTasksPrecedeLateJobs(t *testing.T) {
	withBothPollers(t, func(t *testing.T, l *Loop) {
		steps := make(chan string, 6)
		say := func(step string) func() { return func() { steps <- step } }
		stage := l.Go(func(*Task) {}).stage
		l.mu.Lock()
		task := l.newTask(func(*Task) { steps <- "task" })
		task.stage = stage
		for _, j := range []*Job{l.NewLateJob(say("late")), task.Job, l.NewJob(say("a"), say("flush a")), l.NewJob(say("b"), say("flush b"))} {
			l.enqueue(j)
		}
		l.mu.Unlock()
		got := []string{<-steps, <-steps, <-steps, <-steps, <-steps, <-steps}
		if !slices.Equal(got, []string{"a", "b", "flush a", "flush b", "task", "late"}) {
			t.Errorf("the order was %q", got)
		}
	})
}

func TestJobsThatBlockOrNeverRestHoldNobodyUp(t *testing.T) {
	withBothPollers(t, func(_ *testing.T, l *Loop) {
		release := make(chan struct{})
		var stop atomic.Bool
		var restless *Job
		restless = l.NewJob(func() {
			if !stop.Load() {
				restless.Wake()
			}
		}, nil)
		restless.Wake()
		var freed sync.WaitGroup
		for range 3 {
			freed.Add(1)
			l.NewJob(func() { <-release }, freed.Done).Wake()
		}
		l.NewJob(func() { close(release) }, nil).WakeAfter(time.Millisecond)
		freed.Wait()
		stop.Store(true)
	})
}

// Some runs are slow enough to move their job apart, and some to have the driver relieved.
func TestNoWakeIsLostAndNoJobOverlapsItself(t *testing.T) {
	testkit.Long(t)
	withBothPollers(t, func(t *testing.T, l *Loop) {
		var callers sync.WaitGroup
		for seed := range uint64(8) {
			random, asked, answered, inside := rand.New(rand.NewPCG(seed, 0)), new(atomic.Bool), make(chan struct{}, 1), new(atomic.Int32)
			j := l.NewJob(func() {
				if inside.Add(1) != 1 {
					t.Error("a job ran twice at once")
				}
				if asked.Swap(false) {
					answered <- struct{}{}
				}
				if random.IntN(20) == 0 {
					time.Sleep(time.Duration(seed) * time.Millisecond)
					l.Rest(time.Millisecond)
				}
			}, func() { inside.Add(-1) })
			callers.Go(func() {
				for i := range time.Duration(300) {
					asked.Store(true)
					j.WakeAfter(i % 3 * 20 * time.Microsecond)
					<-answered
				}
			})
		}
		callers.Wait()
	})
}

func TestATaskSleepsAndStepsAside(t *testing.T) {
	withBothPollers(t, func(t *testing.T, l *Loop) {
		<-l.Go(func(task *Task) {
			began, returned := now(), false
			task.Wake()
			task.Sleep(3 * time.Millisecond)
			task.Aside(func() { <-l.Go(func(*Task) { returned = true }).Done() })
			if took := now() - began; took < 3*time.Millisecond || !returned {
				t.Errorf("it went on after %v", took)
			}
		}).Done()
	})
}

func connect(t *testing.T) (near *nonblock.Conn, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	far, err = net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	if err = errors.Join(err, acceptErr); err == nil {
		near, err = nonblock.Wrap(accepted.(*net.TCPConn))
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestAServedSocketCarriesMoreThanItsBuffersHoldAndThenEnds(t *testing.T) {
	withBothPollers(t, func(t *testing.T, l *Loop) {
		near, far := connect(t)
		sent := make([]byte, 16<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		go func() {
			_, _ = far.Write(sent)
			_ = far.(*net.TCPConn).CloseWrite()
		}()
		go l.Serve(near, func(task *Task) {
			got, err := io.ReadAll(near)
			if err != nil || (task != nil) != l.Polls() {
				t.Errorf("task %v read: %v", task, err)
			}
			task.Aside(func() { _, _ = near.Write(got) })
			near.Close()
		})
		if echo, err := io.ReadAll(far); err != nil || !bytes.Equal(echo, sent) {
			t.Errorf("%d bytes came back: %v", len(echo), err)
		}
	})
}

func TestClosingOrADeadlineFreesReaderAndWriter(t *testing.T) {
	withBothPollers(t, func(t *testing.T, l *Loop) {
		for want, end := range map[error]func(net.Conn) error{
			net.ErrClosed:          net.Conn.Close,
			os.ErrDeadlineExceeded: func(c net.Conn) error { return c.SetDeadline(time.Now()) },
		} {
			near, _ := connect(t)
			results := make(chan error, 2)
			l.Serve(near, func(*Task) {
				go func() { _, err := near.Write(make([]byte, 64<<20)); results <- err }()
				time.AfterFunc(20*time.Millisecond, func() { _ = end(near) })
				_, err := near.Read(make([]byte, 1))
				results <- err
			})
			if first, second := <-results, <-results; !errors.Is(first, want) || !errors.Is(second, want) {
				t.Errorf("got %v and %v, want %v", first, second, want)
			}
		}
	})
}

// A job that computes makes no system call, and may have taken the only thread that was in Go's poller.
func TestAJobThatSpinsHoldsNobodyUp(t *testing.T) {
	withBothPollers(t, func(_ *testing.T, l *Loop) {
		var stop atomic.Bool
		stopped := make(chan struct{})
		stopper := l.NewJob(func() { stop.Store(true) }, nil)
		l.NewJob(func() {
			for stopper.Wake(); !stop.Load(); {
			}
			close(stopped)
		}, nil).WakeAfter(20 * time.Millisecond)
		<-stopped
	})
}

func TestABusyDriverHandsSmallerJobsOn(t *testing.T) {
	for bodies, loads := range map[int][]struct{ inEachMillisecond, want time.Duration }{
		2: {{heavy / 3, heavy}, {heavy / 2, light}, {heavy / 3, light}, {heavy / 5, heavy}},
		1: {{heavy / 2, heavy}, {heavy * 3 / 4, light}, {heavy / 2, heavy}},
	} {
		s, at, rounds := share{limit: heavy}, time.Duration(0), []*Job{{flush: func() {}}, {flush: func() {}}}
		for _, c := range loads {
			for i := range 1000 {
				at += time.Millisecond
				s.note(at-c.inEachMillisecond, at)
				s.ran(rounds[i%bodies], c.inEachMillisecond)
			}
			if s.limit != c.want {
				t.Errorf("after %d Bodies' steps of %v, the limit is %v", bodies, c.inEachMillisecond, s.limit)
			}
		}
	}
}

func TestShortJobsStayWithTheDriverUnlessACoreIsSpare(t *testing.T) {
	s := share{limit: light}
	if s.declines(heavy/2) || !s.declines(2*heavy) {
		t.Error("with no spare core, only heavy jobs should run apart")
	}
	if s.spare = 1; !s.declines(heavy/2) || s.declines(light/2) {
		t.Error("with one, all but light jobs should")
	}
}

// The one edge tells of both, and the read that takes the bytes stops short of the end.
func TestAnEndThatComesWithTheLastBytesIsRead(t *testing.T) {
	withBothPollers(t, func(t *testing.T, l *Loop) {
		near, far := connect(t)
		l.Serve(near, func(task *Task) {
			_, _ = far.Write([]byte("last"))
			if _ = far.(*net.TCPConn).CloseWrite(); task != nil {
				task.Sleep(10 * time.Millisecond)
			}
			_ = near.SetReadDeadline(time.Now().Add(10 * time.Second))
			if got, err := io.ReadAll(near); string(got) != "last" || err != nil {
				t.Errorf("read %q: %v", got, err)
			}
		})
	})
}

func TestACrowdedDriverKeepsItsJobsUntilItIsNearlyFull(t *testing.T) {
	s, at, rounds := share{limit: heavy, spare: 3}, time.Duration(0), []*Job{{flush: func() {}}, {flush: func() {}}}
	for _, c := range []struct {
		crowded           bool
		inEachMillisecond time.Duration
		keeps             bool
	}{{true, heavy * 2 / 3, true}, {true, heavy * 19 / 20, false}, {true, heavy * 2 / 3, true}, {false, heavy / 5, false}} {
		s.crowded.Store(c.crowded)
		for i := range 1000 {
			at += time.Millisecond
			s.note(at-c.inEachMillisecond, at)
			s.ran(rounds[i%2], c.inEachMillisecond)
		}
		if s.declines(2*heavy) == c.keeps || !s.declines(2*crowdedHeavy) {
			t.Errorf("with %+v, the limit is %v", c, s.limit)
		}
	}
}
