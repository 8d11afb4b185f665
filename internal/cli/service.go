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
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/systemd"
)

func (a *app) service() *cobra.Command {
	withUnit := func(use, short string, f func(ctx context.Context, unit string) error) *cobra.Command {
		return &cobra.Command{Use: use + " [-- FLAGS OF run]", Short: short, RunE: func(cmd *cobra.Command, args []string) error {
			unit, err := a.unit(args)
			if err != nil {
				return err
			}
			return f(cmd.Context(), unit)
		}}
	}
	return family("service", "Keep the host running with systemd, from boot and across sleep",
		withUnit("install", "Start the host now and at every boot, as a service of this user", a.installService),
		withUnit("print", "Print the unit and change nothing", func(_ context.Context, unit string) error {
			return a.say(map[string]string{"unit": unit}, "%s", strings.TrimSpace(unit))
		}),
		&cobra.Command{
			Use: "remove", Short: "Stop the service and remove its unit; the host's folder stays", Args: takes(0, 0),
			RunE: func(cmd *cobra.Command, _ []string) error { return a.removeService(cmd.Context()) },
		})
}

// unit makes a unit that runs this binary on this folder, with more flags of `run`.
func (a *app) unit(flags []string) (string, error) {
	run := a.run()
	if err := run.ParseFlags(flags); err != nil || run.Flags().NArg() > 0 {
		return "", usagef("after -- come flags of `bodyline run`, such as --capacity 50, not %q", strings.Join(flags, " "))
	}
	dir, err := filepath.Abs(a.folderGiven())
	if err != nil {
		return "", err
	}
	if _, err := client.Inspect(dir); err != nil {
		return "", err
	}
	binary, err := os.Executable()
	if err != nil {
		return "", err
	}
	return systemd.Unit(binary, append([]string{"run", "--dir", dir, "--watch-sleep"}, flags...)...)
}

func (a *app) installService(ctx context.Context, unit string) error {
	path, err := systemd.Path()
	if err != nil {
		return err
	}
	_, absent := os.Stat(path)
	binary, _ := os.Executable()
	switch {
	case runtime.GOOS != "linux":
		return errors.New("this system has no systemd; have its own service manager start `bodyline run`")
	case strings.Contains(binary, "/go-build"):
		return errors.New("`go run` deletes its binary when it ends; install bodyline first")
	case absent != nil && host.Running(a.folderGiven()):
		return errors.New("this host is already running; stop it, and the service will take its place")
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := writeFile(path, 0o644, func(w io.Writer) error { _, err := io.WriteString(w, unit); return err }); err != nil {
		return err
	}
	// This comes first because it also starts the user's service manager, if there is none.
	unlingering := systemd.Linger(ctx)
	for _, args := range [][]string{{"daemon-reload"}, {"enable", systemd.Name}, {"restart", systemd.Name}} {
		if err := systemd.Control(ctx, args...); err != nil {
			return fmt.Errorf("wrote %s, but could not start it: %w", path, err)
		}
	}
	if unlingering != nil {
		return fmt.Errorf("the host runs, but only while you are logged in; run `sudo loginctl enable-linger %s` (%w)",
			shellWord(cmp.Or(os.Getenv("USER"), fmt.Sprint(os.Getuid()))), unlingering)
	}
	if err := a.awaitService(ctx); err != nil {
		return fmt.Errorf("the service is installed, but the host does not answer; see `journalctl --user -u bodyline` (%w)", err)
	}
	return a.say(map[string]string{"installed": path}, "The host runs now and at every boot, from %s.\nIts log: journalctl --user -u bodyline", path)
}

// awaitService waits until the host listens, so that the next command finds it.
func (a *app) awaitService(ctx context.Context) error {
	ctx, cancel := a.bounded(ctx)
	defer cancel()
	return poll(ctx, func() error {
		identity, err := client.Inspect(a.folderGiven())
		if err != nil {
			return err
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", identity.Local)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

func (a *app) removeService(ctx context.Context) error {
	path, err := systemd.Path()
	if err != nil {
		return err
	}
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("no service is installed: %w", err)
	}
	if err := systemd.Control(ctx, "disable", "--now", systemd.Name); err != nil {
		return err
	}
	if err := errors.Join(os.Remove(path), systemd.Control(ctx, "daemon-reload")); err != nil {
		return err
	}
	return a.say(map[string]string{"removed": path}, "Stopped the host, and removed %s.", path)
}

func watchSleep(ctx context.Context, h *host.Host) {
	if err := systemd.WatchSleep(ctx, h); err != nil {
		slog.Warn("the host will not hand over before sleep, and the others will take over once it is silent", "error", err)
	}
}
