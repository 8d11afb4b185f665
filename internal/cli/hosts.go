package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	hostapi "github.com/hearthnet/bodyline/internal/host/api"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/node"
	"github.com/hearthnet/bodyline/internal/host/upgrade"
)

func addressFlags(cmd *cobra.Command, options *host.Options) {
	cmd.Flags().StringVar(&options.Listen, "listen", "", "`host:port` to listen on, or none to only dial out; remembered (default :7447)")
	cmd.Flags().StringSliceVar(&options.Advertise, "advertise", nil, "`addresses` at which other members can dial this host; remembered")
	cmd.Flags().BoolFunc("hold", "let Bodies keep their data here; --hold=false spares a board's flash; remembered (default true)", func(text string) error {
		hold, err := strconv.ParseBool(text)
		options.Hold = &hold
		return err
	})
	cmd.Flags().BoolFunc("sleeps", "this machine sleeps or is switched off at times; remembered (default: if it shows a battery)", func(text string) error {
		sleeps, err := strconv.ParseBool(text)
		options.Sleeps = &sleeps
		return err
	})
}

// enrolling is what init, join and recover share.
type enrolling struct {
	api.Enrolment
	options host.Options
}

func (e *enrolling) flags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&e.Name, "name", "", "this member's `name` (default: the machine's)")
	cmd.Flags().StringSliceVar(&e.Offers, "offer", []string{view.Storage}, "`capabilities` to offer, such as storage,display,sensor")
	_ = cmd.RegisterFlagCompletionFunc("offer", completeChoices("storage", "display", "sensor"))
	addressFlags(cmd, &e.options)
}

// settle fills in the defaults, and finds mistakes before anything is written.
func (e *enrolling) settle() error {
	machine, _ := os.Hostname()
	machine, _, _ = strings.Cut(machine, ".")
	e.Name, e.Offers = cmp.Or(e.Name, machine, "host"), tidy(e.Offers)
	if err := hostdir.CheckAddresses(e.options.Listen, e.options.Advertise); err != nil {
		return usageError{err}
	}
	return nil
}

// tidy drops the spaces, blanks and repeats from a list that a person typed.
func tidy(names []string) []string {
	clean := []string{}
	for _, name := range names {
		if name = strings.TrimSpace(name); name != "" && !slices.Contains(clean, name) {
			clean = append(clean, name)
		}
	}
	return clean
}

// enrol adds a membership: through the host if it is running, and otherwise in its folder.
func (a *app) enrol(e *enrolling, verb string, running func(*client.Client) (*api.Membership, error), stopped func(*host.Host) (*api.Membership, error)) error {
	dir := a.folderGiven()
	e.options.Dir, e.options.Registry = dir, a.registry
	var membership *api.Membership
	next := ""
	h, err := host.Open(e.options)
	switch {
	case err == nil:
		membership, err = stopped(h)
		err = errors.Join(err, h.Abort())
		next = "\nStart the host with: bodyline run" + a.dirFlag()
	case !errors.Is(err, host.ErrLocked):
	case e.options.Listen != "" || e.options.Advertise != nil || e.options.Hold != nil || e.options.Sleeps != nil:
		err = fmt.Errorf("the host in %s is running; stop it to change --listen, --advertise, --hold or --sleeps", dir)
	default:
		var c *client.Client
		if c, err = client.Connect(client.Options{Dir: dir}); err == nil {
			defer c.Close()
			membership, err = running(c)
		}
	}
	if err != nil {
		return err
	}
	if identity, err := hostdir.Require(dir); err == nil && len(identity.Views) > 1 {
		next += fmt.Sprintf("\nThis host now belongs to %d Bodies; pick this one with --body %.12s. Each may use only what `bodyline allow` lists for it.", len(identity.Views), membership.Body)
	}
	if len(membership.Dials) > 0 {
		next += "\nThis host will look for its members at " + list(membership.Dials) + ", at public addresses, and where one has called from."
	}
	if len(membership.Undialled) > 0 {
		next += fmt.Sprintf("\nIt will not dial %s. If a member there cannot call this host, run: bodyline allow network ADDRESS --body %.12s",
			list(membership.Undialled), membership.Body)
	}
	if membership.SleepRisk != "" {
		next += "\nThe Body now depends on a member that sleeps: " + membership.SleepRisk + "."
	}
	if until := membership.SavedUntil; !until.IsZero() {
		next += fmt.Sprintf("\nIt has what was saved until %s, %s. `bodyline recv errors` lists any of that which the copy lacked.",
			until.Local().Format(time.DateTime), humanize.Time(until))
	}
	if membership.Held {
		next += "\nIt is held: " + api.HeldSummary + "; " + api.HeldAdvice + "."
	}
	return a.say(membership, "%s Body %.12s as %s, offering %s.%s", verb, membership.Body, membership.Name, list(membership.Offers), next)
}

