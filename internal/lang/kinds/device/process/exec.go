package process

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// Invocation is one run of a command.
type Invocation struct {
	Args  []string
	Stdin string
	provenance
}

type provenance = device.Provenance

func (c *Command) Perform(ctx context.Context, site component.Site, action component.Action, order Invocation) (_ *device.Message, err error) {
	if order.Stdin, err = c.stdin.Unwrap(order.Stdin); err != nil {
		return nil, err
	}
	return c.Run(ctx, site, order, action.Lease, "BODYLINE_TOKEN="+action.Token, fmt.Sprint("BODYLINE_EPOCH=", action.Epoch), fmt.Sprint("BODYLINE_SEQ=", action.Seq))
}

// BuildExec builds the exec kind.
func BuildExec(b component.Builder) component.Processor {
	from, c := b.From(), NewCommand(b)
	if (b.Has("args") || b.Has("stdin")) && awaitsScript(c.Argv) {
		b.Fail("command", `a value would become the shell's script; write the script here and let it use the value, as in ["sh", "-c", "echo \"$1\"", "script"]`)
	}
	options, recipe := component.Optional[[]string](b, "options", nil), device.RecipeOf(b)
	args := device.Words(b, "args", from)
	if c.stdin.Render = device.Blank; b.Has("stdin") {
		c.stdin = device.ContentOf(b, device.ValueOr(b, "stdin", from))
	}
	if b.Has("args") && !takesAnyArgument(c.Argv) { // No order may reach a command that it was not checked for.
		recipe.Fix(options)
		_, _ = fmt.Fprintf(recipe, "%q", options) // a hash never fails
	}
	answers := device.NewAnswers(b, from)
	answers.ComeFrom(recipe, c.Argv, c.SecretEnv)
	return (&device.Effect[Invocation]{Actor: c, Limit: c.timeout, Answers: answers, From: from, Frame: c.stdin.Frame(recipe, c.Argv), Recipe: recipe, FormerlyUnsigned: true, Prepare: func(at device.Moment, v component.Value) (order Invocation, err error) {
		if order.Args, err = args(at, v); err != nil {
			return order, err
		}
		if slices.ContainsFunc(order.Args, hasNUL) {
			return order, errors.New("an argument cannot contain a NUL character")
		}
		if option, found := strayOption(c.Argv, options, order.Args); found {
			return order, fmt.Errorf(`%s could take %.40q for an option; end its command with "--", or list it in options`, c.Argv[0], option)
		}
		order.Stdin, err = c.stdin.Render(at, v)
		return order, err
	}}).Declare(b)
}

var negativeNumber = regexp.MustCompile(`^-[0-9]+(\.[0-9]+)?$`)

// takesAnyArgument reports whether a command takes none for an option. A shell passes them to its script.
func takesAnyArgument(argv []string) bool { return slices.Contains(argv, "--") || runsShell(argv) }

// strayOption finds an argument by which whoever sent the value could steer the program.
func strayOption(argv, allowed, args []string) (option string, found bool) {
	if takesAnyArgument(argv) {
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
