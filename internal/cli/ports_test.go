package cli

import (
	"net"
	"strconv"
	"testing"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/host"
)

// A co-op runs a host, a relay and its metrics on one machine.
func TestNoTwoCommandsListenOnOnePortByDefault(t *testing.T) {
	users := map[string]string{strconv.Itoa(host.DefaultPort): "a host"}
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if flag := cmd.Flags().Lookup("listen"); flag != nil && flag.DefValue != "" {
			_, port, err := net.SplitHostPort(flag.DefValue)
			if err != nil || users[port] != "" {
				t.Errorf("%q listens on %s (%v), as %q does", cmd.CommandPath(), flag.DefValue, err, users[port])
			}
			users[port] = cmd.CommandPath()
		}
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	if visit(new(app).root()); len(users) < 3 {
		t.Errorf("only these listen: %v", users)
	}
}
