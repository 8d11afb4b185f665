// Package resident is the contract between a component that keeps a process running, and whatever runs that component.
package resident

import (
	"context"

	"github.com/hearthnet/bodyline/component"
)

// Resident is a Processor whose calls are answered only while it Stays.
type Resident interface {
	component.Prober
	// Stay serves calls until ctx ends. An error means that this host cannot run the component for now.
	// It is from component.NotDone if the process did not get ready.
	Stay(ctx context.Context, site component.Site) error
	// Retired gives the edit while its process seems to speak in a way that earlier releases took. No check of the program can show that.
	Retired() error
	// HasSecrets reports whether its process is given any. Its state may then hold them.
	HasSecrets() bool
	// Hide returns JSON without those secrets and some former ones, or nil if it has yet to learn them.
	Hide(text []byte, former []string) []byte
	// Loading reports whether its first process has yet to show, on this host, whether it works.
	Loading() bool
}

// Postponer is the Context of a Resident's call.
type Postponer interface {
	// Postpone voids the call. It is made again, here or on another host.
	Postpone()
}

// Place is where a call's value stands among all that its component gets. It is the same under every plan of one program.
type Place struct {
	Edge int
	Seq  uint64
	// Time is when what the value stems from was saved.
	Time int64
}

// Placed is the Context of a call that a new plan may make again.
type Placed interface{ Place() Place }

// Of returns nil unless a component is a Resident.
func Of(instance *component.Instance) Resident {
	processor := instance.Processor
	if wrapper, wraps := processor.(interface{ Inner() component.Processor }); wraps {
		processor = wrapper.Inner()
	}
	resident, _ := processor.(Resident)
	return resident
}
