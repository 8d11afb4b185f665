package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/systemd"
)

// daemon is a command that systemd can keep running.
type daemon struct {
	systemd.Service
	command string
	// args checks the command's flags, and returns all its arguments.
	args func(dir string, flags []string) ([]string, error)
	// running reports whether it already is, and addr where it listens once it does.
	running func() bool
	addr    func() (string, error)
}

func (a *app) service() *cobra.Command {
	return a.serviceFamily("Keep the host running with systemd, from boot and across sleep", daemon{
		Service: systemd.Host, command: "run",
		args: func(dir string, flags []string) ([]string, error) {
			if run := a.run(); run.ParseFlags(flags) != nil || run.Flags().NArg() > 0 {
				return nil, usagef("after -- come flags of `bodyline run`, such as --capacity 50, not %q", strings.Join(flags, " "))
			}
			_, err := hostdir.Require(dir)
			return append([]string{"run", "--dir", dir, "--watch-sleep"}, flags...), err
		},
		running: func() bool { return host.Running(a.folderGiven()) },
		addr: func() (string, error) {
			identity, err := hostdir.Require(a.folderGiven())
			if err != nil {
				return "", err
			}
			return identity.Local, nil
		},
	})
}

func (a *app) relayService() *cobra.Command {
	var listen string
	return a.serviceFamily("Keep the relay running with systemd, from boot", daemon{
		Service: systemd.Relay, command: "relay",
		args: func(dir string, flags []string) ([]string, error) {
			relay := a.relay()
			if relay.ParseFlags(flags) != nil || relay.Flags().NArg() > 0 {
				return nil, usagef("after -- come flags of `bodyline relay`, such as --listen :443, not %q", strings.Join(flags, " "))
			}
			listen = relay.Flag("listen").Value.String()
			return append([]string{"relay", "--dir", dir}, flags...), nil
		},
		running: func() bool { return answers(context.Background(), listen) == nil },
		addr:    func() (string, error) { return listen, nil },
	})
}

func (a *app) serviceFamily(short string, s daemon) *cobra.Command {
	withUnit := func(use, short string, f func(ctx context.Context, s daemon, unit string) error) *cobra.Command {
		return &cobra.Command{Use: use + " [-- FLAGS OF " + s.command + "]", Short: short, RunE: func(cmd *cobra.Command, args []string) error {
			unit, err := a.unit(s, args)
			if err != nil {
				return err
			}
			return f(cmd.Context(), s, unit)
		}}
	}
	cmd := family("service", short,
		withUnit("install", "Start the "+s.Role+" now and at every boot, as a service of this user", a.installService),
		withUnit("print", "Print the unit and change nothing", func(_ context.Context, _ daemon, unit string) error {
			return a.say(map[string]string{"unit": unit}, "%s", strings.TrimSpace(unit))
		}),
		&cobra.Command{
			Use: "remove", Short: "Stop the service and remove its unit; the " + s.Role + "'s folder stays", Args: takes(0, 0),
			RunE: func(cmd *cobra.Command, _ []string) error { return a.removeService(cmd.Context(), s) },
		})
	if s.Service == systemd.Host {
		cmd.PersistentFlags().BoolVar(&s.System, "address", false, "use a service of the system, which runs as the folder's owner and may hold the Body's address; needs sudo")
	}
	return cmd
}

// checkRights keeps a change of the system's service from failing halfway.
func (a *app) checkRights(s daemon, verb string) error {
	if !s.System || os.Geteuid() == 0 {
		return nil
	}
	binary, _ := os.Executable()
	dir, _ := filepath.Abs(a.folderGiven())
	return fmt.Errorf("only root can do that; run `sudo %s service %s --address --dir %s`, with any flags that you gave after --", shellWord(binary), verb, shellWord(dir))
}

