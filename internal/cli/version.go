package cli

import (
	"context"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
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
		Version: api.BuildVersion(), Platform: runtime.GOOS + "/" + runtime.GOARCH, Go: runtime.Version(),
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

func (a *app) forgo() *cobra.Command {
	return &cobra.Command{
		Use: "forgo MEMBER", Short: "Finish an upgrade without a member that is away", Args: takes(1, 1),
		Long: "A Body takes a new version once all its members can run it. This stops it waiting for one that is away.\n" +
			"That member keeps its data, but takes no part until it is upgraded too. Once the Body has the\n" +
			"new version, no host can go back to the older release.",
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			if err := c.Forgo(ctx, args[0]); err != nil {
				return err
			}
			return a.say(api.Forgo{Name: args[0]}, "The upgrade no longer waits for %s.", args[0])
		}),
	}
}
