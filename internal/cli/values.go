package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/client"
)

func (a *app) send() *cobra.Command {
	var name string
	cmd := &cobra.Command{
		Use: "send INPUT", Short: "Send JSON values, one a line, and print each one's outcome", Args: takes(1, 1),
		Long: "Send reads JSON values from standard input, one a line, and prints an outcome for each, in order:\n" +
			"saved, refused (it never entered), lost (it never will be saved) or unknown. It exits 0 only if\n" +
			"all were saved. --timeout bounds the wait for each.",
		ValidArgsFunction: a.completeComponents("input"),
		RunE: a.connected(func(ctx context.Context, c *client.Client, args []string) error {
			out := &outcomes{JSONLines: client.JSONLines[client.Outcome]{Writer: bufio.NewWriterSize(os.Stdout, 64<<10)}, json: a.json}
			if err := c.SendLines(ctx, args[0], client.SenderOptions{Name: name, Timeout: a.timeout}, os.Stdin, out); err != nil {
				return err
			}
			if out.earlier > 0 {
				fmt.Fprintf(stderr, "bodyline: sender %q had already saved %s, not sent again\n",
					name, counted(out.earlier, "line", "lines"))
			}
			if out.unsaved > 0 {
				return fmt.Errorf("%d of %d values were not saved; line %d is %s: %s", out.unsaved, out.count, out.first.N, out.first.Outcome, out.first.Reason)
			}
			return nil
		}),
	}
	cmd.Flags().StringVar(&name, "sender", "", "a `name` under which running again on the same lines duplicates nothing")
	return cmd
}

// outcomes prints outcomes, and remembers the first that is not saved.
type outcomes struct {
	client.JSONLines[client.Outcome]
	json           bool
	count, unsaved int
	first          client.Outcome
	// earlier counts the values that an earlier run under the same name had saved.
	earlier int
}

func (p *outcomes) PrintHeldBack(reason string) error {
	fmt.Fprintf(stderr, "bodyline: while a line awaits its outcome, later ones are refused: %s\n", reason)
	return nil
}

func (p *outcomes) Print(o client.Outcome) (err error) {
	if p.count++; o.Outcome != client.Saved {
		if p.unsaved++; p.unsaved == 1 {
			p.first = o
		}
	} else if o.Epoch == 0 {
		p.earlier++
	}
	switch {
	case p.json:
		err = p.JSONLines.Print(o)
	case o.Reason == "":
		_, err = fmt.Fprintf(p, "%d %s\n", o.N, o.Outcome)
	default:
		_, err = fmt.Fprintf(printable{p}, "%d %s: %s\n", o.N, o.Outcome, o.Reason)
	}
	return err
}

// deliveries prints deliveries.
type deliveries struct {
	*bufio.Writer
	json, numbered bool
}

func (p deliveries) Print(d client.Delivery) error {
	_, err := p.Write(p.line(p.AvailableBuffer(), d))
	return err
}

// line formats a delivery in the space of an empty buffer, and warns of the values missed before it.
func (p deliveries) line(buffer []byte, d client.Delivery) []byte {
	if p.json {
		return append(client.Printable(d.AppendJSON(buffer)), '\n')
	}
	if d.Missed > 0 {
		fmt.Fprintf(stderr, "bodyline: missed %d values before number %d; they were no longer kept\n", d.Missed, d.Seq)
	}
	if p.numbered {
		buffer = fmt.Appendf(buffer, "%d ", d.Seq)
	}
	return append(append(buffer, client.Printable(d.Value)...), '\n')
}

type opener func(context.Context, *client.Client, []string, client.ReceiverOptions) (*client.Receiver, error)

func (a *app) recv() *cobra.Command {
	var watch bool
	cmd := &cobra.Command{
		Use: "recv OUTPUT [-- COMMAND [ARG...]]", Short: "Print an output's values, or give each to a command, and acknowledge them",
		Long: "Recv prints an output's values. It acknowledges each once it is synced to a file, read from a pipe or written\n" +
			"to anything else. A second recv takes over from the first. The output named errors holds the values that failed.\n\n" +
			"With a COMMAND, recv runs that for each value, with the line on its standard input and the number in\n" +
			"$BODYLINE_SEQ. Exit status 0 acknowledges the value. Any other ends recv, and the value stays.\n\n" +
			"With --after and no COMMAND, printing acknowledges nothing. Values stay in the Body until a later --after\n" +
			"or `bodyline ack` names them.",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.ArgsLenAtDash() != 1 {
				return takes(1, 1)(cmd, args)
			}
			if err := takes(2, math.MaxInt)(cmd, args); err != nil {
				return err
			}
			_, err := exec.LookPath(args[1]) // A slip in the name must not take over from a working reader.
			return err
		},
		ValidArgsFunction: a.completeComponents("output"),
	}
	cmd.Flags().BoolVar(&watch, "watch", false, "only watch new values: acknowledge nothing, and leave the reader in place")
	return a.following(cmd, false, func(ctx context.Context, c *client.Client, args []string, options client.ReceiverOptions) (*client.Receiver, error) {
		options.Watch = watch
		return c.Receiver(ctx, args[0], options)
	})
}

