package body

import (
	"bytes"

	"github.com/hearthnet/bodyline/internal/core/msg"
)

// preparation is a program that the leader is about to deploy. See journal/deploy-pause.md.
type preparation struct {
	// built is nil until it is.
	built        *Program
	stopFetching func()
}

// prepare builds a stored program off the loop, and tells the leader. Without one it only forgets the last.
func (m *Member) prepare(number uint64, stored []byte) {
	if m.dropPrepared(); len(stored) == 0 {
		return
	}
	p, stored := &preparation{}, bytes.Clone(stored)
	m.streamClient.prepared = p
	p.stopFetching = m.local.Unpack.Resolve([]*[]byte{&stored}, true, func() {
		var program Program
		var err error
		m.local.Env.Go(func() { program, err = m.load(stored) }, func() {
			if m.local.Stopped || m.streamClient.prepared != p {
				return
			}
			if err == nil { // Otherwise the deploy, if it comes, builds it again and deals with that.
				p.built = &program
			}
			m.streamClient.leaderStream.Put(msg.UpPrepared, number, nil)
		})
	})
}

func (m *Member) dropPrepared() {
	if p := m.streamClient.prepared; p != nil {
		p.stopFetching()
		m.streamClient.prepared = nil
	}
}

// takePrepared uses that program once it is deployed. One that was built too late is left to the ordinary way.
func (m *Member) takePrepared() {
	p := m.streamClient.prepared
	if p == nil || p.built == nil || p.built.Hash != m.View().Program {
		return
	}
	if m.dropPrepared(); m.lacks(p.built.Hash) && m.loading.IsZero() {
		m.setProgram(p.built)
	}
}
