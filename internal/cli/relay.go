package cli

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/relay/server"
)

// relaying is the line that `relay --json` prints once it answers.
type relaying struct {
	Relay   string `json:"relay"`
	Listen  string `json:"listen"`
	Metrics string `json:"metrics,omitempty"`
	PID     int    `json:"pid"`
}

// relayGCPercent is low because a relay's heap is mostly idle lines, and only handshakes make garbage.
const relayGCPercent = 50

// relayFlags are those of `bodyline relay`.
type relayFlags struct {
	server.Config
	listen, advertise, metrics, rate string
}

func (a *app) relayFolder() server.Folder { return server.FolderIn(a.folderGiven()) }

func (a *app) relay() *cobra.Command {
	var f relayFlags
	cmd := &cobra.Command{
		Use: "relay", Short: "Run a relay, through which homes without an open port are reached", Args: takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error { return a.runRelay(cmd.Context(), f) },
	}
	cmd.Flags().StringVar(&f.listen, "listen", ":7448", "`host:port` to listen on")
	cmd.Flags().StringVar(&f.advertise, "advertise", "", "the `name` or name:port at which homes dial it (default: the address that it listens on)")
	cmd.Flags().BoolVar(&f.Open, "open", false, "serve every home, and not only those that were admitted")
	cmd.Flags().IntVar(&f.Calls, "calls", server.DefaultCalls, "the most `connections` that members and clients may have to each home")
	cmd.Flags().StringVar(&f.rate, "rate", humanize.IBytes(server.DefaultRate), "the `bytes` a second that each home may move, both ways together")
	cmd.Flags().StringVar(&f.metrics, "metrics", "", "serve /metrics by plain HTTP at this `host:port`")
	cmd.AddCommand(a.relayHomes()...)
	cmd.AddCommand(a.relayService())
	return cmd
}

func (a *app) runRelay(ctx context.Context, f relayFlags) error {
	rate, err := humanize.ParseBytes(f.rate)
	if err != nil || rate < 256<<10 || rate > 1<<30 || f.Calls < 1 {
		return usagef("--rate is a size from 256KiB to 1GiB, and --calls is at least 1")
	}
	f.Rate, f.Folder, f.Logger = int(rate), a.relayFolder(), slog.New(slog.NewTextHandler(stderr, nil))
	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	bound := listener.Addr().(*net.TCPAddr).AddrPort()
	addr := hostdir.WithPort(f.advertise, bound.Port())
	if f.advertise == "" {
		addr = host.Reachable(bound)
	}
	if err := relay.CheckAddr(addr); err != nil {
		return usagef("--advertise: %v", err)
	}
	s, err := server.New(f.Config)
	if err != nil {
		return err
	}
	name := relay.Relay{Addr: addr, Key: s.Key()}
	if err := f.Folder.Announce(name); err != nil {
		f.Logger.Warn("cannot note the relay's address, which `bodyline coop invite` needs", "error", err)
	}
	said := relaying{Relay: name.String(), Listen: listener.Addr().String(), PID: os.Getpid()}
	if f.metrics != "" {
		port, err := net.Listen("tcp", f.metrics)
		if err != nil {
			return err
		}
		mux := http.NewServeMux()
		mux.Handle("GET /metrics", s.Metrics())
		metrics := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
		defer metrics.Close()
		go func() { _ = metrics.Serve(port) }() // It ends only by Close.
		said.Metrics = port.Addr().String()
	}
	whom := "the homes that enrol, or that you admit with `bodyline relay admit`"
	if f.Open {
		whom = "every home"
	}
	if err := a.say(said, "Relaying on %s for %s. An owner runs:\n  bodyline set relay %s", said.Listen, whom, shellWord(said.Relay)); err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(relayGCPercent)
	}
	s.Serve(ctx, listener.(*net.TCPListener))
	return nil
}

func (a *app) relayHomes() []*cobra.Command {
	return []*cobra.Command{{
		Use: "admit HOME [NOTE]", Short: "Serve a home, by the name that `bodyline set relay` showed its owner", Args: takes(1, 2),
		RunE: func(_ *cobra.Command, args []string) error {
			if err := a.relayFolder().Admit(server.Admission{Home: args[0], Note: strings.Join(args[1:], "")}); err != nil {
				return err
			}
			return a.say(map[string]string{"admitted": args[0]}, "Admitted %s.", args[0])
		},
	}, {
		Use: "revoke HOME", Short: "Serve a home no longer, and end its connections", Args: takes(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			if err := a.relayFolder().Revoke(args[0]); err != nil {
				return err
			}
			return a.say(map[string]string{"revoked": args[0]}, "Revoked %s.", args[0])
		},
	}, {
		Use: "list", Short: "List the admitted homes", Args: takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			homes, err := a.relayFolder().Admissions()
			if err != nil {
				return err
			}
			return a.print(map[string]any{"homes": homes}, func(p *page) {
				for _, home := range homes {
					if home.First != "" {
						home.Note += "\tadmitted as " + home.First
					}
					p.line("%s\t%s", home.Home, home.Note)
				}
			})
		},
	}}
}

// withRelay adds the one setting that has more to show than its value.
func (a *app) withRelay(set *cobra.Command) *cobra.Command {
	set.AddCommand(&cobra.Command{
		Use: "relay [RELAY[,RELAY]|none]", Short: "Show or name the relays through which the members are reached from outside", Args: takes(0, relay.MaxRelays),
		RunE: a.briefly(a.setRelay),
	})
	return set
}

func (a *app) setRelay(ctx context.Context, c *client.Client, value []string) (err error) {
	var found *api.Relays
	switch {
	case len(value) == 0:
		found, err = c.Relays(ctx)
	case len(value) == 1 && value[0] == host.None:
		found, err = c.SetRelays(ctx)
	default:
		if relays, err := relay.Parse(strings.Join(value, ",")); err != nil {
			return usageError{err}
		} else if len(relays) == 0 {
			return usagef("give a relay, two with a comma between them, or none")
		}
		found, err = c.SetRelays(ctx, value...)
	}
	if err != nil {
		return err
	}
	return a.print(found, func(p *page) {
		if len(found.Relays) == 0 {
			p.line("This Body names no relay.")
		}
		for _, r := range found.Relays {
			p.line("Relay\t%s\n  this home\t%s\n  this host\t%s", r.Relay, r.Home, r.Addr)
			if r.Name != "" {
				p.line("  for browsers\t%s", r.Name)
			}
			if r.Up {
				p.line("  state\tconnected")
			} else {
				p.line("  state\tnot connected: %s; %s", r.Problem, r.Advice)
			}
		}
		if found.Exposed {
			p.line("A removed member still has a pass for this home. That ends once each relay has agreed to a new one, which a relay of an earlier release never does, and each holder has been in touch.")
		}
	})
}
