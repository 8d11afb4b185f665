// Package cli is the bodyline command.
//
// It exits 0 for success, 1 for failure and 2 for wrong usage or a bad program, and escapes whatever a
// terminal would obey. The caller of Main passes its result to os.Exit.
package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/host/node"
)

// The exit statuses.
const (
	exitFailure = 1
	exitUsage   = 2 // also for a bad program
)

// app is what every command shares.
type app struct {
	registry *component.Registry
	// began is set once the command line has been understood.
	began bool

	dir, body        string
	addr, token, key string
	// home is a Body to reach with the key in the operator's folder.
	home, operator string
	json           bool
	timeout        time.Duration
}

// Main runs the command line of this process, and returns its exit status.
func Main(kinds ...component.Kind) int {
	node.KeepMonitorAwake()
	if node.LimitMemory(); slices.Contains(os.Args[1:], "run") {
		node.ShareOneArena()
	}
	registry, err := node.Registry(kinds...)
	if err != nil {
		fmt.Fprintln(stderr, "bodyline:", err)
		return exitFailure
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.

	a := &app{registry: registry}
	command, err := a.root().ExecuteContextC(ctx)
	failure, _ := errors.AsType[*api.Error](err)
	_, misused := errors.AsType[usageError](err)
	switch {
	case err == nil:
		return 0
	case failure != nil && failure.Code == api.Invalid:
		fmt.Fprintln(stderr, err) // Editors look for file:line:column at the start.
		return exitUsage
	case misused || !a.began:
		fmt.Fprintf(stderr, "bodyline: %v\nSee `%s --help`.\n", err, command.CommandPath())
		return exitUsage
	case failure != nil && failure.Unsure:
		fmt.Fprintf(stderr, "bodyline: %v (it may still take effect)\n", err)
	default:
		fmt.Fprintln(stderr, "bodyline:", err)
	}
	return exitFailure
}

type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:           "bodyline",
		Short:         "Run one program across several devices, as one computer that outlives any of them",
		Version:       thisBuild().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(*cobra.Command, []string) error {
			if a.timeout <= 0 {
				return usagef("--timeout must be more than zero")
			}
			a.began = true
			return nil
		},
	}
	flags := root.PersistentFlags()
	flags.StringVar(&a.dir, "dir", "", "the host's `folder` (default $BODYLINE_DIR, or "+dataFolder()+")")
	flags.StringVar(&a.body, "body", "", "a Body's `name`, or the start of its identity, if the host has several")
	flags.StringVar(&a.addr, "addr", "", "a member's `host:port` or address at a relay, to use a token instead of a folder")
	flags.StringVar(&a.token, "token", "", "the `token` for --addr (default $BODYLINE_TOKEN)")
	flags.StringVar(&a.key, "key", "", "the `key` of the member at --addr, if it did not issue the token")
	flags.BoolVar(&a.json, "json", false, "print JSON, one object a line")
	flags.DurationVar(&a.timeout, "timeout", client.DefaultTimeout, "how long to wait for the Body")
	_ = root.MarkPersistentFlagDirname("dir")
	_ = root.RegisterFlagCompletionFunc("body", a.completeBodies)

	cobra.EnableCommandSorting = false
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
			if slices.Contains(forOperators, command.Name()) {
				command.Flags().StringVar(&a.home, "home", "", "the `name` of a Body in \"coop list\", to reach it with the operator's key")
				a.operatorFlag(command.Flags())
			}
		}
	}
	group("Hosts", a.up(), a.found(), a.invite(), a.join(), a.run(), a.service(), a.upgrade(), a.offer(), a.remove(), a.keep(), a.bodies())
	group("Programs", a.check(), a.format(), a.test(), a.discover(), a.deploy(), a.program(), a.rollback())
	group("Values", a.send(), a.recv(), a.ack(), a.tap(), a.show(), a.query(), a.why())
	group("Reports", a.webPage(), a.status(), a.plan(), a.history(), a.losses(), a.traffic(), a.health(), a.metrics())
	group("Ownership", a.tokens(), a.mqtt(), a.withRelay(a.set()), a.label(), a.secret(), a.folder(), a.certificate(), a.allow(), a.deny())
	group("Co-ops", a.enrolHome(), a.coop(), a.relay())
	group("Repair", a.settle(), a.dismiss(), a.vouch(), a.forgo(), a.locate(), a.backup(), a.recover(), a.release())
	root.AddCommand(a.version())
	return root
}

