package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/backup/archive"
)

func (a *app) set() *cobra.Command {
	return &cobra.Command{
		Use: "set [SETTING VALUE]", Short: "Show or change the Body's settings", Args: takes(0, 2),
		Long: "The settings are:\n" +
			"  address IP/BITS|local|none   has a free address, such as 192.168.1.50/24, and a .local name follow a live host; local is only the name\n" +
			"  backup-key age1...|none      also opens a remote holder's copy, beside the keys of scheduled backups; see `bodyline backup key`\n" +
			"  holders one|three            while fewer than three members stay on: one runs at night on one disk, three loses nothing with a disk\n" +
			"  limit SIZE                   bounds state and backlog together, such as 8GiB\n" +
			"  errors-keep all|COUNT|AGE    lets the error stream drop unread values past so many, or older than an age such as 24h\n" +
			"  mqtt-anonymous true|false    lets anyone who can reach the MQTT broker use every topic without a password\n" +
			"  strict-roll-call true|false  true by default; if false, a rebooted holder does not wait for holders that were away before\n" +
			"  trust-reboots true|false     makes it wait for none; only if no disk image is ever restored or cloned",
		ValidArgsFunction: completeChoices("address", "backup-key", "holders", "limit", "errors-keep", "mqtt-anonymous", "strict-roll-call", "trust-reboots"),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			fetch := c.Settings
			if len(args) > 0 {
				change, err := parseSetting(args)
				if err != nil {
					return err
				}
				fetch = func(ctx context.Context) (*api.Settings, error) { return c.Set(ctx, change) }
			}
			settings, err := fetch(ctx)
			if err != nil {
				return err
			}
			return a.say(settings, "limit\t%s\nstrict-roll-call\t%v\ntrust-reboots\t%v\nerrors-keep\t%s\nmqtt-anonymous\t%v\naddress\t%s\nholders\t%s\nbackup-key\t%s",
				size(settings.LimitBytes), settings.StrictRollCall, settings.TrustReboots, settings.ErrorsKeep, settings.MQTTAnonymous, cmp.Or(settings.Address, "none"),
				cmp.Or(settings.Holders, "not chosen"), cmp.Or(settings.BackupKey, "none"))
		}),
	}
}

func parseSetting(args []string) (change api.SettingsChange, err error) {
	switch {
	case len(args) < 2:
		return change, usagef("give a value after %s", args[0])
	case args[0] == "limit":
		bytes, err := humanize.ParseBytes(args[1])
		if err != nil || bytes > math.MaxInt64 {
			return change, usagef("the limit must be a size such as 8GiB, not %q", args[1])
		}
		change.LimitBytes = new(int64(bytes))
	case args[0] == "address":
		change.Address = &args[1]
	case args[0] == "backup-key":
		if _, err := archive.Recipients(args[1:]); err != nil && args[1] != host.None { // A private key must not reach a host.
			return change, usageError{err}
		}
		change.BackupKey = &args[1]
	case args[0] == "holders":
		change.Holders = &args[1]
	case args[0] == "errors-keep":
		change.ErrorsKeep = &args[1]
	case args[0] == "mqtt-anonymous":
		change.MQTTAnonymous, err = parseSwitch(args)
	case args[0] == "strict-roll-call":
		change.StrictRollCall, err = parseSwitch(args)
	case args[0] == "trust-reboots":
		change.TrustReboots, err = parseSwitch(args)
	default:
		return change, usagef("the settings are address, backup-key, holders, limit, errors-keep, mqtt-anonymous, strict-roll-call and trust-reboots, not %q", args[0])
	}
	return change, err
}

func parseSwitch(args []string) (*bool, error) {
	on, err := strconv.ParseBool(args[1])
	if err != nil {
		return nil, usagef("%s is true or false, not %q", args[0], args[1])
	}
	return &on, nil
}

// inFolder makes a command of a function of the Body's resources on this host.
func (a *app) inFolder(f func(p host.Resources, args []string) error) action {
	return func(cmd *cobra.Command, args []string) error {
		return a.onResources(cmd.Context(), func(p host.Resources, _ []string) error { return f(p, args) })
	}
}

func (a *app) printNames(key string, names []string, err error) error {
	if err != nil {
		return err
	}
	return a.print(map[string][]string{key: append([]string{}, names...)}, func(p *page) {
		for _, name := range names {
			p.line("%s", name)
		}
	})
}

func (a *app) secret() *cobra.Command {
	return family("secret", "Keep a Body's passwords and keys on its hosts, out of programs and history",
		a.setSecret(),
		&cobra.Command{
			Use: "remove NAME", Short: "Delete a secret", Args: takes(1, 1),
			RunE: a.inFolder(func(p host.Resources, args []string) error {
				if err := p.RemoveSecret(args[0]); err != nil {
					return err
				}
				return a.say(map[string]string{"removed": args[0]}, "Removed %s.", args[0])
			}),
		},
		&cobra.Command{
			Use: "list", Short: "List the secrets' names", Args: takes(0, 0),
			RunE: a.inFolder(func(p host.Resources, _ []string) error {
				names, err := p.Secrets()
				return a.printNames("secrets", names, err)
			}),
		})
}

const maxSecretBytes = 32 << 10

// readSecret takes no argument, because those show in `ps` and in a shell's history.
func readSecret(name string) (string, error) {
	var text []byte
	var err error
	if fd := int(os.Stdin.Fd()); term.IsTerminal(fd) {
		fmt.Fprintf(stderr, "Value of %s: ", name)
		text, err = term.ReadPassword(fd)
		fmt.Fprintln(stderr)
	} else {
		text, err = io.ReadAll(io.LimitReader(os.Stdin, maxSecretBytes+1))
	}
	secret := strings.TrimRight(strings.TrimPrefix(string(text), "\ufeff"), "\r\n")
	if err == nil && (secret == "" || len(text) > maxSecretBytes) {
		err = usagef("a secret has 1 to %d bytes, and comes from standard input", maxSecretBytes)
	}
	return secret, err
}

func (a *app) folder() *cobra.Command {
	edit := func(change func(offered []string, path string) ([]string, error)) action {
		return a.inFolder(func(p host.Resources, args []string) error {
			offered, err := p.Folders()
			if err != nil || len(args) == 0 {
				return a.printNames("folders", offered, err)
			}
			path, err := filepath.Abs(args[0])
			if err != nil {
				return err
			}
			if offered, err = change(offered, path); err != nil {
				return err
			}
			return a.printNames("folders", offered, p.SetFolders(offered))
		})
	}
	return family("folder", "Say which folders and devices a Body may use on this host",
		&cobra.Command{
			Use: "add PATH", Short: "Offer a folder, or a single file", Args: takes(1, 1),
			RunE: edit(func(offered []string, path string) ([]string, error) {
				_, err := os.Stat(path)
				if !slices.Contains(offered, path) {
					offered = append(offered, path)
				}
				return offered, err
			}),
		},
		&cobra.Command{
			Use: "remove PATH", Short: "Offer a folder no longer", Args: takes(1, 1),
			RunE: edit(func(offered []string, path string) ([]string, error) {
				i := slices.Index(offered, path)
				if i < 0 {
					return nil, fmt.Errorf("%s is not offered", path)
				}
				return slices.Delete(offered, i, i+1), nil
			}),
		},
		&cobra.Command{Use: "list", Short: "List the offered folders", Args: takes(0, 0), RunE: edit(nil)})
}
