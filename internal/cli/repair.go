package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/ashost"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	hostapi "github.com/hearthnet/bodyline/internal/host/api"
	"github.com/hearthnet/bodyline/internal/host/backup"
	"github.com/hearthnet/bodyline/internal/host/backup/archive"
	"github.com/hearthnet/bodyline/internal/host/backup/place"
	"github.com/hearthnet/bodyline/internal/host/durable"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/store"
)

func (a *app) settle() *cobra.Command {
	return &cobra.Command{
		Use: "settle COMPONENT NUMBER[-NUMBER] done|retry|drop", Short: "Decide values that an effect left in doubt, or is stuck on", Args: takes(3, 3),
		Long: "Say done if the action happened, retry to have it performed again, or drop to give it up.\n" +
			"`bodyline losses` lists the values in doubt, and `bodyline status` those that are stuck.",
		ValidArgsFunction: a.completeComponents(""),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			settlement, err := parseSettlement(args[0], args[1], record.Verdict(args[2]))
			if err == nil {
				err = c.Settle(ctx, settlement)
			}
			if err != nil {
				return err
			}
			return a.say(settlement, "Settled %s %s: %s.", args[0], args[1], args[2])
		}),
	}
}

func parseSettlement(component, numbers string, verdict record.Verdict) (api.Settlement, error) {
	from, to, ranged := strings.Cut(numbers, "-")
	if !ranged {
		to = from
	}
	first, firstErr := strconv.ParseUint(from, 10, 64)
	last, lastErr := strconv.ParseUint(to, 10, 64)
	settlement := api.Settlement{Component: component, First: first, Last: last, Verdict: verdict}
	switch {
	case firstErr != nil || lastErr != nil || last < first:
		return settlement, usagef("give a value's number or a range such as 7-9, not %q", numbers)
	case !slices.Contains([]record.Verdict{record.Done, record.NotDone, record.Retry, record.Drop}, verdict):
		return settlement, usagef("the verdict is done, retry or drop, not %q", verdict)
	}
	return settlement, nil
}

func (a *app) vouch() *cobra.Command {
	var off []string
	cmd := &cobra.Command{
		Use: "vouch", Short: "Confirm that a disk in doubt is not an old copy", Args: takes(0, 0),
		Long: "After a reboot, a Body may wait for an absent holder, as status then says. Vouch on any host in reach\n" +
			"only if none of them was restored or cloned from an image.\n\n" +
			"A host also distrusts files that got a new owner, mode or link after a crash. Vouch there only if\n" +
			"nothing was written over them. A folder that was copied, or moved to other hardware, cannot be vouched for.\n\n" +
			"Vouching for an old image can lose saved values.",
		RunE: a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
			if err := c.VouchWithout(ctx, off...); err != nil {
				return err
			}
			return a.say(map[string]bool{"vouched": true}, "Vouched. `bodyline status` shows whether anything is still awaited.")
		}),
	}
	cmd.Flags().StringSliceVar(&off, "off", nil, "confirm that this `member` is switched off, not asleep, or has restarted; vouch says when that is needed")
	return cmd
}

func (a *app) backup() *cobra.Command {
	var force bool
	var keys []string
	cmd := &cobra.Command{
		Use: "backup FILE", Short: "Write everything that the Body has saved to a file, or - for standard output", Args: takes(1, 1),
		RunE: a.connected(func(ctx context.Context, c *client.Client, args []string) error {
			path := args[0]
			var written counter
			var leftOut int
			copyTo := func(w io.Writer) error {
				defer showProgress(func() string { return size(written.Load()) + " so far" })()
				ctx, cancel := context.WithCancelCause(ctx)
				defer cancel(nil)
				silence := time.AfterFunc(a.timeout, func() { cancel(fmt.Errorf("gave up after %v without a byte", a.timeout)) })
				defer silence.Stop()
				var err error
				if leftOut, err = c.BackupCounting(ctx, awaited{io.MultiWriter(w, &written), silence, a.timeout}); err == nil && leftOut > 0 {
					fmt.Fprintf(stderr, "The copy lacks %s, damaged on this disk or not fully arrived. If the home still runs, try again later.\n", english.Plural(leftOut, "large value", ""))
				}
				return err
			}
			if plain := copyTo; keys != nil {
				recipients, err := archive.Recipients(keys)
				if err != nil {
					return usageError{err}
				}
				copyTo = func(w io.Writer) error { return archive.Encrypt(w, recipients, plain) }
			}
			if path == "-" {
				return copyTo(os.Stdout)
			}
			target, err := backupTarget(path, force)
			if err != nil {
				return err
			}
			if err := writeFile(target, 0o600, copyTo); err != nil {
				return err
			}
			return a.say(map[string]any{"file": path, "bytes": written.Load(), "left_out": leftOut}, "Wrote %s to %s.", size(written.Load()), path)
		}),
	}
	cmd.Flags().BoolVar(&force, "force", false, "replace FILE if it exists")
	recipientFlag(cmd, &keys)
	cmd.AddCommand(a.scheduledBackups()...)
	return cmd
}

