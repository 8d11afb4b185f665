package cli

import (
	"bytes"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

func (a *app) certificate() *cobra.Command {
	showing := func(f func(c host.Certificates, args []string) ([]host.WebName, error)) action {
		return func(_ *cobra.Command, args []string) error {
			if _, err := hostdir.Require(a.hostFolder()); err != nil {
				return err
			}
			names, err := f(host.Certificates(a.hostFolder()), args)
			if err != nil {
				return err
			}
			return a.print(map[string]any{"certificates": names}, func(p *page) {
				for _, name := range names {
					p.line("%s\tuntil %s", name.Name, name.Expires.Format(time.DateOnly))
				}
			})
		}
	}
	return family("certificate", "Give this host certificates that browsers accept",
		&cobra.Command{
			Use: "add CHAIN.pem KEY.pem", Short: "Keep a copy of a certificate, and show it under its names from now on", Args: takes(2, 2),
			RunE: showing(func(c host.Certificates, args []string) ([]host.WebName, error) {
				var files [2][]byte
				for i, path := range args {
					content, err := os.ReadFile(path)
					if err != nil {
						return nil, err
					}
					files[i] = bytes.TrimPrefix(content, []byte("\ufeff"))
				}
				return c.Add(files[0], files[1])
			}),
		},
		&cobra.Command{
			Use: "remove NAME", Short: "Show the host's own certificate under a name again", Args: takes(1, 1),
			RunE: showing(func(c host.Certificates, args []string) ([]host.WebName, error) {
				if err := c.Remove(args[0]); err != nil {
					return nil, err
				}
				return c.List()
			}),
		},
		&cobra.Command{
			Use: "list", Short: "List the names, and when their certificates expire", Args: takes(0, 0),
			RunE: showing(func(c host.Certificates, _ []string) ([]host.WebName, error) { return c.List() }),
		})
}
