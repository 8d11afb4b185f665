// Package shield keeps a panic within the piece of work that met it.
//
// It is for work that can fail alone: a component's call, a query, or what one connection has sent. Such work must
// hold no lock without a defer. Anything else should end its member, which then starts again from its disk.
package shield

import (
	"fmt"
	"runtime/debug"
)

// Panic is the error of work that has panicked.
type Panic struct {
	Cause any
	Stack string
}

func (p *Panic) Error() string { return fmt.Sprintf("panic: %v", p.Cause) }

// Call returns the error of some work, or its Panic.
func Call(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = &Panic{cause, string(debug.Stack())}
		}
	}()
	return work()
}

// Log takes a message, and then names and values in turn.
type Log func(message string, details ...any)

// Bug is the message that Tell logs.
const Bug = "a bug in Bodyline has failed one piece of work"

// Tell logs the panic as a bug.
func (p *Panic) Tell(log Log) { log(Bug, "panic", p.Cause, "stack", p.Stack) }

// Logged is Call for Bodyline's own code, in which a panic is a bug that its log must show.
func Logged(log Log, work func() error) error {
	err := Call(work)
	if p, is := err.(*Panic); is { //nolint:errorlint // one that is wrapped has been logged already
		p.Tell(log)
	}
	return err
}