// backupTarget follows links, since a rename would replace a link or a device, and not write to it.
func backupTarget(path string, force bool) (string, error) {
	if _, err := os.Lstat(path); err != nil {
		return path, nil // the write reports any other fault
	}
	switch info, err := os.Stat(path); {
	case err != nil:
		return "", fmt.Errorf("cannot follow the link: %w", err)
	case !info.Mode().IsRegular():
		return "", fmt.Errorf("%s is not a regular file; name one, or - for standard output", path)
	case !force:
		return "", fmt.Errorf("%s exists; replace it with --force", path)
	}
	return filepath.EvalSymlinks(path)
}

// awaited restarts a timer after each write. The time that a slow reader takes does not count.
type awaited struct {
	io.Writer
	silence  *time.Timer
	patience time.Duration
}

func (w awaited) Write(p []byte) (int, error) {
	w.silence.Stop()
	defer w.silence.Reset(w.patience)
	return w.Writer.Write(p)
}

// partial ends the name of a file that is still being written.
const partial = ".partial-*"

// writeFile replaces path only with a file that is whole and synced.
func writeFile(path string, mode os.FileMode, write func(io.Writer) error) error {
	return durable.Replace(path, filepath.Base(path)+partial, func(file *os.File) error {
		return errors.Join(write(file), file.Chmod(mode))
	})
}

func (a *app) recover() *cobra.Command {
	var e enrolling
	var yes, keepDevices bool
	var without []string
	var identity, prefer string
	cmd := &cobra.Command{
		Use: "recover [BACKUP]", Short: "Found a new Body from a backup, or from what this lone survivor has", Args: takes(0, 1),
		Long: "Recover is for a Body whose majority is gone for good. The new Body has the old one's program, state\n" +
			"and queued values, a new identity that names its ancestor, and this host as its only member.\n" +
			"Its sources and effects wait for `bodyline release`.\n" +
			"BACKUP is a file or its URL, or a folder or bucket whose newest backup is meant. A bucket's keys are taken\n" +
			"from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.\n" +
			"Without BACKUP, it starts from this host's own data; stop the host first.",
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return a.recoverSurvivor(cmd, &e, yes, keepDevices, without)
			}
			return a.recoverBackup(cmd.Context(), &e, args[0], identity, api.Recovery{KeepDevices: keepDevices, Prefer: prefer})
		},
	}
	e.flags(cmd)
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "confirm that the old Body's majority is gone for good")
	cmd.Flags().StringSliceVar(&without, "without", nil, "survivors that had more than this host, and are gone too")
	cmd.Flags().StringVar(&identity, "identity", "", "the `file` of the private key that opens an encrypted backup; a member's folder also opens a remote holder's copy")
	cmd.Flags().StringVar(&prefer, "prefer", "", "`state|values`: what to keep, if a remote holder's copy has a large state only from before its last values")
	_ = cmd.RegisterFlagCompletionFunc("prefer", completeChoices(string(replica.PreferState), string(replica.PreferValues)))
	cmd.Flags().BoolVar(&keepDevices, "keep-devices", false, "keep tokens other than owners', MQTT passwords and the broker's certificate working; not after a theft")
	return cmd
}

func (a *app) recoverBackup(ctx context.Context, e *enrolling, where, identity string, recovery api.Recovery) error {
	if err := replica.Preference(recovery.Prefer).Check(); err != nil {
		return usageError{err}
	}
	if err := e.settle(); err != nil {
		return err
	}
	recovery.Enrolment = e.Enrolment
	keys := bucketKeys()
	if info, err := os.Stat(identity); err == nil && info.IsDir() {
		identity = filepath.Join(identity, hostdir.IdentityFolder, hostdir.KeyFile)
	}
	if identity != "" {
		file, err := os.Open(identity)
		if err != nil {
			return err
		}
		if keys.Identity, err = archive.ReadIdentity(file); errors.Join(err, file.Close()) != nil {
			return fmt.Errorf("cannot read %s: %w", identity, err)
		}
	}
	path, err := archive.Find(ctx, where, keys)
	if err != nil {
		return err
	}
	if given, _ := filepath.Abs(where); path != where && path != given {
		fmt.Fprintf(stderr, "The newest backup there is %s.\n", path)
	}
	defer showProgress(func() string { return "reading " + where })()
	file, err := archive.Open(ctx, path, keys) // A bad file must not leave a new folder behind.
	if err != nil {
		return err
	}
	err = a.enrol(e, "Recovered",
		func(c *client.Client) (*api.Membership, error) {
			recovery.Backup, recovery.Identity = path, keys.Identity
			if place.IsURL(path) {
				recovery.AccessKey, recovery.SecretKey = keys.Access, keys.Secret
			}
			return c.RecoverWith(ctx, recovery)
		},
		func(h *host.Host) (*api.Membership, error) {
			return hostapi.Recover(ctx, h, recovery, file)
		})
	return a.tellOfDevices(err, recovery.KeepDevices)
}