func (a *app) tap() *cobra.Command {
	cmd := &cobra.Command{
		Use: "tap FROM TO", Short: "Print the saved values on any connection, with their sequence numbers", Args: takes(2, 2),
		ValidArgsFunction: a.completeComponents(""),
	}
	return a.following(cmd, true, func(ctx context.Context, c *client.Client, args []string, options client.ReceiverOptions) (*client.Receiver, error) {
		return c.Tap(ctx, args[0], args[1], options)
	})
}

// following makes cmd print what open's receiver gives.
func (a *app) following(cmd *cobra.Command, numbered bool, open opener) *cobra.Command {
	var count, after uint64
	var options client.ReceiverOptions
	cmd.Flags().StringVar(&options.Stream, "stream", "", "for a watcher or a tap, the `stream` that --json gave with the number in --after")
	cmd.Flags().Uint64Var(&count, "count", 0, "stop after this many `values`")
	cmd.Flags().Uint64Var(&after, "after", 0, "resume exactly after this sequence `number`")
	cmd.RunE = a.connected(func(ctx context.Context, c *client.Client, args []string) error {
		defer roomyHeap()()
		if cmd.Flags().Changed("after") {
			options.After = &after
		}
		opening, cancel := a.bounded(ctx)
		defer cancel()
		receiver, err := open(opening, c, args, options)
		if err != nil {
			return err
		}
		if count > 0 || !cmd.Flags().Changed("count") {
			out := deliveries{bufio.NewWriterSize(os.Stdout, 64<<10), a.json, numbered}
			if command := commandIn(cmd, args); command != nil {
				err = receiver.Drain(ctx, count, false, handled{deliveries: out, ctx: ctx, command: command, receiver: receiver})
			} else {
				err = printAll(ctx, receiver, count, options.After != nil, out)
			}
		}
		if errors.Is(err, context.Canceled) && count == 0 {
			err = nil // Ctrl-C is how an endless stream is meant to end.
		}
		closing, cancel := a.bounded(context.WithoutCancel(ctx))
		defer cancel()
		if closeErr := receiver.Close(closing); err == nil || closeErr != nil && errors.Is(err, errPipeClosed) {
			return closeErr
		}
		return err
	})
	return cmd
}

// commandIn returns the COMMAND among the arguments of recv, if there is one.
func commandIn(cmd *cobra.Command, args []string) []string {
	if cmd.Name() != "recv" || len(args) == 1 {
		return nil
	}
	return args[1:]
}

// printAll prints deliveries. What it acknowledges depends on what standard output is, unless the consumer keeps its own place.
func printAll(ctx context.Context, receiver *client.Receiver, count uint64, keepsPlace bool, out deliveries) error {
	if receiver.Reader() == 0 {
		return receiver.Drain(ctx, count, false, out)
	}
	if pipe := pipeOf(ctx, os.Stdout); pipe != nil {
		out.Reset(pipe)
		if keepsPlace {
			return receiver.Drain(ctx, count, false, unacknowledged{out, pipe})
		}
		return receiver.Drain(ctx, count, false, &piped{deliveries: out, pipe: pipe, ack: receiver.Ack})
	}
	if !keepsPlace && isRegular(os.Stdout) {
		return receiver.Drain(ctx, count, false, &filed{deliveries: out, file: os.Stdout, ack: receiver.Ack})
	}
	return receiver.Drain(ctx, count, !keepsPlace, out)
}

func (a *app) ack() *cobra.Command {
	return &cobra.Command{
		Use: "ack OUTPUT SEQ", Short: "Let go of an output's values up to a number", Args: takes(2, 2),
		Long:              "Ack is for a consumer behind `recv --after`, to say how far it has come. The recv goes on.",
		ValidArgsFunction: a.completeComponents("output"),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			seq, err := strconv.ParseUint(args[1], 10, 63)
			if err != nil {
				return usagef("SEQ is the seq that `recv --json` printed with a value, not %q", args[1])
			}
			return c.Acknowledge(ctx, args[0], seq)
		}),
	}
}
