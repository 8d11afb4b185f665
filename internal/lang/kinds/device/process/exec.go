// Package process starts commands, ties their lives to that of their host, and confines them.
// It also holds the exec kind.
package process

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// Command is a program and its fixed arguments. No shell is involved unless it names one.
type Command struct {
	Argv []string
	// SecretEnv gives the name of a secret for each of some environment variables.
	SecretEnv map[string]string
	timeout   time.Duration
	stdin     device.Content
	// EndsLines is set once it has given a sensor a line with an end.
	EndsLines atomic.Bool
}

// inherited are the only variables of the host's environment that a command sees.
var inherited = []string{"PATH", "HOME", "LANG", "TZ", "TMPDIR", "DISPLAY", "XDG_RUNTIME_DIR", "DBUS_SESSION_BUS_ADDRESS", "PREFIX"}

var variableName = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)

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

func (c *Command) Probe(site component.Site) error {
	if _, err := c.Prepare(context.Background(), &device.Secrets{Site: site}); err != nil {
		return err
	}
	return checkStartable(c.Argv[0])
}

// Prepare returns the command, set to end with all its children when ctx does.
func (c *Command) Prepare(ctx context.Context, s *device.Secrets, args ...string) (*exec.Cmd, error) {
	if err := s.Site.Command(c.Argv); err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, c.Argv[0], slices.Concat(c.Argv[1:], args)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return killSession(cmd.Process.Pid) }
	cmd.WaitDelay = time.Second
	cmd.Env = []string{"BODYLINE_BODY=" + s.Site.Body(), "BODYLINE_HOST=" + s.Site.Host(), "BODYLINE_COMPONENT=" + s.Site.Component()}
	for _, name := range inherited {
		if text, ok := os.LookupEnv(name); ok {
			cmd.Env = append(cmd.Env, name+"="+text)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.SecretEnv)) {
		secret, err := s.Get(c.SecretEnv[name])
		if err != nil {
			return nil, err
		}
		cmd.Env = append(cmd.Env, name+"="+secret)
	}
	return cmd, nil
}

// Invocation is one run of a command.
type Invocation struct {
	Args    []string
	Stdin   string
	Request *[]byte
}

func (i *Invocation) Cause() **[]byte { return &i.Request }

// Run runs the command to its end, and returns what it printed.
func (c *Command) Run(ctx context.Context, site component.Site, order Invocation, lease func() error, env ...string) (*device.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	s := &device.Secrets{Site: site}
	cmd, err := c.Prepare(ctx, s, order.Args...)
	if err != nil {
		return nil, component.NotDone(err)
	}
	hidden, err := hiddenFrom(site, cmd)
	if err != nil {
		return nil, component.NotDone(err)
	}
	if err := lease(); err != nil { // Fetching secrets can outlast it.
		return nil, err
	}
	var stdout, stderr Capped
	cmd.Stdin, cmd.Env = strings.NewReader(order.Stdin), append(cmd.Env, env...)
	failed := watchStart(cmd.Path)
	r, err := Start(cmd, hidden, &stdout, &stderr)
	if errors.Is(err, syscall.E2BIG) {
		return nil, component.Failed(err)
	} else if err != nil {
		failed(err)
		return nil, component.NotDone(err)
	}
	switch err := r.waitForAnswer(ctx, func() bool { return !unread(site) }); {
	case err == nil:
		return new(s.Message(stdout.Kept.Bytes())), nil
	case errors.Is(err, errUnfinished) && errors.Is(ctx.Err(), context.DeadlineExceeded):
		return nil, component.Failed(fmt.Errorf("%s: %w after %v; raise its timeout, or redirect the output of a job that is to stay", c.Argv[0], err, c.timeout))
	case ctx.Err() != nil:
		return nil, fmt.Errorf("%s was stopped before it finished; its timeout is %v", c.Argv[0], c.timeout)
	case wasKilled(err):
		return nil, fmt.Errorf("%s was stopped before it finished: %w", c.Argv[0], err)
	default:
		return nil, component.Failed(fmt.Errorf("%s: %w%s", c.Argv[0], err, s.Excerpt(stderr.Kept.Bytes())))
	}
}

// unread reports whether the site knows that nothing reads what its component emits.
func unread(site component.Site) bool {
	s, ok := site.(interface{ Unread() bool })
	return ok && s.Unread()
}

// wasKilled reports whether something else ended a command. One that crashed would do so again.
func wasKilled(err error) bool {
	exit, exited := errors.AsType[*exec.ExitError](err)
	if !exited {
		return false
	}
	status, _ := exit.Sys().(syscall.WaitStatus)
	return slices.Contains([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT}, status.Signal())
}

