package edge

import (
	"context"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shield"
)

// The deploy that ends an announcement also removes the parts that could withdraw it, so the host that last ran them does that.
// See journal/bugs/announced-value-absent-after-rename.md.

// withdrawer is a source that can delete its broker's retained messages.
type withdrawer interface {
	Withdraw(ctx context.Context, site component.Site, topics []string) error
}

// announced is one announcement of a program, with the source that watches its broker.
type announced struct {
	withdrawer
	name    string
	program ident.Hash
	topics  []string
}

func (e *Edges) noteAnnounced() {
	e.announced = nil
	for c := range e.program.Components {
		topics := e.program.Components[c].Retains
		for _, link := range e.program.Components[c].From {
			source, withdraws := e.program.Instances[link.Component].Source.(withdrawer)
			if name := e.program.Components[link.Component].Name; withdraws && topics != nil && e.drivers[name] != nil && !e.view.Held {
				e.announced = append(e.announced, announced{source, name, e.program.Hash, topics})
			}
		}
	}
}

// withdrawAnnounced spares a topic that the new program has at any broker, since two addresses can lead to the same one.
func (e *Edges) withdrawAnnounced() {
	if len(e.announced) == 0 || e.announced[0].program == e.program.Hash {
		return
	}
	kept := map[string]bool{}
	for c := range e.program.Components {
		for _, topic := range e.program.Components[c].Retains {
			kept[topic] = true
		}
	}
	var jobs []func(context.Context)
	hash := e.program.Hash
	for _, a := range e.announced {
		gone, site := slices.DeleteFunc(slices.Clone(a.topics), func(topic string) bool { return kept[topic] }), e.site(a.name)
		jobs = append(jobs, func(ctx context.Context) {
			if len(gone) == 0 || e.Member.View().Program != hash { // A later deploy may have announced them again.
				return
			}
			if err := shield.Call(func() error { return a.Withdraw(ctx, site, gone) }); err != nil {
				e.Env.Log("an announcement could not be withdrawn", "component", a.name, "reason", err.Error())
			}
		})
	}
	e.announced = nil
	e.Devices.Go(func(ctx context.Context) {
		for _, job := range jobs { // in turn, since a broker may give a login only one connection
			job(ctx)
		}
	}, func() {})
}
