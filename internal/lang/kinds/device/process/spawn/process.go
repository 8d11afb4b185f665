// Package spawn runs a host's commands, so that all that a command starts ends with the host, and confines those of guests.
//
// Every Process must get a call of Kill or Release, and each of its outlets one of Detach.
package spawn

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Command is a program to run, in a session of its own.
type Command struct {
	// Path is the program's file, and Args begins with its name.
	Path      string
	Args, Env []string
	Stdin     string
	// Converses keeps its input open for Process.Write, in place of Stdin.
	Converses bool
	// Stdout and Stderr are each written from one goroutine, and must not fail.
	Stdout, Stderr io.Writer
	// Answers, if set, likewise gets what the command writes to its descriptor 3.
	Answers io.Writer
	// Confinement is nil if the command may do all that the host's user can.
	Confinement *Confinement
	// Lease is nil if it may run for as long as the host does.
	Lease Lease

	// scratch is the temporary folder of a confined command, once that is made.
	scratch string
}

// Process is a command that has been started.
type Process struct {
	// Answers is nil unless the Command has them.
	Stdout, Stderr, Answers *Outlet
	// Exited is closed once the command's own process has ended. Status may be read from then on.
	Exited chan struct{}
	Status Status

	tether tether
	stdin  *os.File
	lease  Lease
	// ending is closed as it is killed or released, and renewing is done once that has ended the renewals.
	ending   chan struct{}
	renewing sync.WaitGroup
	over     sync.Once
}

// tether ties a command and its descendants to the host's life.
type tether interface {
	pid() int
	// wait returns once the command's own process has ended.
	wait() Status
	// renew says how much longer the command may run.
	renew(left Lease)
	// One of kill and release is called, once.
	kill()
	release()
	// close follows either, once the host has stopped reading the outputs.
	close()
}

// Start starts a command. If it fails, the command has not run.
func Start(c Command) (*Process, error) {
	if c.Confinement != nil {
		if err := c.Confinement.Check(c.Path); err != nil {
			return nil, err
		}
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	withholdPrivileges()
	if hasWarden() {
		return start(c, startWithWarden)
	}
	return start(c, startWithShell)
}

func start(c Command, launch func(c Command, stdio []*os.File) (tether, error)) (_ *Process, err error) {
	if slices.ContainsFunc(c.Env, func(entry string) bool { return strings.ContainsRune(entry, 0) }) {
		return nil, errors.New("an environment variable cannot contain a NUL character")
	}
	if c.Lease != nil && c.Lease() <= Notice {
		return nil, errLeaseOver
	}
	p := &Process{Exited: make(chan struct{}), lease: c.Lease, ending: make(chan struct{})}
	ours, theirs := make([]*os.File, 3, 4), make([]*os.File, 3, 4)
	if c.Answers != nil {
		ours, theirs = ours[:4], theirs[:4]
	}
	defer func() {
		if closeAll(theirs...); err != nil {
			closeAll(ours...)
			_ = os.Remove(c.scratch)
		}
	}()
	for i := range ours {
		if ours[i], theirs[i], err = os.Pipe(); err != nil {
			return nil, err
		}
	}
	ours[0], theirs[0] = theirs[0], ours[0]
	if c.Confinement != nil {
		if c.scratch, err = os.MkdirTemp("", scratchPrefix(c.Confinement.Host)); err != nil {
			return nil, err
		}
		c.Env = confinedEnv(c.Env, c.scratch)
	}
	if p.tether, err = launch(c, theirs); err != nil {
		return nil, err
	}
	p.stdin, p.Stdout, p.Stderr = ours[0], newOutlet(ours[1], c.Stdout), newOutlet(ours[2], c.Stderr)
	if c.Answers != nil {
		p.Answers = newOutlet(ours[3], c.Answers)
	}
	if c.Lease != nil {
		p.renewing.Go(p.renew)
	}
	if !c.Converses {
		go func() {
			_, _ = p.stdin.WriteString(c.Stdin) // A command need not read its input.
			_ = p.stdin.Close()
		}()
	}
	go func() {
		p.Status = p.tether.wait()
		close(p.Exited)
	}()
	return p, nil
}

func closeAll(files ...*os.File) {
	for _, file := range files {
		_ = file.Close()
	}
}

// Write waits until a command that Converses has room for the data, or has been ended.
func (p *Process) Write(data []byte) (int, error) { return p.stdin.Write(data) }

// Kill ends the command and all that it has started, unless they have been released. It waits for the command to exit.
func (p *Process) Kill() { p.end(p.tether.kill) }

// Release lets the jobs that a command has left behind outlive the host. The command itself must have exited.
// Confined jobs live only as long as the host, which keeps them within their bounds.
func (p *Process) Release() { p.end(p.tether.release) }

// ReleaseDaemons is Release for only those jobs that have left both their parent and their session. It kills the others.
func (p *Process) ReleaseDaemons() {
	p.end(func() {
		killSession(p.tether.pid())
		p.tether.release()
	})
}

func (p *Process) end(how func()) {
	p.over.Do(func() {
		close(p.ending)
		p.renewing.Wait()
		how()
		<-p.Exited
		_ = p.stdin.SetWriteDeadline(time.Now().Add(inputLinger))
		go func() {
			<-p.Stdout.closed
			<-p.Stderr.closed
			p.tether.close()
		}()
	})
}

// inputLinger is how long a job that has been left the command's input may take to read it.
const inputLinger = time.Minute

// Status says how a process ended.
type Status struct {
	syscall.WaitStatus
	// overrun names the bound for which the host has killed it.
	overrun string
}

// lost is the status of a process whose end could not be seen.
var lost = Status{WaitStatus: syscall.WaitStatus(syscall.SIGKILL)}

// Success reports whether it exited with status 0.
func (s Status) Success() bool { return s.WaitStatus == 0 }

// Interrupted reports whether something else ended it. A process that crashed would do so again, and does not count.
// A script passes its child's fate on by exiting with 128 plus the signal's number.
func (s Status) Interrupted() bool {
	signal := s.Signal()
	if s.Exited() {
		signal = syscall.Signal(s.ExitStatus() - 128)
	}
	return slices.Contains([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT}, signal)
}

func (s Status) String() string {
	if s.overrun != "" {
		return s.overrun
	}
	if s.Signaled() {
		return "signal: " + s.Signal().String()
	}
	return fmt.Sprint("exit status ", s.ExitStatus())
}
