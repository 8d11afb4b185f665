package device

import (
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// childGrace is how long a command's children may go on printing once it has exited.
const childGrace = time.Second

// outlet copies what a command prints on one descriptor.
type outlet struct {
	reading, writing *os.File
	to               io.Writer
	// ended is closed when the copy has stopped, and whole then says that every writer had left.
	ended chan struct{}
	whole bool
}

// running is a command that has been started. Its children may hold its outputs open for ever, so
// it is over when its own process is.
type running struct {
	cmd            *exec.Cmd
	stdout, stderr *outlet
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

// start starts a command, which must be waited for.
func start(cmd *exec.Cmd, hidden []string, stdout, stderr io.Writer) (_ *running, err error) {
	r := &running{cmd: cmd, stdout: &outlet{to: stdout}, stderr: &outlet{to: stderr}}
	for _, o := range r.outlets() {
		if o.reading, o.writing, err = os.Pipe(); err != nil {
			_ = r.stdout.reading.Close()
			return nil, err
		}
		defer o.writing.Close()
	}
	cmd.Stdout, cmd.Stderr = r.stdout.writing, r.stderr.writing
	r.untether, err = startTethered(cmd, hidden)
	for _, o := range r.outlets() {
		if o.ended = make(chan struct{}); err != nil {
			_ = o.reading.Close()
		} else {
			go o.copy()
		}
	}
	return r, err
}

func (r *running) outlets() []*outlet { return []*outlet{r.stdout, r.stderr} }

func (o *outlet) copy() {
	defer close(o.ended)
	defer o.reading.Close()
	_, err := io.Copy(o.to, o.reading)
	if o.whole = err == nil; !o.whole { // A host that was held up misses the deadline without looking.
		_, _ = o.to.Write(waiting(o.reading))
		o.whole = abandoned(o.reading)
	}
}

// wait returns how the command exited, once all that it printed has been copied.
func (r *running) wait() error {
	defer r.untether()
	err := r.cmd.Wait()
	for _, o := range r.outlets() {
		_ = o.reading.SetReadDeadline(time.Now().Add(childGrace)) // the copy may have closed it
	}
	<-r.stdout.ended
	<-r.stderr.ended
	return err
}