// unit makes a unit that runs this binary on this folder, with more flags.
func (a *app) unit(s daemon, flags []string) (string, error) {
	dir, err := filepath.Abs(a.folderGiven())
	if err != nil {
		return "", err
	}
	args, err := s.args(dir, flags)
	if err != nil {
		return "", err
	}
	binary, err := os.Executable()
	if err != nil {
		return "", err
	}
	if s.System {
		folder, err := os.Stat(dir)
		if err != nil {
			return "", err
		}
		s.User = folder.Sys().(*syscall.Stat_t).Uid
	}
	return s.Unit(binary, args...)
}

func (a *app) installService(ctx context.Context, s daemon, unit string) error {
	path, err := s.Path()
	if err = errors.Join(err, a.checkRights(s, "install")); err != nil {
		return err
	}
	_, absent := os.Stat(path)
	binary, _ := os.Executable()
	switch {
	case runtime.GOOS != "linux":
		return fmt.Errorf("this system has no systemd; have its own service manager start `bodyline %s`", s.command)
	case builtByGoRun(binary):
		return errors.New("`go run` deletes its binary when it ends; install bodyline first")
	case absent != nil && s.running() && s.System:
		return errors.New("this host is already running; stop it, or run `bodyline service remove` without sudo if it is your own service")
	case absent != nil && s.running():
		return fmt.Errorf("this %s is already running; stop it, and the service will take its place", s.Role)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := writeFile(path, 0o644, func(w io.Writer) error { _, err := io.WriteString(w, unit); return err }); err != nil {
		return err
	}
	// This comes first because it also starts the user's service manager, if there is none.
	unlingering := s.Linger(ctx)
	for _, args := range [][]string{{"daemon-reload"}, {"enable", s.Name + ".service"}, {"restart", s.Name + ".service"}} {
		if err := s.Control(ctx, args...); err != nil {
			return fmt.Errorf("wrote %s, but could not start it: %w", path, err)
		}
	}
	if unlingering != nil {
		return fmt.Errorf("the %s runs, but only while you are logged in; run `sudo loginctl enable-linger %s` (%w)", s.Role,
			shellWord(cmp.Or(os.Getenv("USER"), fmt.Sprint(os.Getuid()))), unlingering)
	}
	if err := a.awaitService(ctx, s); err != nil {
		return fmt.Errorf("the service is installed, but the %s does not answer; see `%s` (%w)", s.Role, s.Journal(), err)
	}
	return a.say(map[string]string{"installed": path}, "The %s runs now and at every boot, from %s.\nIts log: %s", s.Role, path, s.Journal())
}

// awaitService waits until it listens, so that the next command finds it.
func (a *app) awaitService(ctx context.Context, s daemon) error {
	ctx, cancel := a.bounded(ctx)
	defer cancel()
	return poll(ctx, func() error {
		addr, err := s.addr()
		if err != nil {
			return err
		}
		return answers(ctx, addr)
	})
}

func answers(ctx context.Context, addr string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return err
	}
	return conn.Close()
}

func (a *app) removeService(ctx context.Context, s daemon) error {
	path, err := s.Path()
	if err = errors.Join(err, a.checkRights(s, "remove")); err != nil {
		return err
	}
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("no service is installed: %w", err)
	}
	if err := s.Control(ctx, "disable", "--now", s.Name+".service"); err != nil {
		return err
	}
	if err := errors.Join(os.Remove(path), s.Control(ctx, "daemon-reload")); err != nil {
		return err
	}
	return a.say(map[string]string{"removed": path}, "Stopped the %s, and removed %s.", s.Role, path)
}

// stopAtShutdown has SIGUSR2 stop the host as SIGTERM does, with the news that the machine is shutting down.
func stopAtShutdown(ctx context.Context, h *host.Host, stop func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR2)
	go func() {
		select {
		case <-signals:
			h.ShuttingDown(true)
			stop()
		case <-ctx.Done():
		}
	}()
}

func watchSleep(ctx context.Context, h *host.Host) {
	if err := systemd.WatchSleep(ctx, h); err != nil {
		slog.Warn("the host will not hand over before sleep, and the others will take over once it is silent", "error", err)
	}
}
