package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func badProgram(err error) error { return api.Errorf(api.Invalid, "%v", err) }

// readProgram checks a program here, so that mistakes carry the path that the user typed.
func (a *app) readProgram(path string) (api.DeployRequest, *shape.Program, error) {
	defer roomyHeap()()
	checked, err := program.CompileFile(path, a.registry)
	if err != nil {
		return api.DeployRequest{}, nil, badProgram(err)
	}
	return api.DeployRequest{Filename: filepath.Base(path), Source: checked.Source, Files: checked.Files}, checked, nil
}

func (a *app) check() *cobra.Command {
	return &cobra.Command{
		Use: "check PROGRAM", Short: "Check a program without running it", Args: takes(1, 1), ValidArgsFunction: completePrograms,
		RunE: func(_ *cobra.Command, args []string) error {
			_, checked, err := a.readProgram(args[0])
			if err != nil {
				if a.json {
					_ = a.print(map[string]any{"ok": false, "mistakes": strings.Split(err.Error(), "\n")}, nil) // err matters more.
				}
				return err
			}
			needs := []string{}
			for _, c := range checked.Components {
				needs = append(needs, c.Needs...)
			}
			slices.Sort(needs)
			needs = slices.Compact(needs)
			result := map[string]any{"ok": true, "name": checked.Name, "components": len(checked.Components), "needs": needs}
			return a.say(result, "%s is fine: %s; it needs %s.", args[0], counted(len(checked.Components), "component", "components"), cmp.Or(strings.Join(needs, ", "), "no capability"))
		},
	}
}

func (a *app) format() *cobra.Command {
	var check bool
	cmd := &cobra.Command{
		Use: "fmt PROGRAM", Short: "Tidy a program's layout, in place", Args: takes(1, 1), ValidArgsFunction: completePrograms,
		RunE: func(_ *cobra.Command, args []string) error {
			source, err := readSource(args[0])
			if err != nil {
				return badProgram(err)
			}
			tidied, err := program.Format(args[0], source)
			if err != nil {
				return badProgram(err)
			}
			changed := !bytes.Equal(source, tidied)
			if changed && check {
				return fmt.Errorf("%s is not tidy", args[0])
			}
			if changed {
				if err := rewrite(args[0], tidied); err != nil {
					return err
				}
			}
			return a.print(map[string]any{"file": args[0], "changed": changed}, func(p *page) {
				if changed {
					p.line("Tidied %s.", args[0])
				}
			})
		},
	}
	cmd.Flags().BoolVar(&check, "check", false, "change nothing, and fail if the program is not tidy")
	return cmd
}

// readSource reads just past the limit, so that Format can refuse what is too long.
func readSource(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, program.MaxSourceBytes+1))
}

