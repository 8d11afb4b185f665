// Package lab loads a system from outside, checks all that it delivers, and measures it.
//
// It knows the system only as a [System], so a peer can be timed by the same load and judged by
// the same checker. Package hosts provides Bodyline's.
package lab

import (
	"context"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// System is a set of running server processes.
type System interface {
	// Deploy makes the system run one more program, apart from any others, and returns once it is
	// ready. It tells checker what each server offers, and what they claim.
	Deploy(ctx context.Context, program *workload.Program, checker *history.Checker) (Session, error)
	// Servers lists the processes that are running and not paused.
	Servers() []Server
	// Choose picks a server that is doing work for the first program: the leader, or another.
	Choose(ctx context.Context, leader bool) (name string, err error)
	// Lose takes a server away. It returns at once.
	Lose(name string, how Loss) error
	// Restore brings lost servers back, and returns once the system is whole again.
	Restore(ctx context.Context, names ...string) error
	// Replans counts the times so far that work was placed anew or a leader was elected.
	Replans(ctx context.Context) (uint64, error)
}

// Server is one process of a System.
type Server struct {
	Name   string
	Pid    int
	Offers []string
}

// Loss is a way to lose a server.
type Loss string

// The ways.
const (
	Kill  Loss = "kill"  // SIGKILL
	Pause Loss = "pause" // SIGSTOP
	Term  Loss = "term"  // SIGTERM
)

// Session is a client of one deployed program. Callbacks come in order and do not block.
type Session interface {
	// Sender opens a series of values, numbered from 1, for an input. The function that it returns
	// takes one value in JSON, and neither blocks nor keeps the slice.
	Sender(ctx context.Context, input string, told func(n int64, outcome history.Outcome)) (func(json []byte), error)
	// Receive passes on every value of an output, from the first, until the system is closed.
	Receive(ctx context.Context, output string, got func(Delivery)) error
}

// Delivery is a value from an output, in JSON. Epoch and Host may be zero.
type Delivery struct {
	Seq, Epoch uint64
	Host       string
	Value      []byte
}

// Parse turns a delivery into the checker's form, or reports to checker that it is garbled.
// The result shares memory with the delivery, and the checker keeps none of it.
func (d Delivery) Parse(checker *history.Checker) (history.Delivery, bool) {
	value, err := workload.ViewValue(d.Value)
	if err != nil {
		checker.Report(history.WrongResult, "number %d is %v", d.Seq, err)
	}
	return history.Delivery{Seq: d.Seq, Epoch: d.Epoch, Host: d.Host, Value: value}, err == nil
}

var origin = time.Now()

// Now is the clock of every time in the lab.
func Now() time.Duration { return time.Since(origin) }

// Sleep waits for d, unless ctx ends first.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}

// Await asks done every few milliseconds, and reports whether it became true within limit.
func Await(ctx context.Context, limit time.Duration, done func() bool) bool {
	for deadline := Now() + limit; !done(); {
		if Now() > deadline || Sleep(ctx, 20*time.Millisecond) != nil {
			return false
		}
	}
	return true
}
