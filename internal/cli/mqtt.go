package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
)

func (a *app) mqtt() *cobra.Command {
	return family("mqtt", "Manage the Body's MQTT broker, which `run --mqtt` serves",
		a.mqttUser(), a.mqttKeep(), a.mqttAnonymous(), a.mqttImport(), a.mqttCopy(), a.mqttCertificate(), a.mqttForget(),
		&cobra.Command{
			Use: "remove NAME", Short: "Remove a user, and end its sessions", Args: takes(1, 1),
			RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
				if err := c.RemoveMQTTUser(ctx, args[0]); err != nil {
					return err
				}
				return a.say(map[string]string{"removed": args[0]}, "Removed %s.", args[0])
			}),
		},
		&cobra.Command{Use: "users", Short: "List who may connect", Args: takes(0, 0), RunE: a.briefly(a.listMQTTUsers)},
		&cobra.Command{Use: "clients", Short: "List the sessions, and what waits for each", Args: takes(0, 0), RunE: a.briefly(a.listMQTTClients)})
}

func (a *app) mqttForget() *cobra.Command {
	cmd := &cobra.Command{Use: "forget CLIENT", Short: "End a client's session, and discard what waits for it", Args: takes(1, 1)}
	user := cmd.Flags().String("user", "", "whose session, if several users have that client id; empty for an anonymous client's")
	cmd.RunE = a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
		session := api.MQTTSession{ID: args[0]}
		if cmd.Flags().Changed("user") {
			session.User = user
		}
		if err := c.ForgetMQTTSession(ctx, session); err != nil {
			return err
		}
		return a.say(map[string]string{"forgotten": args[0]}, "Ended the session of %s.", args[0])
	})
	return cmd
}

// ruleFlags adds the flags that limit a client's topics, and returns what reads them.
func ruleFlags(cmd *cobra.Command) (rules func() []api.MQTTRule) {
	cmd.Long = "With none of these flags, every topic is allowed. With --topic, --read or --write, only those given are. --deny overrules them.\n" +
		"Each flag can be repeated. In a filter, %u stands for the user's name and %c for the client id."
	deny := cmd.Flags().StringArray("deny", nil, "a topic `filter` that is closed in both directions")
	both := cmd.Flags().StringArray("topic", nil, "a topic `filter` to read and publish to")
	read := cmd.Flags().StringArray("read", nil, "a topic `filter` to read")
	write := cmd.Flags().StringArray("write", nil, "a topic `filter` to publish to")
	return func() (rules []api.MQTTRule) {
		add := func(access api.MQTTAccess, filters ...string) {
			for _, f := range filters {
				rules = append(rules, api.MQTTRule{Access: access, Topic: f, Pattern: strings.Contains(f, "%u") || strings.Contains(f, "%c")})
			}
		}
		add(api.MQTTDeny, *deny...)
		add(api.MQTTReadWrite, *both...)
		add(api.MQTTRead, *read...)
		add(api.MQTTWrite, *write...)
		if len(rules) > 0 && len(rules) == len(*deny) {
			add(api.MQTTReadWrite, "#")
		}
		return rules
	}
}

func (a *app) mqttUser() *cobra.Command {
	cmd := &cobra.Command{Use: "user NAME", Short: "Add or replace a user, whose password is read from standard input", Args: takes(1, 1)}
	rules := ruleFlags(cmd)
	cmd.RunE = a.connected(func(ctx context.Context, c *client.Client, args []string) error {
		password, err := readSecret("the password")
		if err != nil {
			return err
		}
		if !utf8.ValidString(args[0]) || !utf8.ValidString(password) {
			return usagef("the name and the password must be UTF-8 text")
		}
		ctx, cancel := a.bounded(ctx)
		defer cancel()
		user := api.MQTTUser{Name: args[0], Password: password, Rules: rules()}
		if err := c.SetMQTTUsers(ctx, user); err != nil {
			return err
		}
		user.Password = ""
		return a.say(user, "Saved the user %s, who %s.", user.Name, topicsOf(user.Rules))
	})
	return cmd
}

func (a *app) mqttKeep() *cobra.Command {
	return &cobra.Command{
		Use: "keep [NAME...]", Short: "Let users connect again that were suspended with whoever added them; all, unless you name some",
		RunE: a.briefly(func(ctx context.Context, c *client.Client, named []string) error {
			report, err := c.MQTTUsers(ctx)
			if err != nil {
				return err
			}
			kept, names := []api.MQTTUser{}, []string{}
			for _, user := range report.Users {
				if slices.Contains(named, user.Name) || len(named) == 0 && user.Suspended && user.Awaits == "" {
					kept, names = append(kept, api.MQTTUser{Name: user.Name, Rules: user.Rules}), append(names, user.Name)
				}
			}
			for _, name := range named {
				if !slices.Contains(names, name) {
					return fmt.Errorf("the broker has no user named %q", name)
				}
			}
			if err := c.SetMQTTUsers(ctx, kept...); err != nil {
				return err
			}
			return a.say(map[string][]string{"kept": names}, "Kept %s.", list(names))
		}),
	}
}

