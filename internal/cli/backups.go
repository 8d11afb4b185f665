package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/coop"
	"github.com/hearthnet/bodyline/internal/host/backup/archive"
	"github.com/hearthnet/bodyline/internal/host/backup/place"
	"github.com/hearthnet/bodyline/internal/host/backup/rota"
	"github.com/hearthnet/bodyline/internal/host/durable"
)

const placeHelp = "PLACE is a folder that hosts offer with `bodyline folder add`, or a bucket of S3, as https://SERVER/BUCKET/FOLDER.\n" +
	"A bucket's keys are the secrets " + rota.AccessKey + " and " + rota.SecretKey + " on each holder."

func (a *app) scheduledBackups() []*cobra.Command {
	return []*cobra.Command{a.backupKey(), a.backupSchedule(), a.backupNow(), a.backupStatus(), a.backupList(), a.backupOff()}
}

func (a *app) backupKey() *cobra.Command {
	return &cobra.Command{
		Use: "key FILE", Short: "Write a new private key for backups to a file, and print its public key", Args: takes(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			recipient, err := writeBackupKey(args[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(stderr, "Keep %s away from the hosts, and keep a copy: no backup opens without it.\n", args[0])
			return a.say(map[string]string{"recipient": recipient}, "%s", recipient)
		},
	}
}

// writeBackupKey returns the public half of a new key.
func writeBackupKey(path string) (string, error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return "", err
	}
	// A key that is replaced takes its backups with it.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return "", err
	}
	_, err = fmt.Fprintf(file, "# public key: %s\n%s\n", identity.Recipient(), identity)
	if err := errors.Join(err, syncWithName(file), file.Close()); err != nil {
		return "", errors.Join(err, os.Remove(path))
	}
	return identity.Recipient().String(), nil
}

func syncWithName(file *os.File) error {
	return errors.Join(file.Sync(), durable.SyncFolder(filepath.Dir(file.Name())))
}

func recipientFlag(cmd *cobra.Command, keys *[]string) {
	cmd.Flags().StringSliceVar(keys, "recipient", nil, "encrypt to this public `key` of age; repeatable")
}

// scheduleFlags returns a function that gives the schedule for a place. It checks what must not reach a host by mistake.
func scheduleFlags(cmd *cobra.Command) func(to string) (api.BackupSchedule, error) {
	keep := api.DefaultRetention
	schedule := api.BackupSchedule{Keep: &keep}
	recipientFlag(cmd, &schedule.Recipients)
	cmd.Flags().StringVar(&schedule.Every, "every", "24h", "the `time` from one backup to the next")
	cmd.Flags().IntVar(&keep.Recent, "keep-recent", keep.Recent, "keep this `many` of the newest")
	cmd.Flags().IntVar(&keep.Daily, "keep-daily", keep.Daily, "also keep the last of this `many` days")
	cmd.Flags().IntVar(&keep.Weekly, "keep-weekly", keep.Weekly, "also keep the last of this `many` weeks")
	cmd.Flags().IntVar(&keep.Monthly, "keep-monthly", keep.Monthly, "also keep the last of this `many` months")
	return func(to string) (api.BackupSchedule, error) {
		schedule.To = to
		_, err := archive.Recipients(schedule.Recipients)
		if err := errors.Join(place.Check(to), err); err != nil {
			return schedule, usageError{err}
		}
		return schedule, nil
	}
}

func (a *app) backupSchedule() *cobra.Command {
	cmd := &cobra.Command{
		Use: "schedule PLACE --recipient KEY", Short: "Have the Body back itself up, encrypted, and wait for the first backup", Args: takes(1, 1), Long: placeHelp,
	}
	scheduleFor := scheduleFlags(cmd)
	cmd.RunE = a.connected(func(ctx context.Context, c *client.Client, args []string) error {
		schedule, err := scheduleFor(args[0])
		if err != nil {
			return err
		}
		return a.awaitBackup(ctx, c, func(ctx context.Context) (*api.Backups, error) { return c.ScheduleBackups(ctx, schedule) })
	})
	return cmd
}

func (a *app) backupNow() *cobra.Command {
	return &cobra.Command{
		Use: "now", Short: "Take the next scheduled backup at once, and wait for it", Args: takes(0, 0),
		RunE: a.connected(func(ctx context.Context, c *client.Client, _ []string) error {
			return a.awaitBackup(ctx, c, c.BackUpNow)
		}),
	}
}

