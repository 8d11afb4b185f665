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

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/host/mosquitto"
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
			result := imported{Users: len(users)}
			if acl != nil {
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
	cmd.Flags().StringVar(&passwordPath, "passwords", "", "Mosquitto's password_file, as a `path`")
	cmd.Flags().StringVar(&aclPath, "acl", "", "Mosquitto's acl_file, as a `path`; without it, the users may use every topic")
	return cmd
}

func (a *app) mqttCopy() *cobra.Command {
	var authority string
	cmd := &cobra.Command{
		Use: "copy URL", Short: "Copy the retained messages of a running broker, such as mqtt://USER@HOST", Args: takes(1, 1),
		Long: "The user's password is read from standard input. The scheme is mqtt, mqtts, ws or wss.",
		RunE: a.connected(func(ctx context.Context, c *client.Client, args []string) error {
			broker, err := brokerURL(args[0])
			if err != nil {
				return err
			}
			secure, err := parseMQTTFile(authority, trusting)
			if err != nil {
				return err
			}
			messages, err := mosquitto.Retained(ctx, broker, secure)
			if err != nil {
				return fmt.Errorf("%s: %w", broker.Host, err)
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
			if len(leftOut) > 0 {
				return fmt.Errorf("copied %d, but these are past the broker's limits: %.1000q", len(messages), leftOut)
			}
			return a.say(map[string]int{"copied": len(messages)}, "Copied %s.", counted(len(messages), "retained message", "retained messages"))
		}),
	}
	cmd.Flags().StringVar(&authority, "cafile", "", "the `path` of the authority that signed the broker's certificate")
	return cmd
}

var brokerPorts = map[string]string{"mqtt": "1883", "mqtts": "8883", "ws": "80", "wss": "443"}

// brokerURL adds the usual port, and the user's password.
func brokerURL(text string) (*url.URL, error) {
	broker, err := url.Parse(text)
	if err != nil || brokerPorts[broker.Scheme] == "" || broker.Hostname() == "" {
		return nil, usagef("give a URL such as mqtt://USER@HOST:1883")
	}
	broker.Host = net.JoinHostPort(broker.Hostname(), cmp.Or(broker.Port(), brokerPorts[broker.Scheme]))
	if _, given := broker.User.Password(); broker.User == nil || given {
		return broker, nil
	}
	password, err := readSecret("the password")
	broker.User = url.UserPassword(broker.User.Username(), password)
	return broker, err
}

func trusting(authority string) (*tls.Config, error) {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if !config.RootCAs.AppendCertsFromPEM([]byte(authority)) {
		return nil, fmt.Errorf(" it has no certificate in PEM")
	}
	return config, nil
}
