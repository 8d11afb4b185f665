package broker

import (
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// passesShare says why a client's message does not fit a host's `allow disk`, or is empty. The sessions' parts have a least size,
// so together they could pass a small one. See journal/bugs/history-drops-for-room.md.
func (b *Broker) passesShare(from *session, message *brokerlink.Message, size int) string {
	member := b.facts.View.LeastShare()
	if member == nil || from.listener == nil {
		return ""
	}
	share := b.program.ShareForValues()
	if b.store.bytes+int64(size) <= share/8 { // That much may always pass through.
		return ""
	}
	if stored, _ := b.bodyBytes(); stored+int64(size) <= share {
		return ""
	}
	if int64(size) <= share/16 && !b.queues(from, message) { // An input, and the retained messages, have their own limits.
		return ""
	}
	return fmt.Sprintf("it would take the Body past `bodyline allow disk` on %s", member.Name)
}

// queues reports whether a message would go to any client.
func (b *Broker) queues(from *session, message *brokerlink.Message) (some bool) {
	b.eachReceiver(from, message, false, func(sub *subscription, _ *group) { some = some || sub.session.Port == nil })
	return some
}