func (a *app) mqttAnonymous() *cobra.Command {
	cmd := &cobra.Command{Use: "anonymous", Short: "Choose the topics of the clients that `set mqtt-anonymous true` lets in", Args: takes(0, 0)}
	rules := ruleFlags(cmd)
	cmd.RunE = a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
		nobody := api.MQTTUser{Rules: rules()}
		if err := c.SetMQTTUsers(ctx, nobody); err != nil {
			return err
		}
		return a.say(nobody, "While mqtt-anonymous is true, a client without a user %s.", topicsOf(nobody.Rules))
	})
	return cmd
}

func topicsOf(rules []api.MQTTRule) string {
	var read, write, denied []string
	for _, rule := range rules {
		if rule.Access == api.MQTTRead || rule.Access == api.MQTTReadWrite {
			read = append(read, rule.Topic)
		}
		if rule.Access == api.MQTTWrite || rule.Access == api.MQTTReadWrite {
			write = append(write, rule.Topic)
		}
		if rule.Access == api.MQTTDeny {
			denied = append(denied, rule.Topic)
		}
	}
	text := "may read " + list(read) + " and publish to " + list(write)
	switch {
	case len(rules) == 0:
		return "may use every topic"
	case len(denied) == len(rules):
		return "may use no topic"
	case len(denied) > 0:
		return text + ", but not " + list(denied)
	}
	return text
}

func (a *app) listMQTTUsers(ctx context.Context, c *client.Client, _ []string) error {
	report, err := c.MQTTUsers(ctx)
	if err != nil {
		return err
	}
	return a.print(report, func(p *page) {
		for _, user := range report.Users {
			standing := "by " + user.Issuer
			if user.Awaits != "" {
				standing = "suspended until `bodyline keep " + user.Awaits + "`"
			} else if user.Suspended {
				standing = "suspended until `bodyline mqtt keep`"
			}
			p.line("%s\t%s\t%s", user.Name, standing, topicsOf(user.Rules))
		}
		if report.Anonymous {
			p.line("Anyone may connect without a password, and %s.", topicsOf(report.AnonymousRules))
		} else if len(report.Users) == 0 {
			p.line("Nobody may connect. Add a user with: bodyline mqtt user NAME")
		}
	})
}

func (a *app) mqttCertificate() *cobra.Command {
	var renew bool
	cmd := &cobra.Command{
		Use: "certificate [FILE...]", Short: "Print the certificate that devices should trust, or give the broker your own", Args: takes(0, 3),
		Long: "The files hold your certificate, its chain and its private key, in PEM. Every host uses them from then on.",
		RunE: a.briefly(func(ctx context.Context, c *client.Client, paths []string) (err error) {
			var own string
			for _, path := range paths {
				text, err := readMQTTFile(path)
				if err != nil {
					return err
				}
				own += text + "\n"
			}
			var certificate *api.MQTTCertificate
			switch {
			case renew && own != "":
				return usagef("give your own certificate or --renew, not both")
			case renew || own != "":
				certificate, err = c.SetMQTTCertificate(ctx, own)
			default:
				certificate, err = c.MQTTCertificate(ctx)
			}
			if err != nil {
				return err
			}
			if own != "" {
				return a.say(certificate, "Every host now shows this certificate, which expires on %s.", certificate.Expires.Local().Format(time.DateOnly))
			}
			return a.say(certificate, "%s", strings.TrimSpace(certificate.PEM))
		}),
	}
	cmd.Flags().BoolVar(&renew, "renew", false, "make a new authority of the Body's own, which every device must then be given")
	return cmd
}

func (a *app) listMQTTClients(ctx context.Context, c *client.Client, _ []string) error {
	report, err := c.MQTTClients(ctx)
	if err != nil {
		return err
	}
	return a.print(report, func(p *page) {
		if len(report.Clients) == 0 {
			p.line("The broker has no sessions.")
			return
		}
		p.line("CLIENT\tUSER\tSTATE\tSINCE\tWAITING\tIN FLIGHT\tDROPPED")
		for _, s := range report.Clients {
			state, since := "away", s.Since.Local().Format(time.DateTime)
			if s.Component {
				state, since = "in the program", "-"
			} else if s.Connected {
				state = "on " + cmp.Or(s.Host, "a former member") + " from " + s.Address
			}
			p.line("%s\t%s\t%s\t%s\t%d\t%d\t%d", s.ID, cmp.Or(s.User, "-"), state, since, s.Waiting, s.InFlight, s.Dropped)
		}
	})
}
