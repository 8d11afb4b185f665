package body

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// LinkToBroker joins this host's MQTT listener to the Body's broker. A member has one Link at a time, so any earlier one is over.
func (m *Member) LinkToBroker(listener brokerlink.Listener) *brokerlink.Link {
	m.brokerLink = brokerlink.New(m.local.Draw(), listener)
	return m.brokerLink
}

// FirstKnew returns the last entry that this member had on disk as it started, and when that was.
func (m *Member) FirstKnew() (last brokerlink.Place, at time.Duration) {
	if r := m.local.Replica; r != nil {
		last = brokerlink.Place{Term: r.Loaded().Term, Index: r.Loaded().Index}
	}
	return last, m.local.Started
}

func (m *Member) hasBrokerWave() bool {
	return m.brokerLink != nil && m.streamClient.leaderStream != nil && m.brokerLink.HasWave() && m.streamClient.leaderStream.BrokerRoom() > 0
}

func (m *Member) pollBrokerLink() {
	if !m.passBatches() {
		m.hangUp()
		m.local.WakeAt(m.local.Now)
	}
	if m.brokerLink != nil {
		m.local.WakeAt(m.brokerLink.Poll(m.local.Now))
	}
	if m.hasBrokerWave() {
		wave := m.brokerLink.AppendWave(wire.Borrow(), m.streamClient.leaderStream.BrokerRoom(), m.local.Now, m.moment(m.local.Now))
		m.streamClient.leaderStream.PutBroker(m.brokerLink.ID(), wave)
		wire.GiveBack(wave)
	}
}

func (m *Member) moment(now time.Duration) brokerlink.Moment {
	return brokerlink.Moment{Term: m.clock.Term(), At: m.clock.Steady(now)}
}

// batches holds those of the broker's that may not be saved yet, and any behind them.
type batches struct {
	waiting []batch
	next    batch
	// fulfilled is how far the leader has said that the log is saved.
	fulfilled uint64
}

// batch is saved once a replica has synced the log up to index, or already if that is 0.
type batch struct {
	index, replicaID, listener uint64
	data                       []byte
}

// takeBatch reports whether a batch from the broker made sense.
func (m *Member) takeBatch(listener uint64, data []byte) bool {
	b := &m.streamClient.batches
	b.next.listener, b.next.data = listener, data
	b.waiting, b.next = append(b.waiting, b.next), batch{}
	return m.passBatches()
}

// passBatches gives the listener those that are saved, and reports whether they made sense.
func (m *Member) passBatches() bool {
	for b := &m.streamClient.batches; len(b.waiting) > 0 && m.isSaved(&b.waiting[0]) && brokerlink.CanTime(b.waiting[0].data, m.clock.Term()); {
		first := b.waiting[0]
		b.waiting = slices.Delete(b.waiting, 0, 1)
		if m.brokerLink == nil || m.brokerLink.ID() != first.listener {
			continue
		}
		m.brokerLink.Recalls = m.View().Version >= brokerlink.RecallsSince
		if !m.brokerLink.Take(first.data, m.moment(m.local.Env.Now())) {
			return false
		}
	}
	return true
}

func (m *Member) isSaved(b *batch) bool {
	r, u := m.local.Replica, &m.streamClient
	return b.index <= u.batches.fulfilled || r != nil && r.ReplicaID() == b.replicaID && r.Holds(b.index, u.leaderStream.Term)
}
