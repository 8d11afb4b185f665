package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// build describes this binary.
type build struct {
	Version  string `json:"version"`
	Platform string `json:"platform"`
	Go       string `json:"go"`
	Protocol string `json:"protocol"`
	// BodyVersions are those of the Bodies that it can work in.
	BodyVersions version.Range `json:"body_versions"`
}

func thisBuild() build {
	return build{
		Version: protocol.BuildVersion(), Platform: runtime.GOOS + "/" + runtime.GOARCH, Go: runtime.Version(),
		Protocol: transport.Protocols[0], BodyVersions: version.Range{Oldest: version.Oldest, Newest: version.Newest},
	}
}

func (a *app) version() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Show this binary's release, its platform, and the newest version of a Body that it can run", Args: takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			b := thisBuild()
			return a.say(b, "bodyline %s for %s, built with %s; it speaks %s, and runs Bodies up to version %d",
				b.Version, b.Platform, b.Go, b.Protocol, b.BodyVersions.Newest)
		},
	}
}
