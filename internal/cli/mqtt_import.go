package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/host/mosquitto"
	"github.com/hearthnet/bodyline/internal/host/password"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// maxMQTTFileBytes bounds a file of passwords, rules or certificates.
const maxMQTTFileBytes = 4 << 20

func readMQTTFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxMQTTFileBytes+1))
	if len(text) > maxMQTTFileBytes {
		return "", fmt.Errorf("%s is over %d MiB", path, maxMQTTFileBytes>>20)
	}
	return strings.TrimPrefix(string(text), "\ufeff"), err
}

// parseMQTTFile returns nothing if there is no path.
func parseMQTTFile[T any](path string, parse func(string) (T, error)) (parsed T, _ error) {
	if path == "" {
		return parsed, nil
	}
	text, err := readMQTTFile(path)
	if err != nil {
		return parsed, err
	}
	if parsed, err = parse(text); err != nil {
		return parsed, fmt.Errorf("%s:%w", path, err)
	}
	return parsed, nil
}

// importFile is parseMQTTFile for a file of Mosquitto's. It adds the lines that are passed over to result.
func importFile[T any](path string, parse func(string) (T, []string, error), result *imported) (T, error) {
	return parseMQTTFile(path, func(text string) (T, error) {
		parsed, remarks, err := parse(text)
		for _, remark := range remarks {
			result.PassedOver = append(result.PassedOver, path+":"+remark)
		}
		return parsed, err
	})
}

// imported is what `mqtt import` has done.
type imported struct {
	Users int `json:"users"`
	// LeftOut names the users that have rules and no password.
	LeftOut []string `json:"left_out,omitempty"`
	// PassedOver names the lines that have no effect, and says why.
	PassedOver []string `json:"passed_over,omitempty"`
	// AnonymousRules is set if the rules give anonymous clients any topics of their own.
	AnonymousRules bool `json:"anonymous_rules"`
}

func (a *app) mqttImport() *cobra.Command {
	var passwordPath, aclPath string
	cmd := &cobra.Command{
		Use: "import", Short: "Take over the users and rules in Mosquitto's files", Args: takes(0, 0),
		Long: "Users of the same names are replaced, and others stay. If either file has a mistake, nothing changes.",
		RunE: a.connected(func(ctx context.Context, c *client.Client, _ []string) error {
			if passwordPath+aclPath == "" {
				return usagef("give --passwords, --acl or both")
			}
			var result imported
			users, err := importFile(passwordPath, mosquitto.ParsePasswords, &result)
			if err != nil {
				return err
			}
			acl, err := importFile(aclPath, mosquitto.ParseACL, &result)
			if err != nil {
				return err
			}
			for i, user := range users { // A host would wrap only so many in one request.
				if users[i].Hash, err = password.Wrap(user.Hash); err != nil || ctx.Err() != nil {
					return cmp.Or(err, context.Cause(ctx))
				}
			}
			ctx, cancel := a.bounded(ctx)
			defer cancel()
			present, err := c.MQTTUsers(ctx)
			if err != nil {
				return err
			}
			if passwordPath == "" {
				users = present.Users
			}
			result.Users = len(users)
			if acl == nil {
				keepRules(users, present.Users)
			} else {
				if users, result.LeftOut, err = acl.Apply(users); err != nil {
					return err
				}
				result.AnonymousRules = acl.NamesAnonymous()
			}
			if err := c.SetMQTTUsers(ctx, users...); err != nil {
				return err
			}
			return a.print(result, func(p *page) {
				p.line("Imported %s.", counted(result.Users, "user", "users"))
				for _, remark := range result.PassedOver {
					p.line("Passed over %s.", remark)
				}
				if len(result.LeftOut) > 0 {
					p.line("These have rules but no password, and were left out: %s.", list(result.LeftOut))
				}
				if result.AnonymousRules {
					p.line("The rules for anonymous clients are saved. To let such clients in: bodyline set mqtt-anonymous true")
				}
			})
		}),
	}
	cmd.Flags().StringVar(&passwordPath, "passwords", "", "Mosquitto's password_file, as a `path`; without it, the rules go to the present users")
	cmd.Flags().StringVar(&aclPath, "acl", "", "Mosquitto's acl_file, as a `path`; without it, users keep their rules, and new ones may use every topic")
	return cmd
}

// keepRules gives users the rules of those whom they replace.
func keepRules(users, present []api.MQTTUser) {
	rules := map[string][]api.MQTTRule{}
	for _, user := range present {
		rules[user.Name] = user.Rules
	}
	for i := range users {
		users[i].Rules = rules[users[i].Name]
	}
}

func (a *app) mqttCopy() *cobra.Command {
	var outside outsideBroker
	cmd := &cobra.Command{
		Use: "copy URL", Short: "Copy the retained messages of a running broker, such as mqtt://USER@HOST", Args: takes(1, 1),
		Long: "The user's password is read from standard input. The scheme is mqtt, mqtts, ws or wss.\nA topic that has a retained message already keeps it, and nothing is sent to present subscribers.",
		RunE: a.connected(func(ctx context.Context, c *client.Client, args []string) error {
			_, broker, err := outside.reach(args[0])
			if err != nil {
				return err
			}
			messages, whole, err := mosquitto.Retained(ctx, broker, "#")
			if err != nil {
				return fmt.Errorf("the old broker: %w", err)
			}
			var leftOut []string
			messages = slices.DeleteFunc(messages, func(m api.MQTTMessage) bool {
				fits := len(m.Payload) <= api.MaxMQTTPayloadBytes && mqtttopic.ValidTopic(m.Topic)
				if !fits {
					leftOut = append(leftOut, m.Topic)
				}
				return !fits
			})
			if err := c.RetainMQTT(ctx, messages); err != nil {
				return err
			}
			if !whole {
				return fmt.Errorf("copied %d, but the old broker dropped others on the way; copy again on its own machine, or restart it with `persistence true` and `max_queued_messages 1000000`", len(messages))
			}
			if len(leftOut) > 0 {
				return fmt.Errorf("copied %d, but these are past the broker's limits: %.1000q", len(messages), leftOut)
			}
			return a.say(map[string]int{"copied": len(messages)}, "Copied %s.", counted(len(messages), "retained message", "retained messages"))
		}),
	}
	outside.addFlags(cmd)
	return cmd
}
