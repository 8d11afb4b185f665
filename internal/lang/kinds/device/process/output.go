package process

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// ChildGrace is how long a command's children may go on printing once it has exited.
const ChildGrace = time.Second

// outlet copies what a command prints on one descriptor.
type outlet struct {
	reading, writing *os.File
	to               io.Writer
	// Ended is closed when the first copy has stopped. After the wait, whole says that every writer had left.
	Ended chan struct{}
	Whole bool
}

// running is a command that has been started. Its children may hold its outputs open for ever, so
// it is over when its own process is.
type running struct {
	cmd            *exec.Cmd
	Stdout, stderr *outlet
	untether       func()
}

// hider is a Site with paths that its commands must not open.
type hider interface{ Hidden() ([]string, error) }

// hiddenFrom returns the paths that a command can and must be kept from.
func hiddenFrom(site component.Site, cmd *exec.Cmd) ([]string, error) {
	h, ok := site.(hider)
	if !ok {
		return nil, nil
	}
	hidden, err := h.Hidden()
	if len(hidden) == 0 || !Confines() || privileged(cmd.Path) {
		return nil, err
	}
	return hidden, err
}

// Start starts a command, which must be waited for.
func Start(cmd *exec.Cmd, hidden []string, stdout, stderr io.Writer) (_ *running, err error) {
	r := &running{cmd: cmd, Stdout: &outlet{to: stdout}, stderr: &outlet{to: stderr}}
	for _, o := range r.outlets() {
		if o.reading, o.writing, err = os.Pipe(); err != nil {
			_ = r.Stdout.reading.Close()
			return nil, err
		}
		defer o.writing.Close()
	}
	cmd.Stdout, cmd.Stderr = r.Stdout.writing, r.stderr.writing
	r.untether, err = startTethered(cmd, hidden)
	for _, o := range r.outlets() {
		if o.Ended = make(chan struct{}); err != nil {
			_ = o.reading.Close()
		} else {
			go func() {
				defer close(o.Ended)
				o.copy()
			}()
		}
	}
	return r, err
}

func (r *running) outlets() []*outlet { return []*outlet{r.Stdout, r.stderr} }

// copy copies until the deadline or the end, and reports whether anything came.
func (o *outlet) copy() bool {
	n, err := io.Copy(o.to, o.reading)
	if o.Whole = err == nil; o.Whole {
		return n > 0
	}
	rest := device.Waiting(o.reading) // A host that was held up misses the deadline without looking.
	_, _ = o.to.Write(rest)
	return n > 0 || len(rest) > 0
}

// Wait returns how the command exited, once all that it printed has been copied.
func (r *running) Wait() error {
	err := r.cmd.Wait()
	r.close(ChildGrace)
	return err
}

// close stops the copies that still run after a grace, and lets go of the command's children.
func (r *running) close(grace time.Duration) {
	defer r.untether()
	for _, o := range r.outlets() {
		_ = o.reading.SetReadDeadline(time.Now().Add(grace))
	}
	for _, o := range r.outlets() {
		<-o.Ended
		o.Whole = o.Whole || device.Abandoned(o.reading)
		_ = o.reading.Close()
	}
}

var errUnfinished = errors.New("it has exited, but a process that it started had not finished printing")

// waitForAnswer is wait for a command whose output counts only as a whole, of which its children may print the rest.
func (r *running) waitForAnswer(ctx context.Context, wanted func() bool) error {
	err := r.cmd.Wait()
	graceEnds := time.Now().Add(ChildGrace)
	if err == nil || errors.Is(err, exec.ErrWaitDelay) { // a child may hold its input open
		err = r.followChildren(ctx, wanted)
	}
	r.close(time.Until(graceEnds))
	return err
}

// followChildren goes on copying the output while more comes or the command's session lasts, until ctx ends.
// A child that has been quiet since its grace is then taken for a job that was meant to stay.
func (r *running) followChildren(ctx context.Context, wanted func() bool) error {
	o := r.Stdout
	_ = o.reading.SetReadDeadline(time.Now().Add(ChildGrace / 10))
	<-o.Ended // What comes from here on is a child's.
	for round, late := 0, false; !o.Whole; round++ {
		// This comes before the copy, since a child may print just as it leaves.
		attended := len(membersOf(map[int]bool{r.cmd.Process.Pid: true})) > 0
		_ = o.reading.SetReadDeadline(time.Now().Add(ChildGrace))
		printed := o.copy()
		r.untether() // What outlasts the grace may be a job that is to stay.
		switch {
		case o.Whole, !attended && !printed, !wanted():
			return nil
		case ctx.Err() == nil:
			late = late || printed && round > 0
		case (printed || late || errors.Is(ctx.Err(), context.Canceled)) && !device.Abandoned(o.reading):
			return errUnfinished
		default:
			return nil
		}
	}
	return nil
}
