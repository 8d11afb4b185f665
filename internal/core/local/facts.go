// Package local holds the facts about the member that runs here, which its parts share: who it is, what
// time it is, what it has saved, and the Env through which it reaches the world. It decides nothing.
package local

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/query"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/unpack"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Facts is what all parts of a member know of it. Only package body changes it, apart from the Round.
type Facts struct {
	timing.Round
	Env    Env
	Key    ident.Key
	Opener seal.Opener
	Self   view.Host
	Tuning Tuning
	// Started is when this boot began.
	Started time.Duration
	// Replica is nil on a host that has no working disk.
	Replica   *replica.Replica
	Condition msg.Condition
	Lag       lag.Meter
	Blobs     *blob.Store
	Unpack    *unpack.Set

	// Leads is set while the member has a leader part.
	Leads bool
	// SoonAlone is set by a lone holder's leader part while the only other copy waits to be deleted.
	SoonAlone bool
	// Informed has the former members that know of a later view than this one.
	Informed []ident.Key
	// Outdone is set once another holder is known to have the right state, so that this one must not lead.
	Outdone bool
	// Disputed is set once another holder has had other contents than this one for a moment, and neither has a majority.
	Disputed bool
	// LostWrite is set from when a lone holder goes on without its torn last write until it has reported that.
	LostWrite bool
	// Needs is the Body's version if that is too new for this member, which then takes no part. Otherwise it is 0.
	Needs version.Number
	// Each of these is final. A member is Halting from when it must restart until that is on disk.
	Removed, Forked, Halting, Stopped bool
	// Stray says more of a member that is Forked.
	Stray msg.Stray

	view    atomic.Pointer[view.View]
	program atomic.Pointer[Program]
}

// Program is a deployed program as one member has built it.
type Program struct {
	*graph.Graph
	// Instances is nil on a remote holder.
	Instances []component.Instance
	// TZif has the rules of its zone that those were built with.
	TZif []byte
}

// Fits reports whether the program was built with a plan's rules for its zone.
func (p *Program) Fits(plan *view.Plan) bool {
	return plan.Zone == nil || plan.Program != p.Hash || p.Instances == nil || bytes.Equal(p.TZif, plan.Zone.TZif)
}

// ZoneName also knows that of a program from before version 5.
func (p *Program) ZoneName() string {
	for i := range p.Instances {
		if zone := p.Instances[i].Zone; zone != nil {
			return zone.String()
		}
	}
	return p.Zone
}

// View is the newest that this member knows. It may be read from any goroutine.
func (m *Facts) View() *view.View { return m.view.Load() }

// SetView replaces the View.
func (m *Facts) SetView(view *view.View) { m.view.Store(view) }

// Program is the deployed program as built here, or nil until it has arrived. It may be read from any goroutine.
func (m *Facts) Program() *Program { return m.program.Load() }

// ProgramToPack is what a record's Pack is to be given.
func (m *Facts) ProgramToPack() *graph.Graph {
	if program := m.Program(); program != nil && m.View().Version >= record.NamedCallsSince {
		return program.Graph
	}
	return nil
}

// SetProgram replaces the Program.
func (m *Facts) SetProgram(program *Program) { m.program.Store(program) }

// Draw returns a random number that is not 0, and that fits the 53 bits that readers of JSON keep.
func (m *Facts) Draw() uint64 { return m.Env.Random()>>16 | 1 }

// Saved returns this member's own ledger, or nil if it has none.
func (m *Facts) Saved() *ledger.Ledger {
	if m.Replica == nil {
		return nil
	}
	return m.Replica.Ledger()
}

// Active reports whether the member takes part in the Body.
func (m *Facts) Active() bool {
	return !m.Removed && !m.Forked && !m.Halting && !m.Stopped && m.Needs == 0
}

// Versions returns those at which this member can work. It owns to none above its host's ceiling, unless the Body is there already.
func (m *Facts) Versions() version.Range {
	newest := m.Tuning.Newest
	if ceiling := m.Condition.Ceiling; ceiling != 0 {
		newest = min(newest, max(ceiling, m.View().Version))
	}
	return version.Range{Oldest: version.Oldest, Newest: newest}
}

// Stalled reports whether the replica has waited too long for its disk to count.
func (m *Facts) Stalled() bool { return m.Replica.Stalled(m.Now) >= timing.StallTime }

// Ready reports whether the replica counts toward a majority. One that dissents does only if it is known to be wrong:
// otherwise its log would save what a wrong leader does.
func (m *Facts) Ready() bool {
	dissent := m.Replica.Dissent()
	return !m.Stalled() && (dissent.Index == 0 || dissent.Overruled)
}

// MayLead reports whether the member has a state that the Body could go on from.
func (m *Facts) MayLead() bool {
	saved := m.Saved()
	return saved != nil && !saved.LacksSegments() && (!m.Outdone || saved.View.HasFormat3Rules())
}

// MayPassOn reports whether the member may win an election only to pass its log on. That may be the only one that can win,
// while the values that it lacks take long to fetch, or do not fit. See journal/bugs/fetches-fill-disk.md.
func (m *Facts) MayPassOn() bool { return m.Saved() != nil && !m.Outdone && m.Replica.CanPassOn() }

// Clogged reports whether the replica has waited too long for its state store to apply anything.
// It still votes and saves the log, but is no use as a leader.
func (m *Facts) Clogged() bool { return m.Replica.Clogged(m.Now) >= timing.StallTime }

// Answer reports on this member's own ledger.
func (m *Facts) Answer(question query.Question) msg.Reply {
	saved := m.Saved()
	answer, err := question.Run(saved, m.Env.Log)
	if err != nil {
		return msg.Reply{Err: &service.Error{Code: service.Rejected, Reason: err.Error()}}
	}
	if err = saved.Err(); err != nil {
		return msg.Reply{Err: &service.Error{Code: service.Unavailable, Reason: err.Error()}}
	}
	return msg.Reply{Answer: answer}
}
