package broker

import "fmt"

// passesShare says why a client's message does not fit a host's `allow disk`, or is empty. The sessions' parts have a least size,
// so together they could pass a small one. See journal/bugs/history-drops-for-room.md.
func (b *Broker) passesShare(from *session, size int) string {
	member := b.facts.View.LeastShare()
	if member == nil || from.listener == nil {
		return ""
	}
	share := b.program.ShareForValues()
	if !b.facts.Full && b.store.bytes+int64(size) <= share/8 { // It fits the limit's margins, which spares a measurement.
		return ""
	}
	if stored, _ := b.bodyBytes(); stored+int64(size) <= share {
		return ""
	}
	return fmt.Sprintf("it would take the Body past `bodyline allow disk` on %s", member.Name)
}