// rewrite replaces a file's content, and keeps its mode and any link to it.
func rewrite(path string, content []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return writeFile(path, info.Mode().Perm(), func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

func discardFlag(cmd *cobra.Command, names *[]string) {
	cmd.Flags().StringSliceVar(names, "discard", nil, "`components` whose saved data may be discarded")
}

func isUnconfirmed(err error) bool {
	failure, ok := errors.AsType[*api.Error](err)
	return ok && failure.Code == api.Unconfirmed
}

func withDiscardHint(err error) error {
	if isUnconfirmed(err) {
		return fmt.Errorf("%w; nothing was changed. Name them with --discard to confirm", err)
	}
	return err
}

// deployFlags say how far a deploy may go without asking.
type deployFlags struct {
	discard     []string
	dryRun, yes bool
	// owner, unless nil, answers in place of the terminal.
	owner func(question string) bool
}

func (f *deployFlags) add(cmd *cobra.Command) {
	discardFlag(cmd, &f.discard)
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "only show what would change")
	cmd.Flags().BoolVarP(&f.yes, "yes", "y", false, "confirm whatever would be discarded")
}

func (a *app) deploy() *cobra.Command {
	var asked deployFlags
	cmd := &cobra.Command{
		Use: "deploy PROGRAM", Short: "Make a program the Body's program", Args: takes(1, 1), ValidArgsFunction: completePrograms,
		Long: "Deploy first shows what changes. Components that stay the same keep their state, timers and queued\n" +
			"values. A change that would discard saved data needs confirmation.",
		RunE: func(cmd *cobra.Command, args []string) error {
			request, _, err := a.readProgram(args[0])
			if err != nil {
				return err
			}
			return a.connected(func(ctx context.Context, c *client.Client, _ []string) error {
				return a.deployTo(ctx, c, request, asked)
			})(cmd, args)
		},
	}
	asked.add(cmd)
	return cmd
}

type deployer interface {
	Deploy(context.Context, api.DeployRequest) (*api.Deployment, error)
}

func (a *app) deployTo(ctx context.Context, c deployer, request api.DeployRequest, asked deployFlags) error {
	dryRun, yes := asked.dryRun, asked.yes
	request.Discard = asked.discard
	attempt := func(dry bool) (*api.Deployment, error) {
		ctx, cancel := a.bounded(ctx)
		defer cancel()
		request.DryRun = dry
		return c.Deploy(ctx, request)
	}
	preview, err := attempt(true)
	if err != nil {
		return err
	}
	show := func() error { return a.print(preview, func(p *page) { showDeployment(p, preview) }) }
	if dryRun || !a.json {
		if err := show(); err != nil || dryRun {
			return err
		}
	}
	seen := shownDiscards{}
	for {
		unconfirmed := slices.DeleteFunc(seen.add(preview).Discarding(), func(name string) bool { return slices.Contains(asked.discard, name) })
		if len(unconfirmed) > 0 && !yes && !asked.confirms(ctx, "Discard the saved data of "+list(unconfirmed)+"?") {
			if a.json {
				_ = show() // The refusal matters more.
			}
			return fmt.Errorf("nothing was deployed, because saved data would be discarded; confirm with --discard %s, or --yes", strings.Join(unconfirmed, ","))
		}
		if request.Discard = slices.Concat(request.Discard, unconfirmed); len(unconfirmed) == 0 || yes {
			break
		}
		// A name confirms all that its component would lose, and more may have come while the owner thought.
		if preview, err = attempt(true); err != nil {
			return err
		}
		if len(seen.lacks(preview, stateOrCount).Changes) > 0 && !a.json {
			if err := show(); err != nil {
				return err
			}
		}
	}
	deployment, err := attempt(false)
	if yes && isUnconfirmed(err) {
		// Values have come since the preview. To confirm those beforehand would have kept the deploy from waiting for them.
		request.Discard = append(request.Discard, preview.Kept...)
		for _, change := range preview.Changes {
			request.Discard = append(request.Discard, change.Component)
		}
		deployment, err = attempt(false)
	}
	if err != nil {
		return withDiscardHint(err)
	}
	return a.print(deployment, func(p *page) {
		showDeployment(p, seen.lacks(deployment, stateText))
		p.line("Deployed %s.", request.Filename)
	})
}

func showDeployment(p *page, deployment *api.Deployment) {
	plain := map[string][]string{"kept": deployment.Kept}
	var detailed []string
	for _, change := range deployment.Changes {
		line := change.Component
		if change.To != "" {
			line += " to " + change.To
		}
		if len(change.Discards)+len(change.Notes) == 0 {
			plain[change.Action] = append(plain[change.Action], line)
			continue
		}
		if len(change.Discards) > 0 {
			line += ", which DISCARDS " + list(change.Discards)
		}
		if len(change.Notes) > 0 {
			line += ": " + strings.Join(change.Notes, "; ")
		}
		detailed = append(detailed, change.Action, line)
	}
	for _, action := range []string{"kept", "added", "edited", "renamed", "removed"} {
		if names := plain[action]; len(names) > 0 {
			p.line("%s\t%s", action, brief(names))
		}
	}
	for pair := range slices.Chunk(detailed, 2) {
		p.line("%s\t%s", pair[0], pair[1])
	}
	if len(deployment.Strangers) > 0 {
		p.line("note\tno sign-in has these names yet: %s", brief(deployment.Strangers))
	}
}
