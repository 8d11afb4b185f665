// Package systemd runs a host or a relay as a user's service, and tells a host when the machine sleeps.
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
type Service struct{ Name, Role string }

// The services.
var (
	Host  = Service{"bodyline", "host"}
	Relay = Service{"bodyline-relay", "relay"}
)

// A host needs no network to start, and dials its peers until there is one. Only the host itself
// gets SIGTERM, so that the commands it runs for a program can finish during the hand-over.
const unit = `[Unit]
Description=Bodyline %s
StartLimitIntervalSec=0

[Service]
Type=exec
ExecStart=%s
Restart=always
RestartSec=2
KillMode=mixed
TimeoutStopSec=30

[Install]
WantedBy=default.target
`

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
	return fmt.Sprintf(unit, s.Role, strings.Join(words, " ")), nil
}

// Path returns where the user's unit is kept.
func (s Service) Path() (string, error) {
	config, err := os.UserConfigDir()
	return filepath.Join(config, "systemd", "user", s.Name+".service"), err
}

// Control runs systemctl on the user's own services.
func Control(ctx context.Context, args ...string) error {
	return run(ctx, "systemctl", append([]string{"--user"}, args...)...)
}

// Linger makes the user's services start at boot, and outlast a logout.
func Linger(ctx context.Context) error { return run(ctx, "loginctl", "enable-linger") }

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
