package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/coop"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

func (a *app) enrolHome() *cobra.Command {
	var e coop.Enrolling
	var keyFile string
	cmd := &cobra.Command{
		Use: "enrol CODE --backup-key FILE", Aliases: []string{"enroll"}, Args: takes(1, 1),
		Short: "Get a co-op's relay and its remote holder, which cannot read the Body",
		Long:  "Run it on a running host of the Body. If it is interrupted, run it again.",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if e.Code, err = api.ParseCoopCode(args[0]); err != nil {
				return usageError{err}
			}
			if a.addr != "" {
				return usagef("enrol on one of the Body's hosts, with its folder")
			}
			if e.Host, err = hostdir.Require(a.hostFolder()); err != nil {
				return err
			}
			view, err := hostdir.Pick(e.Host.Views, a.body)
			if err != nil {
				return err
			}
			e.Body, e.BackupKey = view.Body, func(present string) (string, error) { return householdKey(keyFile, present) }
			ctx, cancel := a.bounded(cmd.Context())
			defer cancel()
			enrolled, err := e.Run(ctx)
			if err != nil {
				return fmt.Errorf("%w\nIt is safe to run the same command again.", err) //nolint:staticcheck // It is shown as it is.
			}
			return a.print(enrolled, func(p *page) { showEnrolled(p, enrolled, keyFile) })
		},
	}
	cmd.Flags().StringVar(&keyFile, "backup-key", "", "the `file` for the private key that opens the co-op's copy; it is made unless it exists")
	cmd.Flags().StringVar(&e.Holder, "name", "coop", "the co-op's `name` among the members")
	return cmd
}

func showEnrolled(p *page, e *coop.Enrolled, keyFile string) {
	p.line("Enrolled as %s. The co-op is the member %s, and its relay reaches this Body from outside.", e.Name, e.Holder)
	p.line("It cannot read the Body, but sees when and how much is saved. `bodyline remove %s` ends that.", shellWord(e.Holder))
	if keyFile == "" {
		keyFile = "the private key of " + e.BackupKey
	}
	p.line("It keeps one sealed copy, which `bodyline status` shows. That follows every change, also a mistake; `bodyline backup schedule` keeps earlier ones.")
	p.line("Keep %s away from the hosts, and keep a copy. If the home is lost, nothing else opens what the co-op has.", keyFile)
	if !e.Operator.IsZero() {
		p.line("\nOnly if you want its operator to look after the Body too, run: bodyline coop admit %s\n%s", e.Operator, allowed[api.Owner])
	}
}

// allowed tells a household what an operator's key can do in each role.
var allowed = map[api.Role]string{
	api.Watch: "That key can read the Body's reports and every value that passes, such as when a door opens.",
	api.Use:   "That key can read every value, and send any, so it can work whatever the Body controls.",
	api.Owner: "That key can do all that you can: read and copy everything, work whatever the Body controls, replace its program, and add members and keys.",
}

// householdKey returns the public half of the key in a file, which it makes if the Body has none yet.
func householdKey(file, present string) (string, error) {
	if file == "" && present == "" {
		return "", usagef("say with --backup-key FILE where to write the key that opens the co-op's copy")
	} else if file == "" {
		return present, nil
	}
	text, err := os.Open(file)
	if errors.Is(err, fs.ErrNotExist) && present == "" {
		return writeBackupKey(file)
	} else if errors.Is(err, fs.ErrNotExist) {
		return "", otherBackupKey(present)
	} else if err != nil {
		return "", err
	}
	defer text.Close()
	if info, err := text.Stat(); err == nil && info.Mode().IsRegular() && info.Size() == 0 && present == "" { // An earlier run was stopped as it wrote.
		if err := os.Remove(file); err != nil {
			return "", err
		}
		return writeBackupKey(file)
	}
	identities, _ := age.ParseIdentities(text) // Its error may quote a secret.
	for _, identity := range identities {
		if key, ok := identity.(*age.X25519Identity); ok && (present == "" || present == key.Recipient().String()) {
			return key.Recipient().String(), syncWithName(text)
		}
	}
	if present != "" {
		return "", otherBackupKey(present)
	}
	return "", fmt.Errorf("%s exists, and holds no backup key; name another file", file)
}

func otherBackupKey(present string) error {
	return fmt.Errorf("the Body has the backup key %s; leave out --backup-key to keep that, or first replace it with `bodyline set backup-key age1...`", present)
}

// atHolder runs f with a client of the co-op's holder, which is the host in --dir.
func (c *coopApp) atHolder(ctx context.Context, f func(context.Context, *client.Client) error) error {
	holder, err := client.Connect(client.Options{Dir: c.hostFolder()})
	if err != nil {
		return err
	}
	defer holder.Close()
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	return f(ctx, holder)
}

func (c *coopApp) inviteHome() *cobra.Command {
	var invite api.HomeInvite
	cmd := &cobra.Command{
		Use: "invite NAME", Short: "Make the code with which one home enrols, and name that home", Args: takes(1, 1),
		Long: "Run it beside the co-op's holder and relay, with the --dir that they share. It replaces any earlier code for that name.",
		RunE: func(cmd *cobra.Command, args []string) error {
			invite.Name = args[0]
			if o, err := coop.Open(c.operator); err == nil {
				invite.Operator = o.Key
			}
			return c.atHolder(cmd.Context(), func(ctx context.Context, holder *client.Client) error {
				code, err := holder.InviteHome(ctx, invite)
				if err != nil {
					return err
				}
				if !c.json {
					fmt.Fprintln(stderr, "The household runs `bodyline enrol CODE --backup-key FILE`. The code works for one Body:")
				}
				return c.say(map[string]string{"name": invite.Name, "code": code}, "%s", code)
			})
		},
	}
	cmd.Flags().DurationVar(&invite.TTL, "ttl", 30*24*time.Hour, "how long the code lasts")
	return cmd
}

func (c *coopApp) expelHome() *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use: "expel NAME", Short: "End a home's code and its use of the relay, and delete its sealed copy", Args: takes(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			const warning = "This deletes the home's sealed copy, and its Body may then stop at night"
			if !yes && !confirm(cmd.Context(), warning+". Go on?") {
				return errors.New("nothing was changed. " + warning + "; confirm with --yes")
			}
			return c.atHolder(cmd.Context(), func(ctx context.Context, holder *client.Client) error {
				if err := holder.ExpelHome(ctx, args[0]); err != nil {
					return err
				}
				return c.say(map[string]string{"expelled": args[0]}, "Expelled %s. If its Body still runs, its owner should remove this member, and the relay.", args[0])
			})
		},
	}
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "confirm that the copy may be deleted")
	return cmd
}
