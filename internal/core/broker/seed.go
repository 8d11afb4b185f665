package broker

import "github.com/hearthnet/bodyline/internal/core/brokerlink"

const copyMark = 1

// seed retains a message that the owner has copied from another broker. It is old news, so it
// replaces nothing and goes to nobody who has subscribed already.
func (b *Broker) seed(s *session, e brokerlink.Event) bool {
	message, ok := brokerlink.DecodeMessage(e.Body)
	if !ok || s.User != Owner {
		return false
	}
	it, code := item{id: b.newID(), size: len(e.Body), message: e.Body, qos: message.QoS}, byte(brokerlink.Success)
	if message.Lifetime > 0 {
		it.expires = after(b.now(), message.Lifetime)
	}
	if len(b.store.get(retainedTable, message.Topic)) == 0 && !b.retain(&message, &it, copyMark) {
		code = brokerlink.QuotaExceeded
	}
	b.reply(s, brokerlink.PubAck, e.Packet, code)
	return true
}
