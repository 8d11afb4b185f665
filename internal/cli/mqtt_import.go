package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/host/mosquitto"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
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

// imported is what `mqtt import` has done.
type imported struct {
	Users int `json:"users"`
	// LeftOut names the users that have rules and no password.
	LeftOut []string `json:"left_out,omitempty"`
	// AnonymousRules is set if the rules give anonymous clients any topics of their own.
	AnonymousRules bool `json:"anonymous_rules"`
}

func (a *app) mqttImport() *cobra.Command {
	var passwordPath, aclPath string
	cmd := &cobra.Command{
		Use: "import", Short: "Take over the users and rules in Mosquitto's files", Args: takes(0, 0),
		Long: "Users of the same names are replaced, and others stay. If either file has a mistake, nothing changes.",
		RunE: a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
			if passwordPath+aclPath == "" {
				return usagef("give --passwords, --acl or both")
			}
			users, err := parseMQTTFile(passwordPath, mosquitto.ParsePasswords)
			if err != nil {
				return err
			}
			acl, err := parseMQTTFile(aclPath, mosquitto.ParseACL)
			if err != nil {
				return err
			}
			present, err := c.MQTTUsers(ctx)
			if err != nil {
				return err
			}
			if passwordPath == "" {
				users = present.Users
			}
			result := imported{Users: len(users)}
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
func keepRules(users, present []protocol.MQTTUser) {
	rules := map[string][]protocol.MQTTRule{}
	for _, user := range present {
		rules[user.Name] = user.Rules
	}
	for i := range users {
		users[i].Rules = rules[users[i].Name]
	}
}

func (a *app) mqttCopy() *cobra.Command {
	var authority string
	cmd := &cobra.Command{
		Use: "copy URL", Short: "Copy the retained messages of a running broker, such as mqtt://USER@HOST", Args: takes(1, 1),
		Long: "The user's password is read from standard input. The scheme is mqtt or mqtts.\nA topic that has a retained message already keeps it, and nothing is sent to present subscribers.",
		RunE: a.connected(func(ctx context.Context, c *client.Client, args []string) error {
			secure, err := parseMQTTFile(authority, trusting)
			if err != nil {
				return err
			}
			broker, err := reachBroker(args[0], secure)
			if err != nil {
				return err
			}
			messages, whole, err := mosquitto.Retained(ctx, broker, "#")
			if err != nil {
				return fmt.Errorf("the old broker: %w", err)
			}
			var leftOut []string
			messages = slices.DeleteFunc(messages, func(m protocol.MQTTMessage) bool {
				fits := len(m.Payload) <= protocol.MaxMQTTPayloadBytes && mqtttopic.ValidTopic(m.Topic)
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
	cmd.Flags().StringVar(&authority, "cafile", "", "the `path` of the authority that signed the broker's certificate")
	return cmd
}

var brokerPorts = map[string]string{"mqtt": "1883", "mqtts": "8883"}

// reachBroker reads a broker's URL, and asks for its user's password.
func reachBroker(text string, secure *tls.Config) (options mqttclient.Options, err error) {
	broker, err := url.Parse(text)
	if err != nil || brokerPorts[broker.Scheme] == "" || broker.Hostname() == "" {
		return options, usagef("give a URL such as mqtt://USER@HOST:1883")
	}
	dialer := &net.Dialer{Timeout: 10 * time.Second}
	dial, addr := dialer.DialContext, net.JoinHostPort(broker.Hostname(), cmp.Or(broker.Port(), brokerPorts[broker.Scheme]))
	if broker.Scheme == "mqtts" {
		dial = (&tls.Dialer{NetDialer: dialer, Config: secure}).DialContext
	}
	options.Dial = func(ctx context.Context) (net.Conn, error) { return dial(ctx, "tcp", addr) }
	password, given := broker.User.Password()
	if options.Username, options.Password = broker.User.Username(), password; broker.User != nil && !given {
		options.Password, err = readSecret("the password")
	}
	return options, err
}

func trusting(authority string) (*tls.Config, error) {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if !config.RootCAs.AppendCertsFromPEM([]byte(authority)) {
		return nil, fmt.Errorf(" it has no certificate in PEM")
	}
	return config, nil
}
