package body

import (
	"errors"
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/lang/zone"
)

var errUnbuilt = errors.New("its components were not built")

// lacks reports whether a program is neither built nor being built.
func (m *Member) lacks(hash ident.Hash) bool {
	program := m.Program()
	return !hash.IsZero() && hash != m.loading && (program == nil || program.Hash != hash || !program.Fits(&m.View().Plan) || !m.loading.IsZero())
}

// fetchProgram builds a stored program, once its blob is here if it is one.
func (m *Member) fetchProgram(hash ident.Hash, stored []byte) {
	if m.loading = hash; m.stopLoading != nil {
		m.stopLoading()
	}
	m.stopLoading = m.local.Unpack.Resolve([]*[]byte{&stored}, true, func() { m.build(hash, stored) })
}

// build builds an encoded program off the loop.
func (m *Member) build(hash ident.Hash, encoded []byte) {
	var program Program
	var err error
	load := m.load
	if m.remote() {
		load = outline
	}
	m.local.Env.Go(func() { program, err = load(encoded) }, func() {
		if m.local.Stopped || m.loading != hash {
			return
		}
		m.loading, m.stopLoading = ident.Hash{}, nil // which holds on to the encoded program
		if err != nil {
			m.restart(fmt.Errorf("the program cannot be loaded: %w", err))
			return
		}
		m.setProgram(&program)
	})
}

func (m *Member) setProgram(program *Program) {
	m.local.SetProgram(program)
	m.streamClient.stale = true
	m.local.Env.Changed()
}

// followProgram takes the deployed program from this member's own ledger, once that has it.
func (m *Member) followProgram(saved *ledger.Ledger) {
	m.takePrepared()
	switch hash, program := saved.Graph.Hash, m.Program(); {
	case hash != m.View().Program || hash.IsZero():
	case m.remote():
		if program == nil || program.Graph != saved.Graph {
			m.setProgram(&Program{Graph: saved.Graph})
		}
	case m.lacks(hash):
		if encoded := saved.Source(); m.healthy() {
			m.fetchProgram(hash, encoded)
		}
	}
}

func (m *Member) remote() bool {
	self := m.View().Member(m.local.Self.Member)
	return self != nil && self.Remote
}

// outline is all that a remote holder needs of a program, since it runs nothing.
func outline(encoded []byte) (Program, error) {
	graph, err := graph.Decode(encoded)
	return Program{Graph: graph}, err
}

// load may run on any goroutine.
func (m *Member) load(encoded []byte) (Program, error) {
	graph, err := graph.Decode(encoded)
	if err != nil {
		return Program{}, err
	}
	whole, err := graph.Whole(encoded)
	if err != nil {
		return Program{}, err
	}
	plan := &m.View().Plan
	if plan.Zone != nil {
		whole.ZoneRules = map[string][]byte{plan.Zone.Name: plan.Zone.TZif}
	}
	program := Program{Graph: graph, Instances: m.config.Load(whole)}
	if plan.Zone != nil && (plan.Program == graph.Hash || plan.Zone.Name == program.ZoneName()) {
		program.TZif = plan.Zone.TZif
	} else if name := program.ZoneName(); name != "UTC" {
		program.TZif, _ = zone.Rules(name) // If this build lacks them, the components say so.
	}
	if len(program.Instances) != len(graph.Nodes) {
		return Program{}, errUnbuilt
	}
	return program, nil
}
