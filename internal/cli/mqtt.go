package cli

import (
	"cmp"
	"context"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

func (a *app) mqtt() *cobra.Command {
	return family("mqtt", "Manage the Body's MQTT broker, which `run --mqtt` serves",
		a.mqttUser(),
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

func (a *app) mqttUser() *cobra.Command {
	var both, read, write []string
	cmd := &cobra.Command{
		Use: "user NAME", Short: "Add or replace a user, whose password is read from standard input", Args: takes(1, 1),
		Long: "Without a flag, the user may use every topic. With any, it may use only the topics given. Each flag can be repeated.",
		RunE: a.connected(func(ctx context.Context, c *client.Client, args []string) error {
			password, err := readSecret("the password")
			if err != nil {
				return err
			}
			if !utf8.ValidString(args[0]) || !utf8.ValidString(password) {
				return usagef("the name and the password must be UTF-8 text")
			}
			ctx, cancel := a.bounded(ctx)
			defer cancel()
			user := protocol.MQTTUser{Name: args[0], Password: password, Read: slices.Concat(both, read), Write: slices.Concat(both, write)}
			if err := c.SetMQTTUser(ctx, user); err != nil {
				return err
			}
			user.Password = ""
			return a.say(user, "Saved the user %s, who %s.", user.Name, topicsOf(user))
		}),
	}
	cmd.Flags().StringArrayVar(&both, "topic", nil, "a topic `filter` that the user may read and publish to")
	cmd.Flags().StringArrayVar(&read, "read", nil, "a topic `filter` that the user may read")
	cmd.Flags().StringArrayVar(&write, "write", nil, "a topic `filter` that the user may publish to")
	return cmd
}

func topicsOf(user protocol.MQTTUser) string {
	if len(user.Read)+len(user.Write) == 0 {
		return "may use every topic"
	}
	return "may read " + list(user.Read) + " and publish to " + list(user.Write)
}

func (a *app) listMQTTUsers(ctx context.Context, c *client.Client, _ []string) error {
	report, err := c.MQTTUsers(ctx)
	if err != nil {
		return err
	}
	return a.print(report, func(p *page) {
		for _, user := range report.Users {
			p.line("%s\t%s", user.Name, topicsOf(user))
		}
		if report.Anonymous {
			p.line("Anyone may connect without a password, and use every topic.")
		} else if len(report.Users) == 0 {
			p.line("Nobody may connect. Add a user with: bodyline mqtt user NAME")
		}
	})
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