func (c *Command) Perform(ctx context.Context, site component.Site, action component.Action, order Invocation) (_ *device.Message, err error) {
	if order.Stdin, err = c.stdin.Unwrap(order.Stdin); err != nil {
		return nil, err
	}
	return c.Run(ctx, site, order, action.Lease, "BODYLINE_TOKEN="+action.Token, fmt.Sprint("BODYLINE_EPOCH=", action.Epoch), fmt.Sprint("BODYLINE_SEQ=", action.Seq))
}

// Capped keeps one byte more than a payload may have, and discards the rest.
type Capped struct{ Kept bytes.Buffer }

func (c *Capped) Write(data []byte) (int, error) {
	c.Kept.Write(data[:min(len(data), device.MaxPayload+1-c.Kept.Len())])
	return len(data), nil
}

func BuildExec(b component.Builder) component.Processor {
	from, c := b.From(), NewCommand(b)
	if (b.Has("args") || b.Has("stdin")) && awaitsScript(c.Argv) {
		b.Fail("command", `a value would become the shell's script; write the script here and let it use the value, as in ["sh", "-c", "echo \"$1\"", "script"]`)
	}
	options, recipe := component.Optional[[]string](b, "options", nil), device.RecipeOf(b)
	args := device.Words(b, "args", from)
	if c.stdin.Render = device.Blank; b.Has("stdin") {
		c.stdin = device.ContentOf(device.ValueOr(b, "stdin", from))
	}
	answers := device.NewAnswers(b, from)
	answers.Reader.Address = device.FrameOf(c.Argv, c.SecretEnv, recipe.Gist.Sum(nil))
	return (&device.Effect[Invocation]{Actor: c, Limit: c.timeout, Answers: answers, From: from, Frame: c.stdin.Frame(recipe, c.Argv), Prepare: func(now time.Time, v component.Value) (order Invocation, err error) {
		if order.Args, err = args(now, v); err != nil {
			return order, err
		}
		if slices.ContainsFunc(order.Args, hasNUL) {
			return order, errors.New("an argument cannot contain a NUL character")
		}
		if option, found := strayOption(c.Argv, options, order.Args); found {
			return order, fmt.Errorf(`%s could take %.40q for an option; end its command with "--", or list it in options`, c.Argv[0], option)
		}
		order.Stdin, err = c.stdin.Render(now, v)
		return order, err
	}}).Declare(b)
}

var negativeNumber = regexp.MustCompile(`^-[0-9]+(\.[0-9]+)?$`)

// strayOption finds an argument by which whoever sent the value could steer the program. A shell
// passes its arguments to its script.
func strayOption(argv, allowed, args []string) (option string, found bool) {
	if slices.Contains(argv, "--") || runsShell(argv) {
		return "", false
	}
	for _, arg := range args {
		if strings.HasPrefix(arg, "-") && !slices.Contains(allowed, arg) && !negativeNumber.MatchString(arg) {
			return arg, true
		}
	}
	return "", false
}

// launchers run the command that follows their own arguments.
var launchers = []string{"busybox", "chrt", "doas", "env", "flock", "ionice", "nice", "nohup", "setsid", "stdbuf", "sudo", "taskset", "timeout"}

var scriptOption = regexp.MustCompile(`^-[a-z]*c$`)

// runsShell reports whether a shell is certain to get the arguments, and is not just named by one.
func runsShell(argv []string) bool {
	shell := slices.IndexFunc(argv, isShell)
	if shell <= 0 || !slices.Contains(launchers, filepath.Base(argv[0])) {
		return shell == 0
	}
	return shell == 1 || shell+1 < len(argv) && scriptOption.MatchString(argv[shell+1])
}

func isShell(word string) bool {
	return slices.Contains([]string{"sh", "ash", "bash", "dash", "ksh", "zsh", "fish"}, filepath.Base(word))
}

// awaitsScript reports whether argv starts a shell and gives it only options, so that whatever
// comes next, as an argument or on its input, would be its script.
func awaitsScript(argv []string) bool {
	shell := slices.IndexFunc(argv, isShell)
	if shell < 0 {
		return false
	}
	for rest := argv[shell+1:]; len(rest) > 0; rest = rest[1:] {
		switch option := rest[0]; {
		case !strings.HasPrefix(option, "-"):
			return false
		case option == "-s":
			return true
		case strings.HasSuffix(option, "o") && len(rest) > 1: // as in -o pipefail
			rest = rest[1:]
		}
	}
	return true
}
