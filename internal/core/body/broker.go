package body

import (
	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// LinkToBroker joins this host's MQTT listener to the Body's broker. A member has one Link at a time, so any earlier one is over.
func (m *Member) LinkToBroker(listener brokerlink.Listener) *brokerlink.Link {
	m.brokerLink = brokerlink.New(m.local.Draw(), listener)
	return m.brokerLink
}

func (m *Member) hasBrokerWave() bool {
	return m.brokerLink != nil && m.streamClient.leaderStream != nil && m.brokerLink.HasWave()
}

func (m *Member) pollBrokerLink() {
	if m.brokerLink != nil {
		m.local.WakeAt(m.brokerLink.Poll(m.local.Now))
	}
	if m.hasBrokerWave() {
		wave := m.brokerLink.AppendWave(wire.Borrow())
		m.streamClient.leaderStream.Put(msg.UpBroker, m.brokerLink.ID(), wave)
		wire.GiveBack(wave)
	}
}

// takeBatch reports whether a batch from the broker made sense.
func (m *Member) takeBatch(listener uint64, batch []byte) bool {
	return m.brokerLink == nil || m.brokerLink.ID() != listener || m.brokerLink.Take(batch)
}