func (a *app) dirFlag() string {
	if a.dir == "" {
		return ""
	}
	return " --dir " + shellWord(a.dir)
}

// shellWord quotes a path for a command that the user may copy.
func shellWord(word string) string {
	plain := func(r rune) bool {
		return r >= 'a' && r <= 'z' || r >= 'A' && r <= 'Z' || r >= '0' && r <= '9' || strings.ContainsRune("/._-:", r)
	}
	if strings.TrimFunc(word, plain) == "" {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

func (a *app) found() *cobra.Command {
	var e enrolling
	var another bool
	cmd := &cobra.Command{
		Use: "init", Short: "Found a Body with this host as its first member", Args: takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := e.settle(); err != nil {
				return err
			}
			if identity, err := hostdir.Require(a.folderGiven()); err == nil && !another {
				for _, view := range identity.Views {
					if view.MemberByKey(identity.Key) != nil {
						return fmt.Errorf("this host already belongs to Body %s; start it with `bodyline run`, or found one more with --another", view.Body.Short())
					}
				}
			}
			a.askWhetherItSleeps(cmd.Context(), &e.options)
			ctx, cancel := a.bounded(cmd.Context())
			defer cancel()
			return a.enrol(&e, "Founded",
				func(c *client.Client) (*api.Membership, error) { return c.Found(ctx, e.Enrolment) },
				func(h *host.Host) (*api.Membership, error) { return hostapi.Found(h, e.Enrolment) })
		},
	}
	cmd.Flags().BoolVar(&another, "another", false, "found a Body although this host already belongs to one")
	e.flags(cmd)
	return cmd
}

func (a *app) join() *cobra.Command {
	var e enrolling
	var replaces, beside bool
	cmd := &cobra.Command{
		Use: "join CODE", Short: "Join a Body with a code from `invite`", Args: takes(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			e.Code = args[0]
			if _, err := api.ParseInvite(e.Code); err != nil {
				return usageError{err}
			}
			if replaces {
				return choosingSeats(cmd.Context(), &e, func() error { return a.joinInstead(cmd, &e) })
			}
			e.UnlessSurvivor = !beside
			if err := e.settle(); err != nil {
				return err
			}
			a.askWhetherItSleeps(cmd.Context(), &e.options)
			return choosingSeats(cmd.Context(), &e, func() error {
				ctx, cancel := a.bounded(cmd.Context())
				defer cancel()
				return a.enrol(&e, "Joined",
					func(c *client.Client) (*api.Membership, error) { return c.Join(ctx, e.Enrolment) },
					func(h *host.Host) (*api.Membership, error) { return hostapi.Join(ctx, h, e.Enrolment) })
			})
		},
	}
	cmd.Flags().BoolVar(&replaces, "replace", false, "leave the Body that this one was recovered from, and bring its secrets, folders and allowance; stop the host first")
	cmd.Flags().BoolVar(&beside, "beside", false, "stay in the Body that this one was recovered from too, as in a drill")
	cmd.Flags().StringSliceVar(&e.MembersAt, "members-at", nil,
		"network `rules` for the private addresses at which a host with another Body may look for this one's members")
	cmd.Flags().StringVar(&e.Holders, "holders", "", "`one|three`: your answer, if the Body would come to depend on this laptop or phone; see \"bodyline set\"")
	_ = cmd.RegisterFlagCompletionFunc("holders", completeChoices("one", "three"))
	cmd.MarkFlagsMutuallyExclusive("replace", "beside")
	e.flags(cmd)
	return cmd
}

// serving is the line that `run --json` prints once it answers.
type serving struct {
	Listen string `json:"listen"`
	PID    int    `json:"pid"`
	// MQTT has the address for each --mqtt.
	MQTT []string `json:"mqtt,omitempty"`
}

func (a *app) run() *cobra.Command {
	var options host.Options
	var tethered, sleeps bool
	var webhooks string
	var doors []hostdir.Door
	cmd := &cobra.Command{
		Use: "run", Short: "Run the host; Ctrl-C or SIGTERM hands its work over first", Args: takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.Dir, options.Registry, options.Logger = a.folderGiven(), a.registry, slog.New(slog.NewTextHandler(stderr, nil))
			if err := hostdir.CheckAddresses(options.Listen, options.Advertise); err != nil {
				return usageError{err}
			}
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			// This comes before the folder is read, which may be of a newer binary's format.
			process, err := upgrade.Launch(ctx, options.Dir, options.Logger, cancel)
			if process == nil {
				return err
			}
			// A slip in --dir must not start a new, empty host.
			if _, err := hostdir.Require(options.Dir); err != nil && options.Listen == "" {
				return err
			}
			if tethered {
				go func() {
					_, _ = io.Copy(io.Discard, os.Stdin)
					cancel()
				}()
			}
			slog.SetDefault(options.Logger) // The log kind writes there.
			node.OwnProcess()
			var installer *upgrade.Installer
			options.Release, options.Ceiling = process.Release(), process.Ceiling()
			n, err := node.Start(options, func(h *host.Host, s *hostapi.Server) {
				installer = process.Attach(ctx, h)
				s.ServeUpgrades(installer)
			})
			if err != nil {
				return err
			}
			if webhooks != "" {
				if err := n.ServeWebhooks(webhooks); err != nil {
					return errors.Join(err, n.Close())
				}
			}
			mqtt, err := n.ServeMQTT(doors)
			if err != nil {
				return errors.Join(err, n.Close())
			}
			if stopAtShutdown(ctx, n.Host, cancel); sleeps {
				go watchSleep(ctx, n.Host)
			}
			err = a.say(serving{n.Local(), os.Getpid(), mqtt}, "Serving %s on %s as process %d.", counted(len(n.Bodies()), "Body", "Bodies"), n.Local(), os.Getpid())
			if err == nil {
				<-ctx.Done()
			}
			if err = errors.Join(err, n.Close()); installer.WantsRestart() && cmd.Context().Err() == nil && !n.IsShuttingDown() {
				return errors.Join(err, process.Restart())
			}
			return err
		},
	}
	addressFlags(cmd, &options)
	cmd.Flags().IntVar(&options.Capacity, "capacity", 0, "the most `components` that each Body may place here (default: any number)")
	cmd.Flags().IntVar(&options.Workers, "workers", 0, "how many `loops` run the Bodies (default: by the number of cores)")
	cmd.Flags().BoolVar(&options.MDNS, "mdns", true, "find members whose addresses have changed by multicast DNS; never on loopback")
	cmd.Flags().StringVar(&webhooks, "webhooks", "", "also take values by plain, unencrypted HTTP at this `host:port`, from devices without TLS")
	cmd.Flags().Func("mqtt", "serve the Body's MQTT broker at `[BODY=][mqtts://|ws://|wss://]host:port`, or none; can be repeated; remembered", func(text string) error {
		if text == hostdir.None {
			doors = []hostdir.Door{}
			return nil
		}
		door, err := hostdir.ParseDoor(text)
		doors = append(doors, door)
		return err
	})
	cmd.Flags().BoolVar(&sleeps, "watch-sleep", false, "learn from systemd-logind when the machine sleeps or shuts down, and prepare for that")
	cmd.Flags().BoolVar(&tethered, "tethered", false, "stop when standard input ends")
	return cmd
}

func (a *app) bodies() *cobra.Command {
	return &cobra.Command{
		Use: "bodies", Short: "List the Bodies that this host has joined", Args: takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			identity, err := hostdir.Require(a.hostFolder())
			if err != nil {
				return err
			}
			for _, view := range identity.Views {
				m := hostapi.Membership(view, identity.Key)
				if err := a.say(m, "%.12s  %s  offers %s", m.Body, cmp.Or(m.Name, "(removed)"), list(m.Offers)); err != nil {
					return err
				}
			}
			return nil
		},
	}
}