// awaitBackup begins a round, and waits for as long as the Body answers. The backup does not depend on it.
func (a *app) awaitBackup(ctx context.Context, c *client.Client, begin func(context.Context) (*api.Backups, error)) error {
	ask := func(request func(context.Context) (*api.Backups, error)) (*api.Backups, error) {
		ctx, cancel := a.bounded(ctx)
		defer cancel()
		return request(ctx)
	}
	begun, err := ask(begin)
	if err != nil {
		return err
	}
	stop := showProgress(func() string { return "backing up; this goes on if you stop waiting" })
	b, err := ask(c.Backups)
	for err == nil && (b.Round < begun.Round || b.Schedule != nil && !b.Held && !b.Stuck && (b.Last == nil || b.Last.Round < begun.Round)) {
		time.Sleep(100 * time.Millisecond)
		b, err = ask(c.Backups)
	}
	if stop(); err != nil {
		return fmt.Errorf("the backup is asked for, and `bodyline backup status` will show it: %w", err)
	}
	if err := a.showBackups(b); err != nil || b.Last != nil && b.Last.Round >= begun.Round {
		return err
	}
	return errors.New("no backup was made; the Body keeps trying while it has a schedule and is not held")
}

func (a *app) backupStatus() *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "Show the schedule, the last good backup, and who cannot take one", Args: takes(0, 0),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
			b, err := c.Backups(ctx)
			if err != nil {
				return err
			}
			return a.showBackups(b)
		}),
	}
}

func (a *app) backupOff() *cobra.Command {
	return &cobra.Command{
		Use: "off", Short: "End the schedule; the backups stay", Args: takes(0, 0),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
			b, err := c.StopBackups(ctx)
			if err != nil {
				return err
			}
			return a.say(b, "The Body takes no more backups.")
		}),
	}
}

func (a *app) showBackups(b *api.Backups) error {
	return a.print(b, func(p *page) {
		if s := b.Schedule; s == nil {
			p.line("Schedule\tnone; see `bodyline backup schedule --help`")
		} else {
			p.line("Schedule\tevery %s to %s", s.Every, s.To)
			p.line("Encrypted to\t%s", strings.Join(s.Recipients, ", "))
			p.line("Kept\t%d recent, %d daily, %d weekly, %d monthly", s.Keep.Recent, s.Keep.Daily, s.Keep.Weekly, s.Keep.Monthly)
		}
		if last := b.Last; last != nil {
			p.line("Last good\t%s", last.File)
			p.line("\t%s, by %s, %v ago", size(last.Bytes), last.Member, time.Duration(b.AgeSeconds)*time.Second)
		}
		if b.Due && b.Held {
			p.line("Next\tafter `bodyline release`")
		} else if b.Due {
			p.line("Next\tdue now")
		}
		for _, failure := range b.Failures {
			p.line("Failed on %s\t%s", failure.Member, failure.Failure)
		}
	})
}

// bucketKeys are those of whoever runs the command.
func bucketKeys() archive.Keys {
	return archive.Keys{Access: os.Getenv("AWS_ACCESS_KEY_ID"), Secret: os.Getenv("AWS_SECRET_ACCESS_KEY")}
}

func (a *app) backupList() *cobra.Command {
	return &cobra.Command{
		Use: "list PLACE", Short: "List the scheduled backups in a folder or bucket, the newest first; this needs no Body", Args: takes(1, 1),
		Long: "A bucket's keys are taken from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.",
		RunE: func(cmd *cobra.Command, args []string) error {
			in, err := archive.Visit(args[0], bucketKeys())
			if err != nil {
				return err
			}
			ctx, cancel := a.bounded(cmd.Context())
			defer cancel()
			names, err := archive.List(ctx, in, "")
			for _, name := range names {
				file := in.Locate(name.String())
				err = errors.Join(err, a.say(map[string]any{"file": file, "body": name.Body, "at": name.At}, "%s", file))
			}
			return err
		},
	}
}

func (c *coopApp) scheduleBackups() *cobra.Command {
	var all bool
	cmd := &cobra.Command{
		Use: "backup PLACE --recipient KEY", Short: "Give Bodies a schedule of backups, in place of any that they have", Args: takes(1, 1),
		Long: placeHelp + "\nThis does not wait for the backups; `coop list` and `coop metrics` show how they go.",
	}
	scheduleFor := scheduleFlags(cmd)
	cmd.Flags().BoolVar(&all, "all", false, "every Body that this operator knows")
	cmd.RunE = c.operating(func(ctx context.Context, o *coop.Operator, job coop.Job, args []string) error {
		if len(job.Selection) == 0 && !all {
			return usagef("choose Bodies with --select or --all")
		}
		schedule, err := scheduleFor(args[0])
		if err != nil {
			return err
		}
		return o.ScheduleBackups(ctx, job, schedule)
	})
	return cmd
}