// takes checks the number of arguments, and shows the usage line when it is wrong.
func takes(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return usagef("usage: %s", cmd.UseLine())
		}
		return nil
	}
}

// family groups subcommands, and takes anything else for a mistake.
func family(use, short string, commands ...*cobra.Command) *cobra.Command {
	var names []string
	for _, command := range commands {
		names = append(names, command.Name())
	}
	parent := &cobra.Command{Use: use, Short: short, RunE: func(*cobra.Command, []string) error {
		return usagef("%s takes one of: %s", use, strings.Join(names, ", "))
	}}
	parent.AddCommand(commands...)
	return parent
}

func dataFolder() string {
	home, _ := os.UserHomeDir()
	if runtime.GOOS == "darwin" {
		return filepath.Join(home, "Library", "Application Support", "bodyline")
	}
	return filepath.Join(cmp.Or(os.Getenv("XDG_DATA_HOME"), filepath.Join(home, ".local", "share")), "bodyline")
}

func (a *app) folderGiven() string { return cmp.Or(a.dir, os.Getenv("BODYLINE_DIR"), dataFolder()) }

// hostFolder lets the folder of `up` stand for its first host.
func (a *app) hostFolder() string {
	dir := a.folderGiven()
	if first := filepath.Join(dir, hostName(0)); !isHost(dir) && isHost(first) {
		return first
	}
	return dir
}

func isHost(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, "identity"))
	return err == nil
}

func (a *app) connect() (*client.Client, error) {
	if a.addr == "" && a.token == "" {
		return client.Connect(client.Options{Dir: a.hostFolder(), Body: a.body})
	}
	c, err := client.Connect(client.Options{Addr: a.addr, Token: cmp.Or(a.token, os.Getenv("BODYLINE_TOKEN")), Key: a.key, Body: a.body})
	if err != nil {
		return nil, usageError{err}
	}
	return c, nil
}

type (
	action       = func(*cobra.Command, []string) error
	clientAction = func(ctx context.Context, c *client.Client, args []string) error
)

// connected runs f with a client, for as long as it takes.
func (a *app) connected(f clientAction) action {
	return func(cmd *cobra.Command, args []string) error {
		connect := a.connect
		if cmd.Flags().Changed("home") {
			connect = func() (*client.Client, error) { return a.connectAsOperator(cmd.Context()) }
		}
		c, err := connect()
		if err != nil {
			return err
		}
		defer c.Close()
		return f(cmd.Context(), c, args)
	}
}

// briefly runs f with a client, within --timeout.
func (a *app) briefly(f clientAction) action {
	return a.connected(func(ctx context.Context, c *client.Client, args []string) error {
		ctx, cancel := a.bounded(ctx)
		defer cancel()
		return f(ctx, c, args)
	})
}

func (a *app) bounded(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, a.timeout, fmt.Errorf("gave up after %v", a.timeout))
}

// print writes result as JSON or, without --json, what text writes. Tabs there make columns.
func (a *app) print(result any, text func(*page)) error {
	if a.json {
		encoder := json.NewEncoder(stdout)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(result)
	}
	p := &page{tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)}
	text(p)
	return p.Flush()
}

// say prints one sentence, or result as JSON.
func (a *app) say(result any, format string, args ...any) error {
	return a.print(result, func(p *page) { p.line(format, args...) })
}

// page gathers text for people. A failed write shows at Flush.
type page struct{ *tabwriter.Writer }

func (p *page) line(format string, args ...any) {
	_, _ = fmt.Fprintf(printable{p}, format+"\n", args...)
}

func list(names []string) string { return cmp.Or(strings.Join(names, ", "), "none") }

func counted(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprint(n, " ", many)
}

// confirm asks a person. Without a terminal there is nobody to ask, and the answer is no.
func confirm(ctx context.Context, question string) bool {
	answer := askPerson(ctx, question+" [y/N]")
	return answer == "y" || answer == "yes"
}

// askPerson returns a line in lower case, or nothing without a terminal.
func askPerson(ctx context.Context, question string) string {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return ""
	}
	fmt.Fprintf(stderr, "%s ", question)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(io.LimitReader(os.Stdin, 1024)).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		return answer
	case <-ctx.Done():
		return ""
	}
}