// tellOfDevices follows a recovery that ended with err.
func (a *app) tellOfDevices(err error, kept bool) error {
	if err != nil || a.json {
		return err
	}
	if kept {
		return a.say(nil, "Tokens and MQTT users work as they did, also any that were revoked later; see `bodyline token list` and `bodyline mqtt users`. Owners' tokens have ended.")
	}
	return a.say(nil, "Without --keep-devices, all tokens have ended, MQTT users are suspended until `bodyline mqtt keep`, and the broker gets a new certificate.")
}

var errStillRunning = errors.New("stop this host before recovering from its data")

func (a *app) recoverSurvivor(cmd *cobra.Command, e *enrolling, yes, keepDevices bool, without []string) error {
	dir := a.folderGiven()
	identity, err := hostdir.Require(dir)
	if err != nil {
		return err
	}
	running := func(*client.Client) (*api.Membership, error) { return nil, errStillRunning }
	if a.repeatsRecovery(identity) { // opening the host finishes it
		return a.enrol(e, "Recovered", running, func(h *host.Host) (*api.Membership, error) { return hostapi.Membership(identity.Heir, h.Key()), nil })
	}
	view, err := a.settleAsBefore(cmd, e, identity, view.Storage)
	if err != nil {
		return err
	}
	if host.Running(dir) {
		return errStillRunning
	}
	survivors, err := a.checkGone(cmd.Context(), dir, identity, view)
	if err != nil {
		return err
	}
	warning := fmt.Sprintf("This host will leave Body %s for a new one, without anything that only the other holders saved", view.Body.Short())
	if !yes {
		gap, err := a.foreseeGap(dir, view.Body)
		if err != nil {
			return err
		} else if gap != "" {
			warning += ". Another holder may do better: " + gap
		}
		if !confirm(cmd.Context(), warning+". Go on?") {
			return fmt.Errorf("nothing was changed. %s; confirm with --yes", warning)
		}
	}
	defer showProgress(func() string { return "copying this host's data" })()
	return a.tellOfDevices(a.enrol(e, "Recovered", running, func(h *host.Host) (*api.Membership, error) {
		return succeed(h, view, e.Enrolment, keepDevices, survivors, without)
	}), keepDevices)
}

// settleAsBefore picks the Body that a survivor leaves, whose name and offers it keeps unless others are given.
// The offers that it keeps are joined by those that are needed.
func (a *app) settleAsBefore(cmd *cobra.Command, e *enrolling, identity *hostdir.Identity, needed ...string) (*view.View, error) {
	view, err := hostdir.Pick(identity.Views, a.body)
	if err != nil {
		return nil, err
	}
	if self := view.MemberByKey(identity.Key); self != nil {
		if e.Name == "" {
			e.Name = self.Name
		}
		if !cmd.Flags().Changed("offer") {
			offers, err := consented(a.folderGiven(), view.Body, self.Offers)
			if err != nil {
				return nil, err
			}
			e.Offers = slices.Concat(needed, offers)
		}
	}
	return view, e.settle()
}

// repeatsRecovery reports whether the command may mean either Body of an unfinished recovery.
func (a *app) repeatsRecovery(identity *hostdir.Identity) bool {
	return identity.Heir != nil && slices.ContainsFunc(identity.Views, func(v *view.View) bool {
		_, err := hostdir.Pick([]*view.View{v}, a.body)
		return err == nil && (v == identity.Heir || v.Body == identity.Heir.Ancestor)
	})
}

// foreseeGap says what a recovery would leave out of this host's own log.
func (a *app) foreseeGap(dir string, id ident.Body) (gap string, err error) {
	defer showProgress(func() string { return "reading this host's data" })()
	h, err := host.Open(host.Options{Dir: dir, Registry: a.registry})
	if err != nil {
		return "", nil // the recovery itself may have other addresses, and reports a gap too
	}
	image, err := h.Salvage(id)
	if err == nil {
		gap = image.Gap
		image.Close()
	}
	return gap, errors.Join(withRoomAdvice(err), h.Abort())
}

