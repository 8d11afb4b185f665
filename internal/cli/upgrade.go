package cli

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/client/coop"
	"github.com/hearthnet/bodyline/internal/client/signed"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/upgrade"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const upgradeHelp = `Give a signed binary for each platform. A host takes one only if its own operator trusts the key. Hosts try it
in growing waves, one of a Body at a time. If it fails anywhere they all go back, and otherwise they keep it.
The same command resumes.`

// upgradeFlags are what the upgrades of a home and of a co-op share.
type upgradeFlags struct {
	coop.Upgrade
	back bool
}

func (u *upgradeFlags) define(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.IntVar(&u.First, "first", 1, "the `hosts` of each platform in the first wave")
	flags.DurationVar(&u.Soak, "soak", 30*time.Second, "how long each wave must run well before the next")
	flags.DurationVar(&u.Patience, "patience", 2*time.Minute, "how long a host has to rejoin, before it goes back by itself")
	flags.DurationVar(&u.Wait, "wait", 24*time.Hour, "how long to watch for hosts that sleep or cannot be spared, after the others are done")
	flags.IntVar(&u.Tolerate, "tolerate", 0, "how many `hosts` may fail before all go back")
	flags.BoolVar(&u.Pause, "pause", false, "restart a holder even while its Body has no majority without it, which pauses that Body")
	flags.BoolVar(&u.Retry, "retry", false, "try the release again on hosts where it has failed before")
	flags.BoolVar(&u.Minority, "minority", false, "go on without a majority of holders, though runs from different folders can then miss each other's failures")
	flags.BoolVar(&u.back, "back", false, "take back each host that is on trial, and give no binary")
}

func (u *upgradeFlags) settle(job coop.Job, paths []string, kinds *component.Registry) error {
	switch {
	case u.back != (len(paths) == 0):
		return usagef("give signed binaries, or else --back")
	case u.First < 1 || u.Tolerate < 0 || u.Soak < 0 || u.Wait < 0:
		return usagef("--first is at least 1, and --tolerate, --soak and --wait at least 0")
	case u.Patience < time.Second || u.Patience > time.Hour:
		return usagef("--patience is from 1s to 1h")
	}
	u.Job, u.Paths = job, paths
	u.Retired = func(p *api.Program) []error {
		return program.Retired(p.Filename, []byte(p.Source), kinds, p.Files)
	}
	return nil
}

func (c *coopApp) upgradeAll() *cobra.Command {
	var u upgradeFlags
	var all bool
	cmd := &cobra.Command{
		Use: "upgrade BINARY...", Short: "Roll signed binaries out to the hosts, and go back at trouble", Long: upgradeHelp,
		RunE: c.operating(func(ctx context.Context, o *coop.Operator, job coop.Job, args []string) error {
			if len(job.Selection) == 0 && !all {
				return usagef("choose Bodies with --select or --all")
			}
			if err := u.settle(job, args, c.registry); err != nil {
				return err
			}
			return o.Upgrade(ctx, u.Upgrade)
		}),
	}
	cmd.Flags().BoolVar(&all, "all", false, "every Body that this operator knows")
	u.define(cmd)
	return cmd
}

func (a *app) upgrade() *cobra.Command {
	var u upgradeFlags
	cmd := &cobra.Command{
		Use: "upgrade BINARY...", Short: "Roll signed binaries out to this host and the other members", Long: upgradeHelp, Args: takes(0, math.MaxInt),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := u.settle(coop.Job{Timeout: a.timeout, Progress: a.sayResult}, args, a.registry); err != nil {
				return err
			}
			identity, err := a.localIdentity()
			if err != nil {
				return err
			}
			if a.body != "" {
				v, err := hostdir.Pick(identity.Views, a.body)
				if err != nil {
					return err
				}
				identity.Views = append(identity.Views[:0], v)
			}
			u.Dir = string(upgrade.In(a.hostFolder()))
			return coop.UpgradeHome(cmd.Context(), identity, u.Upgrade)
		},
	}
	u.define(cmd)
	cmd.AddCommand(a.signingKey(), a.sign(),
		a.editTrust("trust [KEY]", "List the keys that may sign this host's binaries, or add one", 0, upgrade.Folder.Trust),
		a.editTrust("distrust KEY", "Take no more binaries that this key has signed", 1, upgrade.Folder.Distrust))
	return cmd
}

func (a *app) localIdentity() (*hostdir.Identity, error) {
	if a.addr != "" {
		return nil, usagef("this works only on the host's own machine, with --dir")
	}
	return hostdir.Require(a.hostFolder())
}

func (a *app) signingKey() *cobra.Command {
	return &cobra.Command{
		Use: "key FILE", Short: "Make a key for signing binaries, or show it", Args: takes(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			if err := signed.NewKey(args[0]); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
			private, err := signed.ReadKey(args[0])
			if err != nil {
				return err
			}
			key := ident.Key(private.Public().(ed25519.PublicKey))
			return a.say(map[string]ident.Key{"key": key}, "Each host's operator trusts it with:\n  bodyline upgrade trust %s", key)
		},
	}
}

func (a *app) sign() *cobra.Command {
	var release, platform string
	cmd := &cobra.Command{
		Use: "sign KEY-FILE BINARY...", Short: "Write a signature beside each binary", Args: takes(2, math.MaxInt),
		RunE: func(_ *cobra.Command, args []string) error {
			key, err := signed.ReadKey(args[0])
			if err != nil {
				return err
			}
			for _, path := range args[1:] {
				b, err := signed.Sign(key, path, release, platform)
				if err == nil {
					err = writeFile(path+signed.Suffix, 0o644, func(w io.Writer) error { return json.NewEncoder(w).Encode(b) })
				}
				if err == nil {
					err = a.say(b, "Signed %s as %s for %s.", path, b.Release, b.Platform)
				}
				if err != nil {
					return err
				}
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&release, "release", "", "the `release`, such as v1.4.0, of a binary that does not say")
	cmd.Flags().StringVar(&platform, "platform", "", "the `platform`, such as linux/arm64, of a binary that does not say")
	return cmd
}

func (a *app) editTrust(use, short string, least int, edit func(upgrade.Folder, ident.Key) error) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: takes(least, 1),
		Long: "Whoever has a trusted key, and owns one of this host's Bodies, can run anything as the host's user.\nNo key is trusted at first, and no token can change that.",
		RunE: func(_ *cobra.Command, args []string) error {
			if _, err := a.localIdentity(); err != nil {
				return err
			}
			folder := upgrade.In(a.hostFolder())
			for _, text := range args {
				var key ident.Key
				if err := key.UnmarshalText([]byte(text)); err != nil {
					return usagef("the signing key: %v", err)
				}
				if err := edit(folder, key); err != nil {
					return err
				}
			}
			state, err := folder.Read()
			if err != nil {
				return err
			}
			keys := []string{}
			for _, key := range state.Trusted {
				keys = append(keys, key.String())
			}
			return a.say(map[string][]string{"trusted": keys}, "Keys that may sign this host's binaries: %s", list(keys))
		},
	}
}
