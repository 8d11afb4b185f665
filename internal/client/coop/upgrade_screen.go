package coop

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// namedAlike bounds the Bodies that are named for one finding.
const namedAlike = 8

// screen fails, before any host restarts, if this release could not run a Body or all of its program.
// It passes over what it cannot fetch, which each host checks for itself as its trial begins.
func (u Upgrade) screen(ctx context.Context, bodies []Body, connect func(Body) *client.Client) error {
	if len(u.Paths) == 0 {
		return nil
	}
	var asking errgroup.Group
	asking.SetLimit(bodiesAtOnce)
	var edits sync.Map
	findings := make([][]error, len(bodies))
	for i, b := range bodies {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, min(u.Timeout, hostPatience))
			defer cancel()
			c := connect(b)
			defer c.Close()
			findings[i] = u.findings(ctx, c, b.Text, &edits)
			return nil
		})
	}
	_ = asking.Wait()
	names := map[string][]string{}
	for i, b := range bodies {
		for _, finding := range findings[i] {
			names[finding.Error()] = append(names[finding.Error()], b.Name())
		}
	}
	if len(names) == 0 {
		return nil
	}
	var list strings.Builder
	for _, finding := range slices.Sorted(maps.Keys(names)) {
		fmt.Fprintf(&list, "\n  in %s: %s", some(names[finding]), finding)
	}
	return fmt.Errorf("no host was restarted, because the new release needs these changes first:%s", &list)
}

// findings lists what stands in the way in one Body. edits remembers those of each program, by the digest of its text.
func (u Upgrade) findings(ctx context.Context, c *client.Client, text string, edits *sync.Map) []error {
	status, err := c.Status(ctx)
	if err != nil {
		return nil
	}
	if status.Version >= version.FirstLanguage && status.Version < version.Oldest {
		return []error{version.TooOld{Has: status.Version}}
	}
	if known, is := edits.Load(text); is {
		return known.([]error)
	}
	program, err := c.Program(ctx, api.Running)
	if err != nil {
		return nil
	}
	found := u.Retired(program)
	edits.Store(api.TextDigest(program.Source, program.Files), found)
	return found
}

func some(names []string) string {
	if more := len(names) - namedAlike; more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:namedAlike], ", "), more)
	}
	return strings.Join(names, ", ")
}
