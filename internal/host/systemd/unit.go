// Package systemd runs a host or a relay as a service, and tells a host when the machine sleeps.
//
// A suspend is held back until the Sleeper has left, or logind stops waiting, so Leave must be quick.
package systemd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Service is one of the things that a unit can run.
type Service struct {
	Name, Role string
	// System makes it a service of the system's manager, which alone can give it the privileges to hold
	// the Body's address. It then runs as User. Otherwise it is the calling user's own.
	System bool
	User   uint32
}

// The services.
var (
	Host  = Service{Name: "bodyline", Role: "host"}
	Relay = Service{Name: "bodyline-relay", Role: "relay"}
)

// A host needs no network to start, and dials its peers until there is one. It is ordered after the network so that it
// stops first, and can say its farewell. Only the host itself gets SIGTERM, so that the commands it runs for a program
// can finish during the hand-over.
const unit = `[Unit]
Description=Bodyline %s
StartLimitIntervalSec=0
After=network.target

[Service]
Type=exec
ExecStart=%s
Restart=always
RestartSec=2
KillMode=mixed
TimeoutStopSec=30
%s
[Install]
WantedBy=%s
`

// privileges are all that holding the Body's address takes. The host passes neither on to a command.
const privileges = "User=%d\nAmbientCapabilities=CAP_NET_ADMIN CAP_NET_RAW\n"

var escapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`, `%`, `%%`, `$`, `$$`)

// Unit returns the text of a unit that keeps a command running.
func (s Service) Unit(binary string, args ...string) (string, error) {
	if strings.ContainsAny(binary, `"'\$*?[`) {
		return "", fmt.Errorf("systemd cannot run %q; move the binary to a plainer path", binary)
	}
	var words []string
	for _, word := range append([]string{binary}, args...) {
		if !utf8.ValidString(word) || strings.ContainsFunc(word, unicode.IsControl) {
			return "", fmt.Errorf("a unit cannot hold %q", word)
		}
		words = append(words, `"`+escapes.Replace(word)+`"`)
	}
	more, target := "", "default.target"
	if s.System {
		more, target = fmt.Sprintf(privileges, s.User), "multi-user.target"
	}
	return fmt.Sprintf(unit, s.Role, strings.Join(words, " "), more, target), nil
}

// Path returns where the unit is kept.
func (s Service) Path() (string, error) {
	if s.System {
		return filepath.Join("/etc/systemd/system", s.Name+".service"), nil
	}
	config, err := os.UserConfigDir()
	return filepath.Join(config, "systemd", "user", s.Name+".service"), err
}

// Control runs systemctl.
func (s Service) Control(ctx context.Context, args ...string) error {
	if !s.System {
		args = append([]string{"--user"}, args...)
	}
	return run(ctx, "systemctl", args...)
}

// Journal is the command that shows the service's log.
func (s Service) Journal() string {
	if s.System {
		return "journalctl -u " + s.Name
	}
	return "journalctl --user -u " + s.Name
}

// Linger makes the user's services start at boot, and outlast a logout.
func (s Service) Linger(ctx context.Context) error {
	if s.System {
		return nil
	}
	return run(ctx, "loginctl", "enable-linger")
}

func run(ctx context.Context, name string, args ...string) error {
	output, err := exec.CommandContext(ctx, name, args...).CombinedOutput()
	if said := strings.TrimSpace(string(output)); err != nil && said != "" {
		err = errors.New(said)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", name, strings.Join(args, " "), err)
	}
	return nil
}
