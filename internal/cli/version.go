package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// build describes this binary.
type build struct {
	Version  string `json:"version"`
	Platform string `json:"platform"`
	Go       string `json:"go"`
	Protocol string `json:"protocol"`
}

func thisBuild() build {
	return build{Version: protocol.BuildVersion(), Platform: runtime.GOOS + "/" + runtime.GOARCH, Go: runtime.Version(), Protocol: transport.Protocol}
}

func (a *app) version() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Show this binary's version, platform and peer protocol", Args: takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			b := thisBuild()
			return a.say(b, "bodyline %s for %s, built with %s; it speaks %s", b.Version, b.Platform, b.Go, b.Protocol)
		},
	}
}
