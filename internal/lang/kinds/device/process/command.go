// Package process holds the exec kind, and runs commands for it and for sensors.
package process

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

// Command is a program and its fixed arguments. No shell is involved unless it names one.
type Command struct {
	Argv []string
	// SecretEnv gives the name of a secret for each of some environment variables.
	SecretEnv map[string]string
	timeout   time.Duration
	stdin     device.Content
}

// inherited are the only variables of the host's environment that a command sees.
var inherited = []string{"PATH", "HOME", "LANG", "TZ", "TMPDIR", "DISPLAY", "XDG_RUNTIME_DIR", "DBUS_SESSION_BUS_ADDRESS", "PREFIX"}

var variableName = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)

// NewCommand reads the attributes of a block that runs a command.
func NewCommand(b component.Builder) *Command {
	b.Needs(device.NeedExec)
	c := &Command{
		Argv:      component.Required[[]string](b, "command"),
		SecretEnv: component.Optional[map[string]string](b, "secret_env", nil),
		timeout:   device.Span(b, "timeout", device.DefaultTimeout),
	}
	if len(c.Argv) == 0 || c.Argv[0] == "" || slices.ContainsFunc(c.Argv, hasNUL) {
		b.Fail("command", `a command is a program and its arguments, as in ["df", "-h"]`)
	}
	for _, name := range slices.Sorted(maps.Keys(c.SecretEnv)) {
		if !variableName.MatchString(name) {
			b.Fail("secret_env", "%q is not the name of an environment variable", name)
		}
	}
	return c
}

func hasNUL(text string) bool { return strings.ContainsRune(text, 0) }

// Probe checks that this host could start the command.
func (c *Command) Probe(site component.Site) error {
	if _, err := c.Prepare(&device.Secrets{Site: site}); err != nil {
		return err
	}
	return checkStartable(c.Argv[0])
}

// Prepare checks that the host allows the command, and gives it its environment and its confinement.
func (c *Command) Prepare(s *device.Secrets, args ...string) (cmd spawn.Command, err error) {
	if err := s.Site.Command(c.Argv); err != nil {
		return cmd, err
	}
	if cmd.Path, err = exec.LookPath(c.Argv[0]); err != nil {
		return cmd, err
	}
	if cmd.Confinement, err = c.Confinement(s.Site); err != nil {
		return cmd, err
	}
	if leased, ok := s.Site.(interface{ Lease() spawn.Lease }); ok {
		cmd.Lease = leased.Lease()
	}
	cmd.Args = slices.Concat(c.Argv, args)
	cmd.Env = []string{"BODYLINE_BODY=" + s.Site.Body(), "BODYLINE_HOST=" + s.Site.Host(), "BODYLINE_COMPONENT=" + s.Site.Component()}
	for _, name := range inherited {
		if text, ok := os.LookupEnv(name); ok {
			cmd.Env = append(cmd.Env, name+"="+text)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.SecretEnv)) {
		secret, err := s.Get(c.SecretEnv[name])
		if err != nil {
			return cmd, err
		}
		cmd.Env = append(cmd.Env, name+"="+secret)
	}
	return cmd, nil
}

// confiner is a Site that may be shared among Bodies.
type confiner interface {
	Confinement(argv []string) (*spawn.Confinement, error)
}

// Confinement returns what the command may use on a site now, or nil if that is everything.
func (c *Command) Confinement(site component.Site) (*spawn.Confinement, error) {
	if shared, ok := site.(confiner); ok {
		return shared.Confinement(c.Argv)
	}
	return nil, nil
}

// ConfinementCheck is how often a command that keeps running is checked with Outdated.
const ConfinementCheck = time.Second

// Outdated reports whether the operator now allows something else than a running command was confined to.
func (c *Command) Outdated(site component.Site, confinement *spawn.Confinement) bool {
	now, err := c.Confinement(site)
	return err != nil || !reflect.DeepEqual(now, confinement)
}

