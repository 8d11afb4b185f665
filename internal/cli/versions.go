package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
)

func versionNamed(args []string, fallback string) string {
	if len(args) == 0 {
		return fallback
	}
	return args[0]
}

func (a *app) program() *cobra.Command {
	var all bool
	var into string
	cmd := &cobra.Command{
		Use: "program [VERSION]", Short: "Print the running program, or an earlier one", Args: takes(0, 1),
		Long: "VERSION is \"previous\", or the start of a hash that --list or history shows.",
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			if all {
				return a.listVersions(ctx, c)
			}
			program, err := c.Program(ctx, versionNamed(args, api.Running))
			warnIfStale(err == nil && program.Stale)
			switch {
			case err != nil:
				return err
			case into != "":
				return a.saveProgram(program, into)
			case a.json:
				return a.print(program, nil)
			}
			return printSource(program.Source)
		}),
	}
	cmd.Flags().BoolVar(&all, "list", false, "list the versions that the Body keeps")
	cmd.Flags().StringVar(&into, "into", "", "write the program and its files to this new `folder`")
	cmd.MarkFlagsMutuallyExclusive("list", "into")
	return cmd
}

// printSource escapes nothing in a file, which is there to be deployed again.
func printSource(source string) error {
	to := stdout
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
		to = os.Stdout
	} else if len(client.Printable([]byte(source))) > len(source) {
		fmt.Fprintln(stderr, "bodyline: characters that a terminal would obey are escaped; redirect this to a file for the program as it is")
	}
	_, err := io.WriteString(to, source)
	return err
}

func warnIfStale(stale bool) {
	if stale {
		fmt.Fprintln(stderr, "bodyline: this host reaches no majority, so another program may have been deployed since")
	}
}

func (a *app) listVersions(ctx context.Context, c *client.Client) error {
	kept, err := c.Versions(ctx)
	if err != nil {
		return err
	}
	warnIfStale(kept.Stale)
	return a.print(kept, func(p *page) {
		p.line("VERSION\tFILE\tREPLACED")
		for _, v := range kept.Versions {
			replaced := api.Running
			if !v.Replaced.IsZero() {
				replaced = v.Replaced.Local().Format(time.DateTime)
			}
			p.line("%s\t%s\t%s", v.Version, v.Filename, replaced)
		}
	})
}

// saveProgram writes through a Root, since whoever deployed the program chose the names.
func (a *app) saveProgram(program *api.Program, dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	for name, content := range program.Files {
		if err := root.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			return err
		}
		if err := root.WriteFile(name, content, 0o600); err != nil {
			return err
		}
	}
	name := filepath.Base(program.Filename)
	if err := root.WriteFile(name, []byte(program.Source), 0o600); err != nil {
		return err
	}
	return a.say(program.Version, "Wrote %s.", filepath.Join(dir, name))
}

func (a *app) rollback() *cobra.Command {
	var asked deployFlags
	cmd := &cobra.Command{
		Use: "rollback [VERSION]", Short: "Deploy the previous program again, or an earlier one", Args: takes(0, 1),
		Long: "Rollback is a deploy: it first shows what is kept, and asks before it discards. State goes on from where it\n" +
			"is now, so what a deploy has discarded does not come back.",
		RunE: a.connected(func(ctx context.Context, c *client.Client, args []string) error {
			brief, cancel := a.bounded(ctx)
			defer cancel()
			// By its hash, so that a retry or another deploy cannot change which one is meant.
			program, err := c.Program(brief, versionNamed(args, api.Previous))
			if err != nil {
				return err
			}
			return a.deployTo(ctx, c, api.DeployRequest{Version: program.Version.Version, Filename: program.Filename}, asked)
		}),
	}
	asked.add(cmd)
	return cmd
}
