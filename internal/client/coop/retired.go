package coop

import (
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ident"
)

// namedAlike bounds the Bodies that are named for one program.
const namedAlike = 8

// deployment is one program, with the Bodies that run it and a way to reach one of those.
type deployment struct {
	names   []string
	connect func() *client.Client
}

// screen fails if a deployed program has a setting that is retired, before any host restarts.
// It passes over a program that it cannot fetch, which each host checks for itself as its trial begins.
func (u Upgrade) screen(ctx context.Context, deployed []*deployment) error {
	if len(u.Paths) == 0 {
		return nil
	}
	var asking errgroup.Group
	asking.SetLimit(bodiesAtOnce)
	edits := make([]string, len(deployed))
	for i, d := range deployed {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, u.Timeout)
			defer cancel()
			c := d.connect()
			defer c.Close()
			program, err := c.Program(ctx, protocol.Running)
			if err != nil {
				return err
			}
			for _, edit := range u.Retired(program) {
				edits[i] += fmt.Sprintf("\n  in %s: %v", d.where(), edit)
			}
			return nil
		})
	}
	_ = asking.Wait()
	if all := strings.Join(edits, ""); all != "" {
		return fmt.Errorf("no host was restarted, because the new release would not run these blocks; edit and deploy them first%s", all)
	}
	return nil
}

func (d *deployment) where() string {
	if more := len(d.names) - namedAlike; more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(d.names[:namedAlike], ", "), more)
	}
	return strings.Join(d.names, ", ")
}

// deployments groups the Bodies that are in reach by the text of their programs.
func (o *Operator) deployments(bodies []Body) (all []*deployment) {
	byText := map[string]*deployment{}
	for _, b := range bodies {
		if !b.current() || b.Text == "" {
			continue
		}
		if byText[b.Text] == nil {
			byText[b.Text] = &deployment{connect: func() *client.Client { return o.connect(b, ident.Key{}) }}
			all = append(all, byText[b.Text])
		}
		byText[b.Text].names = append(byText[b.Text].names, b.Name())
	}
	return all
}