// checkGone refuses to found a second Body beside one that is seen to work. It returns how far the survivors in reach go.
func (a *app) checkGone(ctx context.Context, dir string, identity *hostdir.Identity, old *view.View) (map[string]replica.Position, error) {
	ctx, cancel := a.bounded(ctx)
	defer cancel()
	if key, _ := old.RemoteHolder(); key == identity.Key && ashost.HomeHasMajority(ctx, identity, old) {
		return nil, errAlive("its home")
	}
	c, err := client.Connect(client.Options{Dir: dir, Body: a.body})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	status, err := c.Status(ctx)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.Forbidden {
		return nil, fmt.Errorf("the Body may be alive, since another member answers; do this there, or stop that one first. It says: %w", err)
	} else if err != nil {
		status = &api.Status{} // nobody is in reach
	}
	if status.Majority {
		return nil, errAlive(status.Host)
	}
	return logEnds(status), nil
}

func errAlive(where string) error {
	return fmt.Errorf("the Body is alive: %s has a majority; start this host with `bodyline run` instead", where)
}

// succeed founds the new Body, and keeps the old one's data as a backup in the host's folder if there is room.
func succeed(h *host.Host, old *view.View, enrolment api.Enrolment, keepDevices bool, survivors map[string]replica.Position, without []string) (*api.Membership, error) {
	image, err := h.Salvage(old.Body)
	if err != nil {
		return nil, withRoomAdvice(err)
	}
	seen := map[string]replica.Position{}
	maps.Copy(seen, h.Body(old.Body).Further())
	maps.Copy(seen, survivors)
	maps.DeleteFunc(seen, func(name string, _ replica.Position) bool { return slices.Contains(without, name) })
	blind := blindHolder(old, without)
	if err := checkFurthest(old, h.Key(), image.End, seen, blind); err != nil {
		image.Close()
		return nil, err
	}
	var heir *host.Body
	// A value is given up only if no other survivor may have it.
	image.Lenient = len(seen) == 0
	kept, err := keepBackup(h, image, old.Body)
	if err == nil {
		if heir, err = h.Succeed(h.Body(old.Body), enrolment.Name, enrolment.Offers, body.Inheritance{Image: image, Devices: keepDevices}); heir == nil && kept != "" {
			err = errors.Join(err, os.Remove(kept))
		}
	}
	image.Close()
	if others := slices.Sorted(maps.Keys(seen)); errors.Is(err, replica.ErrMissing) {
		kind := "large"
		if image.Partial {
			kind = "waiting"
		}
		remedy := "run them together until its status has no Fetching line"
		if slices.Contains(others, blind) {
			remedy += ", or " + sealedRemedy(old, blind)
		}
		return nil, fmt.Errorf("nothing was changed: this host lacks %s values that %s may have; %s, "+
			"or if they are gone or lack those too, add --without %s", kind, list(others), remedy, strings.Join(others, ","))
	} else if err != nil {
		return nil, withRoomAdvice(err)
	}
	if image.Gap != "" {
		fmt.Fprintf(stderr, "Warning: %s. Another holder may do better.\n", image.Gap)
	}
	if blind != "" {
		fmt.Fprintf(stderr, "If anything was saved while this host was off, %s.\n", sealedRemedy(old, blind))
	}
	if kept == "" {
		fmt.Fprintln(stderr, "The disk had no room to keep the old data as a backup too; take one with `bodyline backup`.")
	}
	return hostapi.Membership(heir.View(), h.Key()), nil
}

// keepBackup returns no path if the file could take room that the new Body needs.
func keepBackup(h *host.Host, image *replica.Whole, old ident.Body) (path string, err error) {
	interrupted, _ := fs.Glob(os.DirFS(h.Dir()), "*.backup"+partial) // The pattern is well formed.
	for _, name := range interrupted {
		if err := os.Remove(filepath.Join(h.Dir(), name)); err != nil {
			return "", err
		}
	}
	var bytes counter
	if err := backup.Write(&bytes, image); err != nil || !h.HasRoom(bytes.Load()*5/2) {
		return "", err
	}
	path = filepath.Join(h.Dir(), old.Short()+".backup")
	return path, writeFile(path, 0o600, func(w io.Writer) error { return backup.Write(w, image) })
}

func withRoomAdvice(err error) error {
	if !errors.Is(err, store.ErrNoRoom) && !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return fmt.Errorf("nothing was changed: %w; recovery needs room for another copy of the Body, so copy this folder to a larger disk and recover there", err)
}