// ChildGrace is how long a command's children are given to finish an output that is not needed whole.
const ChildGrace = time.Second

// Run runs the command to its end, and returns what it printed.
func (c *Command) Run(ctx context.Context, site component.Site, order Invocation, lease func() error, env ...string) (*device.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	s := &device.Secrets{Site: site}
	cmd, err := c.Prepare(s, order.Args...)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, component.NotDone(err)
	}
	if err := lease(); err != nil { // Fetching secrets can outlast it.
		return nil, err
	}
	var stdout, stderr Capped
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.Env = order.Stdin, &stdout, &stderr, append(cmd.Env, env...)
	failed := watchStart(cmd.Path)
	p, err := spawn.Start(cmd)
	if errors.Is(err, syscall.E2BIG) {
		return nil, component.Failed(err)
	} else if err != nil {
		failed(err)
		return nil, component.NotDone(err)
	}

	var killed, whole bool
	select {
	case <-p.Exited:
		if p.Release(); p.Status.Success() {
			awaitAnswer(ctx, site, p.Stdout)
		}
		whole = p.Stdout.Detach()
	case <-ctx.Done():
		killed, whole = true, p.Stdout.Detach() // After the kill, any output would have ended.
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			p.Kill()
		} else {
			p.Stop()
		}
	}
	if p.Status.Success() {
		if p.Stderr.Detach(); !whole && !unread(site) {
			return nil, component.Failed(c.unfinished(ctx, s.Excerpt(stdout.Kept.Bytes())))
		}
		return new(s.Message(stdout.Kept.Bytes())), nil
	}
	p.Stderr.DetachAfter(ChildGrace)
	switch {
	case killed:
		return nil, fmt.Errorf("%s was stopped before it finished; its timeout is %v", c.Argv[0], c.timeout)
	case p.Status.Interrupted():
		return nil, fmt.Errorf("%s was stopped before it finished: %v%s", c.Argv[0], p.Status, s.Excerpt(stderr.Kept.Bytes()))
	default:
		return nil, component.Failed(fmt.Errorf("%s: %v%s", c.Argv[0], p.Status, s.Excerpt(stderr.Kept.Bytes())))
	}
}

// answerCheck is how often the wait for an answer asks whether it is still of use.
const answerCheck = 100 * time.Millisecond

// awaitAnswer waits for the end of an output, since a command's children may print the rest of it. No pause shows that they are done.
func awaitAnswer(ctx context.Context, site component.Site, output *spawn.Outlet) {
	for {
		select {
		case <-output.Ended:
		case <-ctx.Done():
		case <-time.After(answerCheck):
			if !unread(site) && !leaving(site) {
				continue
			}
		}
		return
	}
}

// unread reports whether the site knows that nothing reads what its component emits.
func unread(site component.Site) bool {
	s, ok := site.(interface{ Unread() bool })
	return ok && s.Unread()
}

// leaving reports whether the host is about to stop, and so can save an outcome only for a moment longer.
func leaving(site component.Site) bool {
	s, ok := site.(interface{ Leaving() bool })
	return ok && s.Leaving()
}

// unfinished explains why the output of a command that has succeeded is no answer.
func (c *Command) unfinished(ctx context.Context, excerpt string) error {
	when := "when the host stopped"
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		when = fmt.Sprintf("at its timeout of %v", c.timeout)
	}
	return fmt.Errorf("%s has succeeded, but a process that it started had not finished printing %s (for a job that is to stay, write `job >/dev/null &`)%s", c.Argv[0], when, excerpt)
}

// Capped keeps one byte more than a payload may have, and discards the rest.
type Capped struct{ Kept bytes.Buffer }

func (c *Capped) Write(data []byte) (int, error) {
	c.Kept.Write(data[:min(len(data), device.MaxPayload+1-c.Kept.Len())])
	return len(data), nil
}
